//! Feeds a link arbitrary stamps and reports. `tollbridge-netem` tests it on emulated links.

use fastrand::Rng;

use super::{Link, LinkLoad, LinkPath, PacketKind, Priority, Report, Stamp};
use crate::{Bitrate, Duration, Instant};

/// Returns a report on the last packets of `path` whose other bytes are random.
fn draw_report(rng: &mut Rng, path: &LinkPath) -> Option<Report> {
    let mut bytes = Vec::new();
    for _ in 0..2 {
        let sequence = path.send_sequence.wrapping_sub(rng.u8(..4)) % 128;
        let mut draw_ticks = || rng.u16(..) >> rng.u8(..16);
        bytes = postcard::to_extend(&Some((sequence, draw_ticks(), draw_ticks())), bytes).ok()?;
    }
    bytes.extend([rng.u8(..), rng.u8(..), rng.u8(..), rng.u8(..2)]);
    postcard::from_bytes(&bytes).ok()
}

#[test]
fn arbitrary_input_keeps_the_results_in_range() {
    for seed in 0..20 {
        let mut rng = Rng::with_seed(seed);
        let mut now = Instant::from_micros(rng.u64(..1 << 50));
        let mut link = Link::new(now);
        let mut paths = vec![LinkPath::default(); 1 + seed as usize % 5];
        for step in 0..50_000 {
            now += Duration::from_micros(rng.u64(..1 << 22) >> (seed % 10 + rng.u64(..12)));
            let path = rng.choice(&mut paths).unwrap();
            let kind = PacketKind::Media { is_first: rng.bool(), is_last: rng.bool() };
            link.stamp_packet(now, path, rng.usize(..1_300), kind);
            let stamp = Stamp::from_bytes(rng.u32(..).to_le_bytes());
            link.handle_packet(now, path, stamp, rng.usize(..1_300), rng.bool());
            link.take_report(now, path);
            let report = draw_report(&mut rng, path).unwrap();
            link.handle_report(now, path, &report);
            if step % 20 == 0 {
                let rate = Bitrate::from_kbps(rng.u64(..5_000));
                let load = LinkLoad {
                    granted: rate,
                    subscribed: rate,
                    next_layer: Some(rate * 2),
                    is_in_demand: true,
                    ..LinkLoad::default()
                };
                link.update(now, &load);
            }
            let (capacity, budget) = (link.get_uplink_capacity(), link.get_uplink_budget());
            assert!((60..50_000_000).contains(&capacity.as_kbps()), "seed {seed}: {capacity:?}");
            assert!(budget.admission_limit <= budget.shedding_limit, "seed {seed}: {budget:?}");
            assert!(link.get_send_time(now, Priority::Base, false) < now + Duration::from_secs(2));
        }
    }
}

#[test]
fn requested_report_is_returned_once() {
    let now = Instant::from_micros(5_000_000);
    let (mut parent, mut child) = (Link::new(now), Link::new(now));
    let (mut to_child, mut to_parent) = (LinkPath::default(), LinkPath::default());
    for (is_first, is_last) in [(true, false), (false, false), (false, true)] {
        assert_eq!(child.take_report(now, &mut to_parent), None);
        let stamp =
            parent.stamp_packet(now, &mut to_child, 1_260, PacketKind::Media { is_first, is_last });
        child.handle_packet(now, &mut to_parent, stamp, 1_260, true);
    }
    assert_eq!(to_parent.get_report_deadline(), Some(now));
    let report = child.take_report(now, &mut to_parent).unwrap();
    assert_eq!([report.first, report.last].map(|sample| sample.unwrap().sequence), [0, 2]);
    assert!(postcard::to_stdvec(&report).unwrap().len() <= 16);
    assert_eq!(child.take_report(now, &mut to_parent), None);
}

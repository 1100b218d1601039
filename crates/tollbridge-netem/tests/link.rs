//! The link and NAT model against its specification.

use std::net::SocketAddrV4;

use tollbridge_netem::records::NatKind;
use tollbridge_netem::{Link, LinkId, LinkSettings, MAPPING_TIMEOUT, Nat, convert_seconds};
use tollbridge_proto::{Bitrate, Duration, Instant};

const PACKET_BYTES: usize = 1250;

fn build_settings(kbps: u64) -> LinkSettings {
    LinkSettings {
        nominal_rate: Bitrate::from_kbps(kbps),
        queue_time: Duration::from_millis(200),
        ..LinkSettings::default()
    }
}

fn create_link(settings: LinkSettings) -> Link<usize> {
    Link::new(settings, settings.nominal_rate, 1)
}

/// Offers `count` packets at time zero, and returns how many the queue took.
fn push_burst(link: &mut Link<usize>, count: usize) -> usize {
    (0..count).filter(|&index| link.push_packet(Instant::ZERO, PACKET_BYTES, index)).count()
}

fn drain_exit_millis(link: &mut Link<usize>) -> Vec<u64> {
    let packets = std::iter::from_fn(|| link.poll_packet(convert_seconds(1e4)));
    packets.map(|(time, _)| time.as_micros() / 1000).collect()
}

/// Offers packets of mixed sizes at twice `rate` for 10 s, and returns the delivered rate.
fn measure_rate(link: &mut Link<usize>, start: Instant, rate: Bitrate) -> Bitrate {
    let duration = Duration::from_secs(10);
    let mut rng = fastrand::Rng::with_seed(2);
    let (mut offered_bytes, mut delivered_bytes) = (0, 0);
    while let now = start + (rate * 2).get_transfer_time(offered_bytes)
        && now < start + duration
    {
        let wire_bytes = rng.usize(60..=1280);
        offered_bytes += wire_bytes as u64;
        link.push_packet(now, wire_bytes, wire_bytes);
        while let Some((_, wire_bytes)) = link.poll_packet(now) {
            delivered_bytes += wire_bytes as u64;
        }
    }
    Bitrate::from_transfer(delivered_bytes, duration)
}

#[test]
fn link_holds_each_capacity_within_two_percent() {
    for (kbps, burst_bytes) in [(290, 0), (2_000, 30_000), (50_000, 0), (1_000_000, 0)] {
        let (delay, jitter) = (Duration::from_millis(20), Duration::from_millis(12));
        let mut link =
            create_link(LinkSettings { burst_bytes, delay, jitter, ..build_settings(kbps) });
        for (index, factor) in [1.0, 0.35, 0.8].into_iter().enumerate() {
            let start = convert_seconds(10.0 * index as f64);
            let rate = Bitrate::from_kbps(kbps).scale_by(factor);
            link.set_rate(start, rate);
            let ratio = measure_rate(&mut link, start, rate).as_bps() as f64 / rate.as_bps() as f64;
            assert!((ratio - 1.0).abs() < 0.02, "{kbps} kbit/s x {factor}: ratio {ratio}");
        }
    }
}

#[test]
fn capacity_change_affects_queued_and_partly_sent_packets() {
    let mut link = create_link(build_settings(1000));
    push_burst(&mut link, 3);
    link.set_rate(convert_seconds(0.015), Bitrate::from_kbps(100));
    assert_eq!(drain_exit_millis(&mut link), [10, 65, 165]);
}

#[test]
fn token_bucket_passes_its_depth_at_once() {
    let mut link = create_link(LinkSettings { burst_bytes: 2500, ..build_settings(1000) });
    push_burst(&mut link, 4);
    assert_eq!(drain_exit_millis(&mut link), [0, 0, 10, 20]);
}

#[test]
fn queue_is_sized_at_the_nominal_rate_within_its_bounds() {
    for (current_kbps, expected_count) in [(1000, 20), (5000, 20), (100, 15), (10, 4)] {
        let mut link = Link::new(build_settings(1000), Bitrate::from_kbps(current_kbps), 1);
        assert_eq!(push_burst(&mut link, 100), expected_count, "at {current_kbps} kbit/s");
    }
}

#[test]
fn rate_decrease_drops_the_tail_of_the_queue_beyond_its_bounds() {
    // At 25 ms, packets 0 and 1 are in the delay stage, packet 2 is half sent, and 17 wait behind
    // it.
    let change_time = convert_seconds(0.025);
    for (current_kbps, queued_count, last_exit_millis) in
        [(5000, 18, 160), (120, 18, 1583), (100, 15, 1575), (10, 4, 3625)]
    {
        let delay = Duration::from_millis(100);
        let mut link = create_link(LinkSettings { delay, ..build_settings(1000) });
        assert_eq!(push_burst(&mut link, 20), 20);
        link.set_rate(change_time, Bitrate::from_kbps(current_kbps));

        let expected_count = 2 + queued_count;
        assert!(link.iter_packets().copied().eq(0..expected_count), "at {current_kbps} kbit/s");
        assert_eq!(link.get_counters().overflow_packet_count, 20 - expected_count as u64);
        let exit_millis = drain_exit_millis(&mut link);
        assert_eq!(exit_millis[..2], [110, 120]);
        assert_eq!(exit_millis.last(), Some(&last_exit_millis), "at {current_kbps} kbit/s");
        assert_eq!(link.get_queue_delay(convert_seconds(1e4)), Duration::ZERO);
    }
}

#[test]
fn jitter_preserves_order_and_loss_has_its_probability() {
    let (delay, jitter) = (Duration::from_millis(5), Duration::from_millis(12));
    let mut link = create_link(LinkSettings { delay, jitter, loss: 0.1, ..build_settings(10_000) });
    let get_send_time = |index: usize| Instant::from_micros(index as u64 * 2000);
    for index in 0..20_000 {
        assert!(link.push_packet(get_send_time(index), PACKET_BYTES, index));
    }
    let packets: Vec<_> = std::iter::from_fn(|| link.poll_packet(convert_seconds(1e4))).collect();
    assert!((17_800..18_200).contains(&packets.len()), "{} packets", packets.len());
    assert!(packets.is_sorted_by(|a, b| a.0 <= b.0 && a.1 < b.1));
    let delays = packets.iter().map(|&(time, index)| (time - get_send_time(index)).as_millis());
    assert_eq!((delays.clone().min(), delays.max()), (Some(6), Some(17)));
}

#[test]
fn nat_maps_filters_and_expires() {
    let [own, first, second] = [1, 2, 3].map(|number| LinkId(number).get_address(0));
    let first_other_port = SocketAddrV4::new(*first.ip(), first.port() + 1);
    let (start, expiry) = (Instant::ZERO, Instant::ZERO + MAPPING_TIMEOUT);
    for kind in [NatKind::Cone, NatKind::Symmetric] {
        let mut nat = Nat::new(kind, *own.ip());
        let public = nat.translate_outbound(start, first);
        assert!(nat.accepts_inbound(expiry - Duration::from_micros(1), first, public));
        assert!(!nat.accepts_inbound(start, first_other_port, public));
        assert!(!nat.accepts_inbound(start, second, public));
        assert_eq!(nat.translate_outbound(start, second) == public, kind == NatKind::Cone);
        assert_eq!(nat.accepts_inbound(start, second, public), kind == NatKind::Cone);
        assert!(!nat.accepts_inbound(expiry, first, public));
        assert_ne!(nat.translate_outbound(expiry, first), public);
    }
    let open = Nat::new(NatKind::Open, *own.ip());
    assert!(open.accepts_inbound(start, first, own));
    assert!(!open.accepts_inbound(start, first, LinkId(1).get_address(1)));
}

#[test]
fn virtual_addresses_are_public_and_identify_their_link() {
    for link in [LinkId(0), LinkId(70_000), LinkId::PUBLISHER] {
        for rebind_count in 0..200 {
            let ip = *link.get_address(rebind_count).ip();
            assert!(!(ip.is_private() || ip.is_loopback() || ip.is_multicast()), "{ip}");
            assert_eq!(LinkId::from_ip(ip), Some(link));
        }
    }
}

//! Too little uplink for everyone's base layer.

use tollbridge_netem::records::PeerRole;
use tollbridge_proto::Phase;

use crate::harness::{BaseLayerRun, build_options, load_audience};

/// The link rate that the fair share allows for a base layer of 300 kbit/s.
const BASE_LINK_KBPS: u64 = 350;
/// A viewer that loses its slot searches for 3 s before it concludes that none is left.
const MAX_REPORT_DELAY_MS: u64 = 4_000;

#[test]
fn most_viewers_that_fit_play_steadily_and_the_others_report_no_capacity() {
    let text = include_str!("../../../../scenarios/base-shortage.toml");
    let mut scenario = load_audience(text, 400, 50.0);
    scenario.origins.count = 2;
    scenario
        .classes
        .iter_mut()
        .for_each(|class| (class.change_factor, class.change_interval_s) = (None, None));
    let mut run = BaseLayerRun::new(&scenario, build_options());
    let interval_s = 25.0..45.0;
    run.play_until(interval_s.end);

    let states = run.simulation.list_states();
    let slot_count: u64 = states.map(|state| state.uplink.as_kbps() / BASE_LINK_KBPS).sum();
    let (served, others): (Vec<_>, Vec<_>) = (run.list_links(PeerRole::Viewer).into_iter())
        .partition(|&link| run.get_log(link).count_unplayed_chunks(&interval_s) == 0);
    let served_count = served.len() as u64;
    assert!(slot_count < u64::from(scenario.viewers) * 3 / 4, "{slot_count} slots are no shortage");
    assert!(served_count * 5 >= slot_count * 4, "{served_count} served, {slot_count} fit");
    for link in others {
        let status = run.get_status(link);
        let is_recent = status.base_age_ms.is_some_and(|age_ms| age_ms < MAX_REPORT_DELAY_MS);
        assert!(is_recent || status.phase == Phase::NoCapacity, "{link:?}: {status:?}");
    }
}

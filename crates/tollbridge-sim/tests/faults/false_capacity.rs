//! Relays that admit more children than their uplinks carry, and so deliver only a part.

use tollbridge_gate::{SEEDS, check_seeds};
use tollbridge_netem::Fault;
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::Operation;

use crate::harness::{
    AllLayersRun, PROMISED_GAP_S, PROMISED_SKIP_COUNT, build_audience, build_options,
};

const FAULT_S: f64 = 3.0;
const END_S: f64 = 20.0;
/// The share of misbehaving viewers that the design tolerates is 5 %.
const FAULTY_COUNT: usize = 5;
const FAULTY_UPLINK_KBPS: f64 = 1_500.0;

#[test]
fn relays_that_overload_their_uplinks_do_not_break_promise_3() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut run = AllLayersRun::new(&build_audience(seed, 100, END_S + 4.0), build_options());
        // The viewers that join from now on look for parents while the fault lasts.
        run.run_until(FAULT_S);
        let faulty = run.list_links(PeerRole::Viewer)[..FAULTY_COUNT].to_vec();
        run.set_links(&faulty, END_S, Some(FAULTY_UPLINK_KBPS), None);
        let operation = Operation::Misbehave { duration_s: END_S, fault: Fault::FalseCapacity };
        run.simulation.apply_operation(&faulty, operation);

        let mut peak_kbps = 0;
        for second in FAULT_S as u32 + 1..END_S as u32 {
            run.run_until(second.into());
            let rates_kbps = faulty.iter().map(|&link| run.get_status(link).granted_kbps);
            peak_kbps = rates_kbps.fold(peak_kbps, u64::max);
        }
        let overload = peak_kbps as f64 / FAULTY_UPLINK_KBPS;
        checks.check_value("precondition: granted rate over uplink", overload, 2.0..);

        run.play_until(END_S);
        let mut honest = run.list_links(PeerRole::Viewer);
        honest.retain(|link| !faulty.contains(link));
        // The last viewers join at 5 s, and play from the next keyframe at the latest.
        let interval_s = 7.0..END_S;
        run.check_gaps(checks, &honest, interval_s.clone(), PROMISED_GAP_S);
        run.check_skips(checks, &honest, interval_s, PROMISED_SKIP_COUNT);
    });
}

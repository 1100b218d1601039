use crate::allocation::CpuLimit;
use crate::link::UplinkBudget;
use crate::{Bitrate, Duration};

const UPLINK: Bitrate = Bitrate::from_kbps(1_000_000);
const BUDGET: UplinkBudget = UplinkBudget { admission_limit: UPLINK, shedding_limit: UPLINK };

/// Runs `tick_count` ticks of an origin that grants its whole budget, and whose CPU sends
/// `max_kbps`. Returns the last budget in kbit/s.
fn run_ticks(limit: &mut CpuLimit, tick_count: usize, max_kbps: u64) -> u64 {
    let get_budget = |limit: &CpuLimit| limit.limit_budget(BUDGET, Bitrate::ZERO).admission_limit;
    for _ in 0..tick_count {
        let granted = get_budget(limit);
        let is_overloaded = granted.as_kbps() > max_kbps;
        limit.update_rate(Duration::from_millis(100), is_overloaded, (granted, UPLINK));
    }
    get_budget(limit).as_kbps()
}

#[test]
fn budget_settles_near_the_rate_of_the_cpu_and_returns_to_the_uplink() {
    let mut limit = CpuLimit::default();
    run_ticks(&mut limit, 20, 250_000);
    for _ in 0..100 {
        assert!((220_000..260_000).contains(&run_ticks(&mut limit, 1, 250_000)));
    }
    assert_eq!(run_ticks(&mut limit, 400, u64::MAX), UPLINK.as_kbps());
}

#[test]
fn burst_lowers_nothing() {
    assert_eq!(run_ticks(&mut CpuLimit::default(), 2, 0), UPLINK.as_kbps());
}

#[test]
fn lasting_overload_keeps_a_budget_and_the_base_children() {
    let (mut limit, base_rate) = (CpuLimit::default(), Bitrate::from_kbps(400_000));
    assert_eq!(run_ticks(&mut limit, 100, 0), 100_000);
    assert_eq!(limit.limit_budget(BUDGET, base_rate).shedding_limit, base_rate);
}

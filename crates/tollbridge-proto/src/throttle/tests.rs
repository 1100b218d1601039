use std::collections::VecDeque;

use crate::Duration;
use crate::throttle::{Throttle, ThrottleController};

const TICK: Duration = Duration::from_millis(100);

/// Returns the loads of the last 30 of 90 s. Each viewer learns the throttle once in 4 s, and its
/// messages take `demand` over that factor, beside `fixed_load`.
fn list_loads(controller: &mut ThrottleController, fixed_load: f64, demand: f64) -> Vec<f64> {
    let mut factors = VecDeque::from([controller.get_throttle().get_factor(); 40]);
    let run_tick = |_| {
        let load = fixed_load + factors.iter().map(|factor| demand / factor).sum::<f64>() / 40.0;
        controller.update_throttle(TICK, load.min(1.0), load > 1.1);
        factors.pop_front();
        factors.push_back(controller.get_throttle().get_factor());
        load
    };
    (0..900).map(run_tick).collect::<Vec<_>>().split_off(600)
}

#[test]
fn load_settles_below_saturation_and_the_throttle_ends_with_the_demand() {
    for (fixed_load, demand) in [(0.0, 1.5), (0.3, 2.0), (0.5, 10.0), (0.1, 30.0)] {
        let mut controller = ThrottleController::default();
        let loads = list_loads(&mut controller, fixed_load, demand);
        assert!(loads.iter().all(|load| (0.7..0.9).contains(load)), "{demand}: {loads:?}");
        list_loads(&mut controller, 0.3, 0.4);
        assert_eq!(controller.get_throttle(), Throttle::NONE);
    }
}

#[test]
fn pause_of_the_process_causes_a_small_throttle_at_most() {
    let mut controller = ThrottleController::default();
    controller.update_throttle(Duration::from_secs(60), 1.0, true);
    assert!(controller.get_throttle().get_factor() < 2.0);
}

#[test]
fn every_wire_value_has_a_factor_from_1_to_64() {
    for byte in 0..=u8::MAX {
        let throttle: Throttle = postcard::from_bytes(&[byte]).unwrap();
        assert!((1.0..=64.0).contains(&throttle.get_factor()), "{byte}");
        assert!(throttle.to_urgent().get_factor() <= 8.0, "{byte}");
    }
}

//! Draws a scenario from a seed. It is text, so that a failure can be saved, edited and rerun.

use fastrand::Rng;
use tollbridge_netem::scenario::MISBEHAVIOUR_MODES;

/// The slowest downlink in the product's range.
pub const MIN_DOWNLINK_KBPS: u32 = 400;
/// The slowest uplink in the product's range.
pub const MIN_UPLINK_KBPS: u32 = 200;

const DURATION_S: u32 = 60;
/// The last fault ends by 52 s, which leaves time to see whether the overlay recovers.
const FAULT_STARTS_S: std::ops::Range<u32> = 8..40;
const MAX_FAULT_DURATION_S: f64 = 10.0;
const LAYER_RATES: [[u32; 5]; 3] =
    [[300, 700, 1400, 2600, 4500], [250, 500, 900, 1500, 2400], [300, 600, 900, 1200, 1500]];
const SELECTS: [&str; 4] = ["random", "largest_uplink", "busiest", "most_descendants"];

/// Returns the scenario file of schedule `seed`: 20 to 80 viewers on mixed links, and 3 to 8
/// faults.
///
/// The faults stay within what the promises cover: one origin always survives, and at most 5 % of
/// the viewers misbehave. `has_minimum_links` adds a fault that holds some links at the lower
/// limit of the product's range while the last of the other faults starts.
pub fn generate_schedule(seed: u64, has_minimum_links: bool) -> String {
    let mut rng = Rng::with_seed(seed);
    let (viewer_count, origin_count) = (rng.u32(20..=80), rng.u32(2..=4));
    let mut text = format!(
        "name = \"schedule-{seed}\"\nseed = {seed}\nduration_s = {DURATION_S}\n\
         viewers = {viewer_count}\nlayer_kbps = {:?}\nkeyframe_interval_s = {}\n\
         keyframe_factor = {}\ncore_delay_ms = [2, 15]\n\n\
         [origins]\ncount = {origin_count}\nuplink_kbps = 10000\n",
        choose_item(&mut rng, LAYER_RATES),
        choose_item(&mut rng, [1, 2]),
        choose_item(&mut rng, [1.0, 1.5, 2.0]),
    );
    text += &generate_classes(&mut rng);
    text += &format_event(0.0, "join", &format!("fraction = 1\nover_s = {}", rng.u32(0..=6)));
    let churn = format!("fraction_per_minute = {}", choose_item(&mut rng, [0.0, 0.1, 0.5]));
    text += &format_event(6.0, "churn", &format!("duration_s = 44\n{churn}\ncrash_share = 0.5"));
    let mut generator = FaultGenerator {
        rng,
        viewer_count,
        origin_count,
        removable_origin_count: origin_count - 1,
        removable_viewer_count: viewer_count / 2,
        honest_margin: viewer_count / 20,
    };
    let mut at_s = 0.0;
    for _ in 0..generator.rng.u32(3..=8) {
        at_s =
            f64::from(generator.rng.u32(FAULT_STARTS_S)) + f64::from(generator.rng.u32(..8)) / 8.0;
        let (action, keys) = generator.draw_fault();
        text += &format_event(at_s, action, &keys);
    }
    if has_minimum_links {
        let lead_s = choose_item(&mut generator.rng, [0.0, 0.5, 2.0, 6.0]);
        text += &format_event(at_s - lead_s, "set_link", &generator.draw_minimum_links());
    }
    text
}

fn generate_classes(rng: &mut Rng) -> String {
    let fiber_percent = rng.u32(15..=30);
    let has_nats = rng.bool();
    // Name, share in percent, downlink, uplink, delay, jitter, loss, queue, lowest factor, and
    // the share of symmetric NATs.
    let classes = [
        (
            "fiber",
            fiber_percent,
            [100_000, 200_000],
            [20_000, 50_000],
            [2, 6],
            1,
            0.0002,
            40,
            0.8,
            0.05,
        ),
        (
            "cable",
            45 - fiber_percent,
            [20_000, 200_000],
            [2000, 10_000],
            [5, 15],
            3,
            0.001,
            200,
            0.6,
            0.1,
        ),
        ("dsl", 30, [1500, 25_000], [290, 2000], [8, 25], 3, 0.002, 250, 0.7, 0.1),
        ("4g", 25, [3000, 40_000], [600, 5000], [15, 40], 12, 0.005, 300, 0.35, 0.3),
    ];
    let tables =
        classes.map(|(name, percent, down, up, delay, jitter, loss, queue, factor, symmetric)| {
            let (cone, symmetric) =
                if has_nats { (0.7 - symmetric, symmetric) } else { (0.0, 0.0) };
            format!(
                "\n[[class]]\nname = \"{name}\"\nshare = {}\ndownlink_kbps = {down:?}\n\
             uplink_kbps = {up:?}\ndelay_ms = {delay:?}\njitter_ms = {jitter}\nloss = {}\n\
             queue_ms = {}\nburst_bytes = {}\nchange_interval_s = [5, 10]\n\
             change_factor = [{factor}, 1.0]\n\
             nat = {{ open = {:.2}, cone = {cone:.2}, symmetric = {symmetric} }}\n",
                f64::from(percent) / 100.0,
                loss * choose_item(rng, [1.0, 1.0, 4.0]),
                queue * choose_item(rng, [1, 1, 4]),
                choose_item(rng, [0, 0, 30_000]),
                1.0 - cone - symmetric,
            )
        });
    tables.concat()
}

/// Draws faults, and keeps enough peers unaffected that no selection is empty.
struct FaultGenerator {
    rng: Rng,
    viewer_count: u32,
    origin_count: u32,
    removable_origin_count: u32,
    removable_viewer_count: u32,
    /// Number of viewers that may still be made to misbehave.
    honest_margin: u32,
}

impl FaultGenerator {
    /// Returns an action and its keys.
    fn draw_fault(&mut self) -> (&'static str, String) {
        let duration = format!("duration_s = {:.2}", 0.05 + self.rng.f64() * MAX_FAULT_DURATION_S);
        let count = self.rng.u32(1..=self.viewer_count / 4);
        let (action, count, keys) = match self.rng.u32(..10) {
            0..=2 if count <= self.removable_viewer_count => {
                self.removable_viewer_count -= count;
                let action = choose_item(&mut self.rng, ["leave", "crash", "restart", "pause"]);
                (
                    action,
                    count,
                    if matches!(action, "leave" | "crash") { String::new() } else { duration },
                )
            }
            3 if self.removable_origin_count > 0 => {
                let count = self.rng.u32(1..=self.removable_origin_count);
                self.removable_origin_count -= count;
                let action = choose_item(&mut self.rng, ["restart", "pause"]);
                return (action, format!("select = \"origins\"\ncount = {count}\n{duration}"));
            }
            4 => {
                let origin_count = self.rng.u32(..self.origin_count);
                ("partition", count * 2, format!("{duration}\norigin_count = {origin_count}"))
            }
            5 if self.honest_margin > 0 => {
                let count = std::mem::take(&mut self.honest_margin);
                match MISBEHAVIOUR_MODES.get(self.rng.usize(..=MISBEHAVIOUR_MODES.len())) {
                    Some((mode, _)) => {
                        ("misbehave", count, format!("{duration}\nmode = \"{mode}\""))
                    }
                    None => ("corrupt", count, duration),
                }
            }
            6 => ("rebind", count, String::new()),
            7 => {
                let key = choose_item(&mut self.rng, ["uplink_kbps", "downlink_kbps"]);
                let kbps = choose_item(&mut self.rng, [100, 400, 1000]);
                ("set_link", count, format!("{duration}\n{key} = {kbps}"))
            }
            _ => {
                let key = choose_item(&mut self.rng, ["uplink_factor", "downlink_factor"]);
                let factor = choose_item(&mut self.rng, [0.1, 0.5, 3.0]);
                ("scale_link", count, format!("{duration}\n{key} = {factor}"))
            }
        };
        let select = choose_item(&mut self.rng, SELECTS);
        let over_s = choose_item(&mut self.rng, [0, 0, 2]);
        (action, format!("select = \"{select}\"\ncount = {count}\nover_s = {over_s}\n{keys}"))
    }

    /// Returns the keys of a `set_link` event.
    fn draw_minimum_links(&mut self) -> String {
        let select = choose_item(&mut self.rng, SELECTS);
        let count = self.rng.u32(1..=self.viewer_count / 4);
        format!(
            "select = \"{select}\"\ncount = {count}\nduration_s = {MAX_FAULT_DURATION_S}\n\
             downlink_kbps = {MIN_DOWNLINK_KBPS}\nuplink_kbps = {MIN_UPLINK_KBPS}"
        )
    }
}

fn format_event(at_s: f64, action: &str, keys: &str) -> String {
    format!("\n[[event]]\nat_s = {at_s}\naction = \"{action}\"\n{}\n", keys.trim_end())
}

fn choose_item<T: Copy, const N: usize>(rng: &mut Rng, items: [T; N]) -> T {
    items[rng.usize(..N)]
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tollbridge_netem::records::Runner;
    use tollbridge_netem::{Driver, Host, Scenario};
    use tollbridge_proto::Instant;

    use super::*;

    #[test]
    fn schedules_are_valid_and_cover_the_actions() {
        let mut actions = BTreeSet::new();
        for seed in 0..1000 {
            let text = generate_schedule(seed, seed % 2 == 0);
            assert!(text.starts_with(&generate_schedule(seed, false)));
            assert_eq!(text.ends_with("downlink_kbps = 400\nuplink_kbps = 200\n"), seed % 2 == 0);
            let scenario = Scenario::parse_text(&text).unwrap();
            Driver::new(&scenario, Host::SINGLE).advance_to(Instant::NEVER, |_, _| 0).unwrap();
            let events = scenario.build_run_info(Runner::Simulator, 1).events;
            actions.extend(events.into_iter().map(|event| event.action));
        }
        assert_eq!(actions.len(), 12, "expected all but steady and crash_host: {actions:?}");
    }
}

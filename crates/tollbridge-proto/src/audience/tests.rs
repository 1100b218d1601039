use proptest::prelude::*;

use super::layer_rates::{AttainableRates, can_complete, iterate_insertions};
use super::*;
use crate::stream::Layout;
use crate::{Duration, Instant};

/// A budget per viewer that limits nobody.
const AMPLE_BUDGET_KBPS: u64 = 50_000;

fn summarize_viewers(downlinks_kbps: &[u32], budget_kbps: u64) -> AudienceSummary {
    let mut summary = AudienceSummary::default();
    for &kbps in downlinks_kbps {
        summary.layer_counts[1] += 1;
        summary.downlink_counts[get_bucket(kbps.into())] += 1;
        summary.viewer_budget_kbps += budget_kbps;
    }
    summary
}

/// Returns the seconds at which the controller proposes a layout, and those layouts.
fn run_controller(
    initial: Layout,
    get_audience: impl Fn(u64) -> AudienceSummary,
) -> Vec<(u64, [u32; LAYER_COUNT])> {
    let mut controller = LayerRateController::new(initial, Instant::ZERO);
    let proposals = (0..300).filter_map(|second| {
        let now = Instant::ZERO + Duration::from_secs(second);
        Some((second, controller.propose_layout(now, &get_audience(second))?.get_cumulative_kbps()))
    });
    proposals.collect()
}

#[test]
fn wire_encoding_holds_only_the_non_zero_fields() {
    let summary = summarize_viewers(&[10_000], 9_000);
    assert_eq!(postcard::to_stdvec(&summary).unwrap(), [3, 1, 1, 37, 1, 39, 0xa8, 0x46]);
    assert!(postcard::from_bytes::<AudienceSummary>(&[1, 49, 1]).is_err());
}

#[test]
fn layers_move_to_the_clusters_of_the_audience_once() {
    let audience = summarize_viewers(&[650, 1_300, 2_550, 9_000], AMPLE_BUDGET_KBPS);
    assert_eq!(
        run_controller(Layout::default(), |_| audience),
        [(60, [300, 630, 1_250, 2_500, 4_500])]
    );
}

#[test]
fn rates_change_only_if_the_uplink_carries_the_gain() {
    // These downlinks play 1,400 kbit/s, and a gain of 5 % takes 1,617 kbit/s of uplink.
    for (budget_kbps, expected_count) in [(1_000, 0), (1_600, 0), (1_650, 1)] {
        let audience = summarize_viewers(&[2_300; 10], budget_kbps);
        let proposals = run_controller(Layout::default(), |_| audience);
        assert_eq!(proposals.len(), expected_count, "{budget_kbps} kbit/s: {proposals:?}");
    }
    let fast_audience = summarize_viewers(&[9_000; 10], 2_300);
    assert_eq!(run_controller(Layout::default(), |_| fast_audience), []);
}

#[test]
fn changes_are_a_minute_apart() {
    let audiences =
        [1_000, 2_000, 3_150, 4_000, 900].map(|kbps| summarize_viewers(&[kbps], AMPLE_BUDGET_KBPS));
    let proposals = run_controller(Layout::default(), |second| audiences[second as usize / 40 % 5]);
    assert!(proposals.len() >= 3, "{proposals:?}");
    assert!(proposals.windows(2).all(|pair| pair[1].0 - pair[0].0 >= 60), "{proposals:?}");
}

#[test]
fn small_transient_or_infeasible_gains_change_nothing() {
    let well_served =
        summarize_viewers(&[[9_000; 9].as_slice(), &[2_300]].concat(), AMPLE_BUDGET_KBPS);
    let badly_served = summarize_viewers(&[2_300], AMPLE_BUDGET_KBPS);
    assert_eq!(run_controller(Layout::default(), |_| AudienceSummary::default()), []);
    assert_eq!(
        run_controller(Layout::default(), |second| if second % 20 < 9 {
            badly_served
        } else {
            well_served
        }),
        []
    );
    assert_eq!(
        run_controller(Layout::new([1_400, 2_400, 2_500, 2_600, 2_700]).unwrap(), |_| badly_served),
        []
    );
}

/// Returns 1,000 downlinks from one to four log-normal clusters.
fn generate_downlinks(rng: &mut fastrand::Rng) -> Vec<u32> {
    let clusters: Vec<_> = (0..rng.usize(1..=4))
        .map(|_| (500.0 * 16_f64.powf(rng.f64()), 0.05 + 0.6 * rng.f64()))
        .collect();
    let downlinks = (0..1_000).map(|_| {
        let (median_kbps, sigma) = clusters[rng.usize(..clusters.len())];
        let normal = (0..12).map(|_| rng.f64()).sum::<f64>() - 6.0;
        ((median_kbps * (sigma * normal).exp()) as u32).max(300)
    });
    downlinks.collect()
}

/// Returns the total played rate on the exact, sorted `downlinks`.
fn sum_exact_played_kbps(downlinks: &[u32], rates: &[u32]) -> f64 {
    let count_viewers =
        |kbps| (downlinks.len() - downlinks.partition_point(|&rate| rate < kbps)) as f64;
    let steps = rates.windows(2).map(|step| f64::from(step[1] - step[0]) * count_viewers(step[1]));
    f64::from(rates[0]) * count_viewers(rates[0]) + steps.sum::<f64>()
}

/// Returns the highest total over all middle rates on a 10 kbit/s grid, with no limit on steps.
fn search_unconstrained_optimum(downlinks: &[u32]) -> f64 {
    let grid: Vec<u32> = (300..=4_500).step_by(10).collect();
    let counts: Vec<_> = grid
        .iter()
        .map(|&kbps| sum_exact_played_kbps(downlinks, &[kbps]) / f64::from(kbps))
        .collect();
    // `totals[index]` is the best total of the layers so far, if the highest is at `grid[index]`.
    let mut totals = vec![300.0 * counts[0]; 1];
    for _ in 1..LAYER_COUNT {
        let get_best = |upper: usize| {
            let lower_totals = totals.iter().zip(&grid[..=upper]);
            lower_totals
                .map(|(total, kbps)| total + f64::from(grid[upper] - kbps) * counts[upper])
                .fold(0.0, f64::max)
        };
        totals = (0..grid.len()).map(get_best).collect();
    }
    totals[grid.len() - 1]
}

/// With `--nocapture`, prints the table in `journal/layer-rates.md`.
#[test]
fn greedy_choice_is_close_to_exhaustive_search() {
    let initial = Layout::default();
    let mut layouts = vec![vec![300, 4_500]];
    for _ in 2..LAYER_COUNT {
        layouts = layouts.iter().flat_map(|rates| iterate_insertions(rates)).collect();
    }
    layouts.retain(|rates| can_complete(rates));
    layouts.sort();
    layouts.dedup();

    let mut rng = fastrand::Rng::with_seed(1);
    let mut ratios: [Vec<f64>; 5] = Default::default();
    for _ in 0..500 {
        let mut downlinks = generate_downlinks(&mut rng);
        downlinks.sort_unstable();
        let attainable = AttainableRates::new(&summarize_viewers(&downlinks, AMPLE_BUDGET_KBPS));
        let get_total = |rates: &[u32]| sum_exact_played_kbps(&downlinks, rates);
        let chosen_rates = attainable.choose_layout(&initial).unwrap().get_cumulative_kbps();
        assert!(layouts.contains(&chosen_rates.to_vec()));
        let chosen = get_total(&chosen_rates);
        let exhaustive = layouts.iter().map(|rates| get_total(rates)).fold(0.0, f64::max);
        let unconstrained = search_unconstrained_optimum(&downlinks);
        let row = [
            get_total(&attainable.insert_rates(&initial).unwrap()) / exhaustive,
            chosen / exhaustive,
            exhaustive / unconstrained,
            chosen / unconstrained,
            chosen / get_total(&initial.get_cumulative_kbps()),
        ];
        ratios.iter_mut().zip(row).for_each(|(column, ratio)| column.push(ratio));
    }
    let names = [
        "insertion / exhaustive",
        "chosen / exhaustive",
        "exhaustive / unconstrained",
        "chosen / unconstrained",
        "chosen / default",
    ];
    println!("{} valid layouts; minimum, p5, median, p95, maximum:", layouts.len());
    for (name, column) in names.iter().zip(&mut ratios) {
        column.sort_by(f64::total_cmp);
        println!("{name}: {:.4?}", [0, 25, 250, 475, 499].map(|rank| column[rank]));
    }
    assert!(ratios[1][0] > 0.94 && ratios[1][25] > 0.99, "chosen / exhaustive is too low");
}

pub(super) fn generate_summary() -> impl Strategy<Value = AudienceSummary> {
    let field = prop_oneof![Just(0), 0..1_000_u64, any::<u64>(), Just(u64::MAX)];
    prop::array::uniform(field).prop_map(AudienceSummary::from_fields)
}

proptest! {
    #[test]
    fn any_summary_survives_both_encodings(summary in generate_summary()) {
        prop_assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&summary)?), Ok(summary));
        let json = serde_json::to_value(summary)?;
        prop_assert_eq!(&json["recent_skip_count"], summary.recent_skip_count);
        prop_assert_eq!(serde_json::from_value::<AudienceSummary>(json)?, summary);
    }

    #[test]
    fn any_summary_yields_a_layout_with_the_same_base_and_top(summary in generate_summary()) {
        let initial = Layout::new([250, 700, 1_400, 2_600, 6_000])?;
        let layout = AttainableRates::new(&summary).choose_layout(&initial).unwrap();
        let [base_kbps, .., top_kbps] = layout.get_cumulative_kbps();
        prop_assert_eq!((base_kbps, top_kbps), (250, 6_000));
    }
}

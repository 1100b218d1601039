use proptest::prelude::*;

use super::origin::REPORT_LIFETIME;
use super::viewer::MAX_REPORT_INTERVAL;
use super::viewer_report::{MAX_SKIP_COUNT, MAX_UPLINK_KBPS};
use super::*;
use crate::audience::tests::generate_summary;
use crate::audience::{AudienceSummary, SamplingRank, get_bucket};
use crate::session::{PublicKey, SessionId};
use crate::{Counters, Instant};

const TICK_INTERVAL: Duration = Duration::from_millis(200);
const PUBLISHER_ID: SessionId = SessionId::from_index(1_000);

#[derive(Default)]
struct Viewer {
    reporter: ViewerReporter,
    sample: ViewerSample,
    counters: Counters,
    rank: SamplingRank,
    /// An index into [`Overlay::origins`], or `None` for a viewer that is cut off.
    primary_origin: Option<u16>,
}

/// Viewers, origins and a publisher that exchange summaries without delay. Session IDs are indices.
#[derive(Default)]
struct Overlay {
    now: Instant,
    viewers: Vec<Viewer>,
    origins: Vec<OriginAggregator>,
    origin_counters: Counters,
    publisher: PublisherAggregator,
    /// The publisher reaches the origins with a lower index.
    reachable_origin_count: usize,
}

impl Overlay {
    /// Creates a viewer for each of `layer_counts`, and assigns them to the origins in turn.
    fn new(origin_count: u16, layer_counts: &[usize]) -> Self {
        let viewers = (0..).zip(layer_counts).map(|(index, &decodable_layer_count)| Viewer {
            sample: ViewerSample { decodable_layer_count, ..ViewerSample::default() },
            primary_origin: Some(index % origin_count),
            ..Viewer::default()
        });
        Self {
            viewers: viewers.collect(),
            origins: (0..origin_count).map(|_| OriginAggregator::default()).collect(),
            reachable_origin_count: origin_count.into(),
            ..Self::default()
        }
    }

    fn run_tick(&mut self) {
        self.now += TICK_INTERVAL;
        let (now, origin_count) = (self.now, self.origins.len() as u32);
        for (index, viewer) in (0..).zip(&mut self.viewers) {
            let is_playing = viewer.sample.decodable_layer_count > 0;
            viewer.counters.played_chunk_count += u64::from(is_playing);
            viewer.reporter.update_summary(now, &viewer.sample, &viewer.counters);
            let Some(primary) = viewer.primary_origin.map(SessionId::from_index) else { continue };
            for (id, report) in viewer.reporter.poll_reports(now, primary, false) {
                let origin = &mut self.origins[id.get_index()];
                origin.handle_report(now, SessionId::from_index(index), viewer.rank, &report);
            }
        }
        let uplink =
            UplinkSample { budget: Bitrate::from_kbps(900), granted: Bitrate::from_kbps(700) };
        for origin in &mut self.origins {
            origin.update_summary(now, uplink, &self.origin_counters, origin_count);
        }
        if let Some(total) = self.publisher.poll_total(now, origin_count, |_| true) {
            for (index, origin) in (0..).zip(&mut self.origins[..self.reachable_origin_count]) {
                let share = origin.handle_total(now, PUBLISHER_ID, &total);
                self.publisher.handle_share(now, SessionId::from_index(index), &share);
            }
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.run_tick();
        }
    }
}

/// Returns the numbers of viewers, of covered origins and of missing origins.
fn get_coverage(summary: &AudienceSummary) -> (u64, u32, u32) {
    (summary.get_viewer_count(), summary.origin_count, summary.missing_origin_count)
}

/// Returns a viewer's summary after `tick_count` ticks, before each of which `update_counters` runs.
fn summarize_viewer(
    sample: &ViewerSample,
    tick_count: u64,
    update_counters: impl Fn(u64, &mut Counters),
) -> AudienceSummary {
    let (mut reporter, mut counters) = (ViewerReporter::default(), Counters::default());
    for tick in 0..=tick_count {
        update_counters(tick, &mut counters);
        reporter.update_summary(Instant::ZERO + TICK_INTERVAL * tick, sample, &counters);
    }
    *reporter.get_summary()
}

#[test]
fn every_node_counts_the_viewers_with_and_without_a_picture() {
    let mut overlay = Overlay::new(2, &[[0; 11].as_slice(), &[1, 1, 1, 5]].concat());
    overlay.run_for(Duration::from_secs(20));
    let total = *overlay.publisher.get_summary();
    assert_eq!(total.layer_counts, [11, 3, 0, 0, 0, 1]);
    assert_eq!(total.recent_skip_count, 11 * MAX_SKIP_COUNT);
    assert_eq!(get_coverage(&total), (15, 2, 0));
    assert!(overlay.origins.iter().all(|origin| *origin.get_summary() == total));
}

#[test]
fn sum_names_the_origins_that_it_lacks() {
    let mut overlay = Overlay::new(3, &[1; 10]);
    overlay.run_for(Duration::from_secs(5));
    let mut get_coverages = |reachable_origin_count| {
        overlay.reachable_origin_count = reachable_origin_count;
        overlay.run_for(Duration::from_secs(6));
        let origins = overlay.origins.iter().map(OriginAggregator::get_summary);
        origins.chain([overlay.publisher.get_summary()]).map(get_coverage).collect::<Vec<_>>()
    };
    assert_eq!(get_coverages(2), [(7, 2, 1), (7, 2, 1), (3, 1, 2), (7, 2, 1)]);
    assert_eq!(get_coverages(0), [(4, 1, 2), (3, 1, 2), (3, 1, 2), (0, 0, 3)]);
    assert_eq!(get_coverages(3), [(10, 3, 0); 4]);
}

#[test]
fn origin_tells_a_dead_origin_from_an_absent_publisher() {
    let mut overlay = Overlay::new(2, &[1; 4]);
    for (reachable_origin_count, expected_publisher_count) in [(1, 1), (0, 0)] {
        overlay.reachable_origin_count = reachable_origin_count;
        overlay.run_for(Duration::from_secs(6));
        assert_eq!(get_coverage(overlay.origins[0].get_summary()), (2, 1, 1));
        assert_eq!(overlay.origins[0].get_publisher_count(), expected_publisher_count);
    }
}

#[test]
fn origin_shows_the_most_complete_of_several_totals() {
    let mut origin = OriginAggregator::default();
    for (index, origin_count) in [(0, 2), (1, 4), (2, 3)] {
        let total = AudienceSummary { origin_count, ..AudienceSummary::default() };
        origin.handle_total(Instant::ZERO, SessionId::from_index(index), &total);
    }
    origin.update_summary(Instant::ZERO, UplinkSample::default(), &Counters::default(), 4);
    assert_eq!(origin.get_summary().origin_count, 4);
}

#[test]
fn report_outlasts_a_loss_and_then_expires() {
    let mut overlay = Overlay::new(1, &[1, 1]);
    overlay.run_tick();
    overlay.viewers[0].primary_origin = None;
    overlay.run_for(MAX_REPORT_INTERVAL * 2);
    assert_eq!(overlay.origins[0].get_summary().get_viewer_count(), 2);
    overlay.run_for(REPORT_LIFETIME + TOTAL_INTERVAL - MAX_REPORT_INTERVAL * 2);
    assert_eq!(overlay.origins[0].get_summary().get_viewer_count(), 1);
}

#[test]
fn report_ends_with_its_session() {
    let mut overlay = Overlay::new(1, &[1, 1]);
    overlay.run_tick();
    let (origin, now) = (&mut overlay.origins[0], overlay.now + TOTAL_INTERVAL);
    origin.remove_session(SessionId::from_index(0));
    origin.update_summary(now, UplinkSample::default(), &Counters::default(), 1);
    assert_eq!(origin.get_summary().get_viewer_count(), 1);
}

#[test]
fn traffic_is_the_measured_rate_and_not_the_granted_rate() {
    let mut overlay = Overlay::new(2, &[1]);
    for _ in 0..100 {
        for sent in [&mut overlay.origin_counters.sent, &mut overlay.viewers[0].counters.sent] {
            sent.media += 5_000;
            sent.repair += 2_500;
            sent.control += 250;
            sent.probe += 500;
        }
        overlay.run_tick();
    }
    let get_rates = |total: &AudienceSummary| {
        let origin_rates = [total.origin_granted_kbps, total.origin_sent_kbps];
        (origin_rates, total.origin_media_kbps, total.viewer_media_kbps)
    };
    assert_eq!(get_rates(overlay.publisher.get_summary()), ([1_400, 660], 600, 300));
    overlay.run_for(Duration::from_secs(12));
    assert_eq!(get_rates(overlay.publisher.get_summary()), ([1_400, 0], 0, 0));
}

#[test]
fn reports_ride_on_pings_and_take_few_bytes() {
    let uplink =
        UplinkSample { budget: Bitrate::from_kbps(9_000), granted: Bitrate::from_kbps(8_000) };
    let sample = ViewerSample { uplink, ..ViewerSample::default() };
    let (mut reporter, mut counters) = (ViewerReporter::default(), Counters::default());
    let mut report_count = 0;
    for tick in 0..200 {
        let (now, is_ping_due) = (Instant::ZERO + TICK_INTERVAL * tick, tick % 20 == 0);
        counters.sent.media += 200_000;
        reporter.update_summary(now, &sample, &counters);
        for (_, report) in reporter.poll_reports(now, SessionId::from_index(0), is_ping_due) {
            assert!(is_ping_due, "the report at tick {tick} needs a packet of its own");
            assert!(postcard::to_stdvec(&report).unwrap().len() <= 17, "{report:?}");
            report_count += 1;
        }
    }
    assert_eq!(report_count, 10);
}

#[test]
fn skips_cover_the_last_ten_seconds() {
    let count_skips = |tick_count| {
        let summary = summarize_viewer(&ViewerSample::default(), tick_count, |tick, counters| {
            let is_skipped = (11..=17).contains(&tick);
            counters.skipped_chunk_count += u64::from(is_skipped);
            counters.played_chunk_count += u64::from(!is_skipped);
        });
        summary.recent_skip_count
    };
    assert_eq!([10, 20, 60, 65, 70].map(count_skips), [0, 7, 7, 2, 0]);
}

#[test]
fn viewer_reports_its_first_chunk_as_missing_only_well_after_the_playout_delay() {
    for (delay_s, expected_s) in [(2, 10), (3, 10), (10, 17)] {
        let sample =
            ViewerSample { playout_delay: Duration::from_secs(delay_s), ..ViewerSample::default() };
        let mut reporter = ViewerReporter::default();
        let first_skip_s = (0..30).find(|second| {
            let now = Instant::ZERO + Duration::from_secs(100 + second);
            reporter.update_summary(now, &sample, &Counters::default());
            reporter.get_summary().recent_skip_count > 0
        });
        assert_eq!(first_skip_s, Some(expected_s), "delay_s={delay_s}");
    }
}

#[test]
fn viewer_whose_playout_has_stopped_has_no_picture() {
    let sample = ViewerSample { decodable_layer_count: 3, ..ViewerSample::default() };
    let play_ten_chunks =
        |tick, counters: &mut Counters| counters.played_chunk_count = 10.min(tick);
    assert_eq!(summarize_viewer(&sample, 10, play_ten_chunks).layer_counts, [0, 0, 0, 1, 0, 0]);
    assert_eq!(summarize_viewer(&sample, 15, play_ten_chunks).layer_counts, [1, 0, 0, 0, 0, 0]);
}

#[test]
fn attainable_rate_is_the_lower_of_downlink_payload_and_user_limit() {
    for (max_payload_kbps, expected_kbps) in [(None, 1_800), (Some(700), 700)] {
        let sample = ViewerSample {
            downlink_capacity: Bitrate::from_kbps(2_100),
            max_payload_rate: max_payload_kbps.map(Bitrate::from_kbps),
            ..ViewerSample::default()
        };
        let summary = summarize_viewer(&sample, 0, |_, _| {});
        assert_eq!(summary.downlink_counts[get_bucket(expected_kbps)], 1);
    }
}

proptest! {
    #[test]
    fn viewers_that_change_origins_are_counted_exactly_once(
        moves in prop::collection::vec((0..6_usize, 0..3_u16), 1..200),
    ) {
        let mut overlay = Overlay::new(3, &[0, 0, 1, 2, 5, 5]);
        overlay.run_for(Duration::from_secs(10));
        for (viewer_index, origin_index) in moves {
            overlay.viewers[viewer_index].primary_origin = Some(origin_index);
            overlay.run_tick();
            prop_assert_eq!(overlay.publisher.get_summary().layer_counts, [2, 1, 1, 0, 0, 2]);
        }
    }

    #[test]
    fn any_report_counts_for_one_viewer_at_most(report in generate_summary()) {
        let mut origin = OriginAggregator::default();
        origin.handle_report(Instant::ZERO, SessionId::from_index(0), SamplingRank::default(), &report);
        let share = origin.handle_total(Instant::ZERO, PUBLISHER_ID, &AudienceSummary::default());
        prop_assert!(share.get_viewer_count() <= 1);
        prop_assert_eq!(u64::from(share.downlink_counts.iter().sum::<u32>()), share.get_viewer_count());
        prop_assert!(share.recent_skip_count <= MAX_SKIP_COUNT);
        let rates = [share.viewer_budget_kbps, share.viewer_granted_kbps, share.viewer_media_kbps];
        prop_assert!(rates.iter().all(|&kbps| kbps <= MAX_UPLINK_KBPS));
        prop_assert_eq!((share.origin_budget_kbps, share.origin_sent_kbps, share.origin_count), (0, 0, 1));
    }
}

#[test]
fn viewers_of_a_dead_origin_count_once() {
    let mut overlay = Overlay::new(2, &[1; 20]);
    overlay.run_for(Duration::from_secs(5));
    overlay.reachable_origin_count = 1;
    overlay.viewers.iter_mut().for_each(|viewer| viewer.primary_origin = Some(0));
    for _ in 0..30 {
        overlay.run_tick();
        let viewer_count = overlay.publisher.get_summary().get_viewer_count();
        assert!(viewer_count <= 20, "the total counts viewers twice: {viewer_count} of 20");
    }
}

/// Returns three origins with samples of 100, whose 3,000 viewers have evenly spread ranks.
fn create_sampled_overlay() -> Overlay {
    let mut overlay = Overlay::new(3, &[1; 3_000]);
    overlay.origins.iter_mut().for_each(|origin| origin.set_sample_size(100));
    for (index, viewer) in (0_u16..).zip(&mut overlay.viewers) {
        let mut key = PublicKey([0; 32]);
        key.0[8..10].copy_from_slice(&index.wrapping_mul(40_503).to_le_bytes());
        viewer.rank = SamplingRank::from(&key);
    }
    overlay
}

/// Runs for `duration`, in which only the sampled viewers have an origin. Returns the counts.
fn run_sampled_overlay(overlay: &mut Overlay, duration_s: u64) -> Vec<u64> {
    let run_second = |_| {
        overlay.run_for(Duration::from_secs(1));
        let interval = overlay.origins[0].get_sampling_interval().unwrap_or_default();
        for (index, viewer) in (0..).zip(&mut overlay.viewers) {
            viewer.primary_origin = interval.contains(viewer.rank).then_some(index % 3);
        }
        overlay.publisher.get_summary().get_viewer_count()
    };
    (0..duration_s).map(run_second).collect()
}

#[test]
fn sample_estimates_the_audience_while_it_shrinks_and_becomes_exact() {
    let mut overlay = create_sampled_overlay();
    for (viewer_count, expected_intervals) in [(3_000, 10..=11), (900, 3..=5), (200, 1..=1)] {
        overlay.viewers.truncate(viewer_count);
        let counts = run_sampled_overlay(&mut overlay, 50);
        let (min_count, last_count) = (*counts[2..].iter().min().unwrap(), counts[49]);
        assert!(min_count as usize > viewer_count * 9 / 10, "{viewer_count}: {counts:?}");
        assert!(last_count.abs_diff(viewer_count as u64) < last_count / 30, "{counts:?}");
        let interval = overlay.publisher.get_summary().sampling_interval;
        assert!(expected_intervals.contains(&interval), "{viewer_count}: {interval}");
    }
}

#[test]
fn origins_keep_their_common_sampling_interval_without_a_publisher() {
    let mut overlay = create_sampled_overlay();
    run_sampled_overlay(&mut overlay, 10);
    let expected = overlay.origins[0].get_sampling_interval();
    overlay.reachable_origin_count = 0;
    overlay.viewers.iter_mut().for_each(|viewer| viewer.primary_origin = Some(0));
    overlay.run_for(Duration::from_secs(30));
    assert!(overlay.origins.iter().all(|origin| origin.get_sampling_interval() == expected));
}

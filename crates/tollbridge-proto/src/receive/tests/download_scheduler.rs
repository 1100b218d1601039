use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;

use crate::allocation::{Need, Supplier};
use crate::delivery::StripePlan;
use crate::delivery::tests::{PLAYOUT_DELAY, SIGNING_KEY, create_deadlines, get_segment};
use crate::receive::requests::{Answer, DownloadScheduler, LinkState, Request, Schedule};
use crate::session::SessionId;
use crate::stream::{SegmentStore, StreamCrypto};
use crate::wire::{Advertisement, ChunkMask};
use crate::{CHUNK_DURATION, Duration, Instant, StandardSuite};

const START: Instant = Instant::from_test_millis(0);
const OVERDUE_AGE: Duration = Duration::from_millis(500);
const PARENT: SessionId = SessionId::from_index(0);
const HOLDER: SessionId = SessionId::from_index(1);

/// A scheduler at stream time zero, with the suppliers [`PARENT`] and [`HOLDER`].
struct Viewer {
    scheduler: DownloadScheduler,
    store: SegmentStore<StandardSuite>,
    plans: Vec<StripePlan>,
    advertisements: Vec<Advertisement>,
    window_bytes: Option<u64>,
    /// Whether each supplier's connection has a congestion window.
    has_windows: bool,
    now: Instant,
}

impl Viewer {
    /// Creates a viewer that requests each segment of `stripes` once it is published.
    fn new(stripes: &[usize]) -> Self {
        let mut store = SegmentStore::new(StandardSuite::derive_verifying_key(&SIGNING_KEY));
        store.set_window(0, 50);
        let create_plan = |&stripe| StripePlan {
            parent_chunks: ChunkMask::ALL,
            need: Need::for_leaf(stripe),
            first_chunk: 0,
            parent: None,
            push: None,
            request_age: Duration::ZERO,
            may_pull: true,
            is_hedged: false,
            detects_sequence_gaps: false,
        };
        Self {
            scheduler: DownloadScheduler::new(fastrand::Rng::with_seed(1)),
            store,
            plans: stripes.iter().map(create_plan).collect(),
            advertisements: vec![Advertisement::for_idle_uplink(0); 2],
            window_bytes: Some(u64::MAX),
            has_windows: false,
            now: START,
        }
    }

    /// Creates a viewer to which [`PARENT`] pushes the base layer.
    fn with_parent() -> Self {
        let mut viewer = Self::new(&[0]);
        (viewer.plans[0].parent, viewer.plans[0].push) = (Some(PARENT), Some((0, OVERDUE_AGE)));
        viewer
    }

    fn schedule_after(&mut self, elapsed_ms: u64) -> Schedule {
        self.now += Duration::from_millis(elapsed_ms);
        let mut suppliers = Supplier::from_advertisements(&self.advertisements);
        suppliers.iter_mut().for_each(|supplier| supplier.has_window = self.has_windows);
        let (deadlines, state) =
            (create_deadlines(self.now - START), (&self.store, &self.plans[..]));
        self.scheduler.schedule_requests(
            self.now,
            &deadlines,
            state,
            &mut suppliers,
            self.window_bytes,
        )
    }

    /// Returns the receiver and the block mask of a request for the base layer of chunk 0.
    fn poll_request(&mut self, elapsed_ms: u64) -> Option<(SessionId, u64)> {
        let mut requests = self.schedule_after(elapsed_ms).requests.into_iter();
        let request = requests.find(|request| (request.chunk, request.demand.stripe) == (0, 0))?;
        Some((request.id, request.blocks))
    }

    /// Receives block `index` of the base layer of chunk 0.
    fn receive_block(&mut self, id: SessionId, index: usize) -> Answer {
        let block = get_segment(0, 0).iterate_blocks().nth(index).unwrap();
        self.store.insert_block(self.now, id.get_index() as u32, block);
        self.scheduler.record_block(
            self.now,
            id,
            (0, 0),
            (id == PARENT, 1_000 * (block.block_count - index - 1) as u64),
        )
    }

    fn receive_segment(&mut self, chunk: u32, stripe: usize) -> u64 {
        self.store.insert_segment(self.now, Arc::clone(get_segment(chunk, stripe)));
        self.scheduler.record_segment(self.now, chunk, stripe)
    }
}

#[test]
fn congestion_window_limits_the_requests_for_enhancements_to_one_holder() {
    let counts = [false, true].map(|has_windows| {
        let mut viewer = Viewer { has_windows, ..Viewer::new(&[1, 2, 3, 4]) };
        viewer.advertisements.truncate(1);
        for chunk in 0..5 {
            viewer.receive_segment(chunk, 0);
        }
        viewer.advertisements[0].budget_kbps = 1_000_000;
        viewer.schedule_after(900).requests.len()
    });
    // The round trip is 50 ms.
    assert!(counts[0] >= 16 && counts[1] == 8, "{counts:?}");
}

#[test]
fn repair_waits_for_the_window_only_in_a_catch_up() {
    for is_catching_up in [false, true] {
        let mut viewer = Viewer::new(&[0]);
        viewer.scheduler.set_link_state(LinkState { is_catching_up, ..LinkState::default() });
        let (id, _) = viewer.poll_request(0).unwrap();
        viewer.now += CHUNK_DURATION;
        viewer.receive_block(id, 0);
        assert_eq!(list_segments(&viewer.schedule_after(0)), [(1, 0)]);
        viewer.window_bytes = Some(1);
        assert_eq!(viewer.poll_request(140).is_some(), !is_catching_up);
        viewer.receive_segment(1, 0);
        assert_eq!(viewer.poll_request(0).is_some(), is_catching_up);
    }
}

#[test]
fn sequence_gap_makes_a_push_overdue_only_if_the_plan_detects_it() {
    for (detects_sequence_gaps, expected) in [(false, vec![]), (true, vec![(0, 0)])] {
        let mut viewer = Viewer::with_parent();
        viewer.plans[0].detects_sequence_gaps = detects_sequence_gaps;
        assert_eq!(list_segments(&viewer.schedule_after(250)), []);
        viewer.receive_segment(1, 0);
        assert_eq!(list_segments(&viewer.schedule_after(0)), expected);
    }
}

#[test]
fn overdue_segment_is_requested_from_the_parent_only_if_a_secondary_parent_owed_it() {
    for (parent_phase, expected) in [(0, HOLDER), (1, PARENT)] {
        let mut viewer = Viewer::with_parent();
        viewer.advertisements[PARENT.get_index()].price = 5_000;
        viewer.plans[0].parent_chunks = ChunkMask::from_chunk(parent_phase);
        assert_eq!(viewer.poll_request(OVERDUE_AGE.as_millis()), Some((expected, 0)));
    }
}

/// Returns the chunk and the stripe of each request.
fn list_segments(schedule: &Schedule) -> Vec<(u32, u8)> {
    schedule.requests.iter().map(|request| (request.chunk, request.demand.stripe)).collect()
}

#[test]
fn neighbour_that_declines_everything_gets_few_requests_until_it_answers() {
    let mut viewer = Viewer::new(&[0]);
    viewer.advertisements.truncate(1);
    viewer.window_bytes = Some(1);
    let mut request_count = 0;
    for _ in 0..800 {
        for (chunk, stripe) in list_segments(&viewer.schedule_after(10)) {
            request_count += 1;
            viewer.scheduler.record_decline(viewer.now, PARENT, (chunk, stripe.into()), true);
        }
    }
    assert!((10..25).contains(&request_count), "{request_count} requests in 8 s");
    let (chunk, _) =
        (0..100).find_map(|_| list_segments(&viewer.schedule_after(10)).pop()).unwrap();
    viewer.scheduler.record_block(viewer.now, PARENT, (chunk, 0), (false, 0));
    viewer.scheduler.record_segment(viewer.now, chunk, 0);
    let (chunk, _) = list_segments(&viewer.schedule_after(10))[0];
    viewer.scheduler.record_decline(viewer.now, PARENT, (chunk, 0), true);
    assert_eq!(viewer.schedule_after(10).requests.len(), 1);
}

#[test]
fn growing_base_window_requests_the_next_chunk_while_the_first_is_unanswered() {
    let mut viewer = Viewer::new(&[0]);
    viewer.window_bytes = None;
    let answer_lag = Duration::from_secs(1);
    for (bytes, expected) in [(0, vec![]), (1, vec![(0, 0)]), (1, vec![]), (10_000, vec![(1, 0)])] {
        let min_base_window_bytes = Some(bytes);
        let link = LinkState { answer_lag, min_base_window_bytes, ..LinkState::default() };
        viewer.scheduler.set_link_state(link);
        assert_eq!(list_segments(&viewer.schedule_after(200)), expected, "{bytes} bytes");
    }
}

#[test]
fn base_holder_is_asked_first_whatever_its_price_and_not_again_after_a_decline() {
    for (base_holder, expected) in [(None, PARENT), (Some(HOLDER), HOLDER)] {
        let mut viewer = Viewer::new(&[0]);
        viewer.advertisements[HOLDER.get_index()].price = 5_000;
        viewer.scheduler.set_link_state(LinkState { base_holder, ..LinkState::default() });
        assert_eq!(viewer.poll_request(0), Some((expected, 0)));
        viewer.scheduler.record_decline(START, expected, (0, 0), true);
        assert!(viewer.poll_request(0).is_some_and(|(id, _)| id != expected));
    }
}

#[test]
fn stripes_that_yield_the_downlink_get_no_request() {
    let mut viewer = Viewer::new(&[0, 1, 2]);
    viewer.receive_segment(0, 0);
    viewer.scheduler.set_link_state(LinkState { end_stripe: Some(2), ..LinkState::default() });
    let schedule = viewer.schedule_after(10);
    assert_eq!((list_segments(&schedule), schedule.blocked_stripe), (vec![(0, 1)], Some(2)));
}

#[test]
fn overdue_push_is_requested_from_another_holder_and_counts_once_against_the_parent() {
    let mut viewer = Viewer::with_parent();
    assert_eq!(viewer.poll_request(OVERDUE_AGE.as_millis() - 1), None);
    assert_eq!(viewer.poll_request(1), Some((HOLDER, 0)));
    assert_eq!(viewer.poll_request(60), None);
    let expected = Answer { round_trip: Some(Duration::from_millis(60)), is_parent_late: true };
    assert_eq!(viewer.receive_block(HOLDER, 0), expected);
    assert_eq!(viewer.receive_block(HOLDER, 1), Answer::default());
}

#[test]
fn credit_keeps_covering_an_older_base_segment_until_another_holder_sends_it() {
    let mut viewer = create_viewer_with_two_requests(0);
    assert_eq!(viewer.scheduler.get_first_owed_chunk(1, 0), 0, "chunk 0 is unanswered");
    assert_eq!(viewer.scheduler.get_first_owed_chunk(1, 1), 2, "stripe 1 is an enhancement");
    viewer.scheduler.record_decline(viewer.now, HOLDER, (0, 0), false);
    assert_eq!(viewer.scheduler.get_first_owed_chunk(1, 0), 0, "chunk 0 is declined");
    viewer.receive_block(SessionId::from_index(2), 0);
    assert_eq!(viewer.scheduler.get_first_owed_chunk(1, 0), 2, "chunk 0 is arriving");
}

#[test]
fn missing_segment_before_the_credit_does_not_limit_its_advance() {
    let viewer = create_viewer_with_two_requests(1);
    assert_eq!(viewer.scheduler.get_first_owed_chunk(1, 0), 2);
}

/// Creates a viewer with base credit from `first_chunk`. It has requested chunks 0 and 1, and
/// [`HOLDER`] has started to send chunk 1.
fn create_viewer_with_two_requests(first_chunk: u32) -> Viewer {
    let mut viewer = Viewer::with_parent();
    viewer.plans[0].push = Some((first_chunk, OVERDUE_AGE));
    let schedule = viewer.schedule_after((OVERDUE_AGE + CHUNK_DURATION).as_millis());
    assert_eq!(list_segments(&schedule), [(0, 0), (1, 0)]);
    let answer = viewer.scheduler.record_block(viewer.now, HOLDER, (1, 0), (false, 1_000));
    assert!(answer.is_parent_late);
    viewer
}

#[test]
fn declined_base_segment_is_retried_until_its_playout_only_if_a_later_one_is_held() {
    let count_last_second_requests = |has_later_segment: bool| {
        let mut viewer = Viewer::new(&[0]);
        if has_later_segment {
            viewer.receive_segment(1, 0);
        }
        let mut request_count = 0;
        while viewer.now - START < PLAYOUT_DELAY {
            if let Some((id, _)) = viewer.poll_request(50) {
                viewer.scheduler.record_decline(viewer.now, id, (0, 0), false);
                let slack = PLAYOUT_DELAY - (viewer.now - START);
                request_count += usize::from(slack < Duration::from_secs(1));
            }
            // Requests for later chunks must not time out, which would back off both suppliers.
            for chunk in 1..20 {
                viewer.scheduler.record_segment(viewer.now, chunk, 0);
            }
        }
        request_count
    };
    let request_counts = [false, true].map(count_last_second_requests);
    assert!(request_counts[0] <= 2 && request_counts[1] >= 6, "{request_counts:?}");
}

#[test]
fn only_the_parent_is_asked_without_pull() {
    let mut viewer = Viewer::with_parent();
    viewer.plans[0].may_pull = false;
    assert_eq!(viewer.poll_request(OVERDUE_AGE.as_millis()), Some((PARENT, 0)));
}

#[test]
fn lost_block_is_repaired_by_its_source_unless_the_window_is_closed() {
    let mut viewer = Viewer::with_parent();
    for index in (0..get_segment(0, 0).get_block_count()).filter(|&index| index != 2) {
        viewer.receive_block(PARENT, index);
    }
    assert!(viewer.scheduler.poll_timeout() <= START + Duration::from_millis(50));
    viewer.window_bytes = None;
    assert_eq!(viewer.poll_request(50), None);
    viewer.window_bytes = Some(0);
    assert_eq!(viewer.poll_request(0), Some((PARENT, 1 << 2)));
}

#[test]
fn source_with_a_window_may_pause_longer_within_a_segment() {
    for (has_window, expected_is_requested) in [(false, true), (true, false)] {
        let mut viewer = Viewer::with_parent();
        viewer.receive_block(PARENT, 0);
        if has_window {
            viewer.scheduler.allow_window_stall(PARENT, 0, 0);
        }
        assert_eq!(viewer.poll_request(200).is_some(), expected_is_requested);
        assert_eq!(viewer.poll_request(90).is_some(), !expected_is_requested);
    }
}

#[test]
fn late_repair_of_a_hedged_segment_also_goes_to_another_holder_before_its_timeout() {
    for (is_hedged, expected) in [(false, None), (true, Some((HOLDER, 1 << 2)))] {
        let mut viewer = Viewer::with_parent();
        viewer.plans[0].is_hedged = is_hedged;
        viewer.now += PLAYOUT_DELAY - Duration::from_millis(450);
        for index in (0..get_segment(0, 0).get_block_count()).filter(|&index| index != 2) {
            viewer.receive_block(PARENT, index);
        }
        assert_eq!(viewer.poll_request(20), Some((PARENT, 1 << 2)));
        assert_eq!(viewer.poll_request(120), None);
        assert_eq!(viewer.poll_request(20), expected);
    }
}

#[test]
fn hedged_segment_of_a_late_parent_is_overdue_earlier_and_the_base_layer_first() {
    let deadlines = create_deadlines(Duration::ZERO);
    let compute_ages = |stripe, lag_share| {
        let need = Need { lag: deadlines.scale_horizon(lag_share), ..Need::for_leaf(stripe) };
        [false, true].map(|is_hedged| {
            StripePlan::compute_overdue_age(&need, &deadlines, None, false, is_hedged)
        })
    };
    let ([punctual, hedged_punctual], [late, hedged_late]) =
        (compute_ages(0, 0.1), compute_ages(0, 0.5));
    assert!(hedged_punctual == punctual && hedged_late < late);
    let [enhancement, hedged_enhancement] = compute_ages(1, 0.5);
    assert!(hedged_late < hedged_enhancement && hedged_enhancement < enhancement);
}

#[test]
fn only_a_hole_in_a_pushed_enhancement_is_requested_when_the_answer_is_predicted_late() {
    for (stripe, is_pushed, is_requested) in [(1, true, true), (1, false, false), (0, true, false)]
    {
        let mut viewer = Viewer::new(&[stripe]);
        viewer.receive_segment(0, 2);
        viewer.plans[0].push = is_pushed.then_some((0, OVERDUE_AGE));
        let mut suppliers = Supplier::from_advertisements(&viewer.advertisements);
        suppliers.iter_mut().for_each(|supplier| supplier.round_trip = PLAYOUT_DELAY);
        let schedule = viewer.scheduler.schedule_requests(
            START + OVERDUE_AGE,
            &create_deadlines(OVERDUE_AGE),
            (&viewer.store, &viewer.plans),
            &mut suppliers,
            viewer.window_bytes,
        );
        assert_eq!(!schedule.requests.is_empty(), is_requested, "{stripe}, {is_pushed}");
    }
}

#[test]
fn decline_timeout_and_removal_each_move_the_request_to_another_holder() {
    for failure in ["decline", "timeout", "removal"] {
        let mut viewer = Viewer::new(&[0]);
        let (source, _) = viewer.poll_request(0).unwrap();
        match failure {
            "decline" => _ = viewer.scheduler.record_decline(START, source, (0, 0), true),
            "removal" => {
                viewer.scheduler.remove_source(START, source);
                viewer.advertisements[source.get_index()] = Advertisement::default();
            }
            _ => viewer.now = viewer.scheduler.poll_timeout(),
        }
        let schedule = viewer.schedule_after(0);
        assert_ne!(schedule.requests[0].id, source, "{failure}");
        assert_eq!(list_segments(&schedule)[0], (0, 0), "{failure}");
        assert_eq!(schedule.timeouts.contains(&(source, START)), failure == "timeout");
    }
}

#[test]
fn decline_of_a_neighbour_that_was_not_asked_has_no_effect() {
    let mut viewer = Viewer::with_parent();
    viewer.poll_request(OVERDUE_AGE.as_millis());
    assert_eq!(
        viewer.scheduler.record_decline(viewer.now, PARENT, (0, 0), true),
        Answer::default()
    );
    assert_eq!(viewer.poll_request(0), None);
}

#[test]
fn requests_are_ordered_by_layer_then_chunk_and_skip_unknown_chunks() {
    let mut viewer = Viewer::new(&[0, 1, 3]);
    viewer.receive_segment(0, 15);
    viewer.receive_segment(1, 0);
    let expected = [(0, 0), (2, 0), (0, 1), (1, 1), (0, 3), (1, 3)];
    assert_eq!(list_segments(&viewer.schedule_after(400)), expected);
}

#[test]
fn completion_frees_the_window_for_the_next_segment() {
    let mut viewer = Viewer::new(&[0]);
    viewer.window_bytes = Some(1);
    let schedule = viewer.schedule_after(400);
    assert_eq!((list_segments(&schedule), schedule.blocked_stripe), (vec![(0, 0)], Some(0)));
    assert!(viewer.receive_segment(0, 0) > 0);
    assert_eq!(viewer.scheduler.poll_timeout(), viewer.now);
    assert_eq!(list_segments(&viewer.schedule_after(0)), [(1, 0)]);
}

/// Lets `sources` take turns to repeat block 0, and returns whether [`HOLDER`] is asked in time.
fn is_holder_asked(sources: &[SessionId], interval_ms: u64) -> bool {
    let mut viewer = Viewer::with_parent();
    let mut turns = sources.iter().cycle();
    (0..PLAYOUT_DELAY.scale_by(0.85).as_millis()).step_by(10).any(|millis| {
        if millis % interval_ms == 0 {
            viewer.receive_block(*turns.next().unwrap(), 0);
        }
        viewer.poll_request(10).is_some_and(|(id, _)| id == HOLDER)
    })
}

#[test]
fn source_cannot_hold_a_segment_up_for_ever() {
    for interval_ms in (10..1_000).step_by(10) {
        assert!(is_holder_asked(&[PARENT], interval_ms), "interval_ms is {interval_ms}");
    }
}

#[test]
fn parent_and_bid_receiver_cannot_hold_a_segment_up_in_turns() {
    for interval_ms in (10..=120).step_by(10) {
        let sources = [PARENT, SessionId::from_index(2)];
        assert!(is_holder_asked(&sources, interval_ms), "interval_ms is {interval_ms}");
    }
}

proptest! {
    #[test]
    fn requests_respect_window_deadline_and_lag_whatever_is_advertised(
        advertisements in vec(any::<Advertisement>(), 0..6),
        window_bytes in prop::option::of(0..60_000_u64),
        steps in vec((0..400_u64, any::<bool>()), 1..20),
    ) {
        let mut viewer = Viewer::new(&[0]);
        (viewer.advertisements, viewer.window_bytes) = (advertisements, window_bytes);
        let segment_bytes = viewer.plans[0].need.rate.get_transfer_bytes(CHUNK_DURATION);
        let mut unanswered = Vec::new();
        for (elapsed_ms, is_declined) in steps {
            let schedule = viewer.schedule_after(elapsed_ms);
            let deadlines = create_deadlines(viewer.now - START);
            prop_assert!(viewer.scheduler.poll_timeout() > viewer.now);
            unanswered.retain(|&(id, sent_at, chunk)| !schedule.timeouts.contains(&(id, sent_at)) && chunk >= deadlines.get_first_useful_chunk());
            for (&Request { id, .. }, (chunk, _)) in schedule.requests.iter().zip(list_segments(&schedule)) {
                prop_assert!(deadlines.get_slack(chunk) > Duration::ZERO && chunk <= deadlines.get_live_chunk());
                prop_assert!(viewer.advertisements[id.get_index()].get_lag(0).unwrap() <= deadlines.get_age(chunk));
                prop_assert!(unanswered.iter().all(|&(_, _, other)| other != chunk));
                unanswered.push((id, viewer.now, chunk));
            }
            prop_assert!(unanswered.len() as u64 <= window_bytes.unwrap_or(0).div_ceil(segment_bytes));
            if let Some((id, _, chunk)) = unanswered.pop_if(|_| is_declined) {
                viewer.scheduler.record_decline(viewer.now, id, (chunk, 0), true);
            }
        }
    }
}

#[test]
fn stopped_answer_clock_delays_no_repair_while_media_flows() {
    for is_flowing in [false, true] {
        let mut viewer = Viewer::with_parent();
        let answer_lag = Duration::from_millis(140);
        viewer.receive_block(PARENT, 0);
        viewer.scheduler.set_link_state(LinkState {
            is_flowing,
            answer_lag,
            ..LinkState::default()
        });
        assert_eq!(viewer.poll_request(140).is_some(), is_flowing);
    }
}

#[test]
fn restart_repeats_only_the_requests_to_a_lost_source_before_their_timeout() {
    for is_lost in [false, true] {
        let mut viewer = Viewer::new(&[0]);
        viewer.advertisements.truncate(1);
        let request = viewer.poll_request(0).unwrap();
        viewer.scheduler.restart_downloads(|_| is_lost);
        assert_eq!(viewer.poll_request(1), is_lost.then_some(request));
    }
}

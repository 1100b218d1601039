use proptest::collection::vec;
use proptest::prelude::*;

use crate::connection::answer_clock::{AnswerClock, Question};
use crate::connection::{ConnectionTable, PeerKind};
use crate::session::SessionId;
use crate::{Duration, Instant};

const START: Instant = Instant::from_test_millis(0);

/// Creates a question to the session `index` that is overdue after 100 ms.
fn create_question(index: usize, sent_ms: u64) -> Question {
    let sent_at = Instant::from_test_millis(sent_ms);
    Question {
        id: SessionId::from_index(index as _),
        sequence: Some(sent_ms as u8),
        sent_at,
        due_at: sent_at + Duration::from_millis(100),
    }
}

#[test]
fn only_two_overdue_neighbours_are_a_stall() {
    let (mut clock, time) = (AnswerClock::new(START, true), Instant::from_test_millis(500));
    clock.record_question(create_question(0, 0));
    clock.record_question(create_question(0, 10));
    assert_eq!(clock.get_stop_time(), Instant::from_test_millis(100));
    assert!(!clock.is_stalled(time));
    clock.record_question(create_question(1, 20));
    assert!(clock.is_stalled(time));
    clock.record_report(SessionId::from_index(1), 20);
    assert_eq!(clock.get_stop_time(), Instant::NEVER);
}

#[test]
fn disabled_clock_never_stops() {
    let mut clock = AnswerClock::new(START, false);
    clock.record_question(create_question(0, 0));
    assert_eq!((clock.get_stop_time(), clock.get_probe_time()), (Instant::NEVER, Instant::NEVER));
}

#[test]
fn stopped_clock_probes_a_neighbour_without_a_question_once_per_update() {
    let (mut clock, mut connections) = (AnswerClock::new(START, true), ConnectionTable::default());
    (0..2).for_each(|index| {
        connections.insert_established(START, SessionId::from_index(index), PeerKind::Viewer)
    });
    clock.record_question(create_question(0, 50));
    let probes = [149, 150, 249, 250].map(|now_ms| {
        clock.poll_probe(Instant::from_test_millis(now_ms), &connections).map(SessionId::get_index)
    });
    assert_eq!(probes, [None, Some(1), None, Some(1)]);
}

#[test]
fn long_lag_belongs_to_the_uplink_while_the_downlink_delivers_new_packets() {
    let (mut clock, now) = (AnswerClock::new(START, true), Instant::from_test_millis(1_100));
    clock.record_question(create_question(0, 0));
    assert_eq!(clock.get_uplink_lag(now, Duration::ZERO), Duration::ZERO);
    clock.record_packet(Instant::from_test_millis(1_050));
    let lags_ms = [0, 200, 400]
        .map(|queue_ms| clock.get_uplink_lag(now, Duration::from_millis(queue_ms)).as_millis());
    assert_eq!(lags_ms, [950, 800, 0]);
}

#[test]
fn lag_stands_once_late_answers_have_kept_the_clock_stopped_for_2_s() {
    let mut clock = AnswerClock::new(START, true);
    let standing_ms = (0..5_000).step_by(100).find(|&now_ms| {
        let now = Instant::from_test_millis(now_ms);
        clock.record_question(create_question(0, now_ms));
        clock.record_answer(now - Duration::from_millis(600));
        clock.has_standing_lag(now)
    });
    assert_eq!(standing_ms, Some(2_100));
}

#[test]
fn uplink_delay_starts_with_a_report_after_1_s_and_ends_with_one_within_half_of_that() {
    let mut clock = AnswerClock::new(START, true);
    let delays_ms =
        [(0, 900), (2_000, 1_200), (4_000, 600), (6_000, 400)].map(|(sent_ms, delay_ms)| {
            clock.record_question(create_question(0, sent_ms));
            clock.record_packet(Instant::from_test_millis(sent_ms + delay_ms));
            clock.record_report(SessionId::from_index(0), sent_ms as u8);
            clock.get_uplink_delay().as_millis()
        });
    assert_eq!(delays_ms, [0, 1_200, 600, 0]);
}

#[test]
fn late_reports_of_two_neighbours_show_an_uplink_delay_despite_an_early_answer() {
    let mut clock = AnswerClock::new(START, true);
    let reports = [(0, 0), (0, 10), (1, 20)];
    for (index, sent_ms) in reports {
        clock.record_question(create_question(index, sent_ms));
    }
    clock.record_answer(Instant::from_test_millis(1_000));
    let delays_ms = reports.map(|(index, sent_ms)| {
        clock.record_packet(Instant::from_test_millis(sent_ms + 2_500));
        clock.record_report(SessionId::from_index(index as _), sent_ms as u8);
        clock.get_uplink_delay().as_millis()
    });
    assert_eq!(delays_ms, [0, 0, 2_500]);
}

proptest! {
    #[test]
    fn clock_stops_at_the_first_question_after_the_answered_one(
        indices in vec(0..4_usize, 1..200),
        answered_ms in 0..200_u64,
    ) {
        let mut clock = AnswerClock::new(START, true);
        for (sent_ms, &index) in (0..).zip(&indices) {
            clock.record_question(create_question(index, sent_ms));
        }
        clock.record_answer(Instant::from_test_millis(answered_ms));
        let expected = match answered_ms + 1 < indices.len() as u64 {
            true => create_question(0, answered_ms + 1).due_at,
            false => Instant::NEVER,
        };
        prop_assert_eq!(clock.get_stop_time(), expected);
    }
}

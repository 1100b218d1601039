//! The order, timing and layer counts of playout.

use proptest::prelude::*;
use tollbridge_proto::stream::{ChunkHeader, Layout, Playout, SegmentStore};
use tollbridge_proto::{Duration, Event, Instant, SkipReason};

use crate::fixture::*;

const PLAYOUT_DELAY: Duration = Duration::from_secs(3);

struct Viewer {
    store: SegmentStore<ScaledSuite>,
    playout: Playout,
}

impl Viewer {
    fn new() -> Self {
        Self::join_at(Duration::ZERO)
    }

    fn join_at(stream_time: Duration) -> Self {
        let mut viewer = Self { store: create_store(), playout: Playout::new(PLAYOUT_DELAY) };
        assert!(viewer.poll_events(stream_time).is_empty());
        viewer
    }

    fn receive_stripes(&mut self, header: &ChunkHeader, stripe_mask: u32) {
        for segment in generate_chunk::<ScaledSuite>(header) {
            if stripe_mask >> segment.get_stripe() & 1 == 1 {
                self.store.insert_segment(NOW, segment);
            }
        }
    }

    /// Receives, from chunk 0, the number of layers that each digit gives.
    fn receive_layers(&mut self, layer_counts: &str) {
        for (chunk, digit) in (0..).zip(layer_counts.bytes()) {
            let stripe_count = Layout::default().get_cumulative_stripe_count((digit - b'0').into());
            self.receive_stripes(&create_header(chunk), (1 << stripe_count) - 1);
        }
    }

    fn poll_events(&mut self, stream_time: Duration) -> Vec<Event> {
        let now = NOW + stream_time;
        std::iter::from_fn(|| {
            self.playout.poll_event(&self.store, now, stream_time, SkipReason::Late)
        })
        .collect()
    }

    /// Follows the timeouts for `poll_count` polls, and returns one character per event.
    fn play_on_time(&mut self, poll_count: usize) -> String {
        let mut record = String::new();
        for _ in 0..poll_count {
            let Some(due_time) = self.playout.poll_timeout(&self.store) else { break };
            record.extend(self.poll_events(due_time).iter().map(format_event));
        }
        record
    }
}

fn format_event(event: &Event) -> char {
    match event {
        Event::Played(played) => char::from(b'0' + played.layer_count as u8),
        Event::Skipped { reason: SkipReason::Suspended, .. } => 's',
        Event::Skipped { .. } => '0',
        Event::Ended => 'E',
    }
}

#[test]
fn playout_starts_at_a_keyframe_and_steps_up_only_at_keyframes() {
    let mut viewer = Viewer::new();
    viewer.receive_layers("05555255555535550555");
    assert_eq!(viewer.play_on_time(15), "222225533350111");
}

#[test]
fn playout_does_not_start_at_an_abandoned_keyframe() {
    let mut viewer = Viewer::new();
    viewer.playout.set_min_start_chunk(5);
    viewer.receive_layers("11000222");
    assert_eq!(viewer.play_on_time(3), "222");
}

#[test]
fn numbers_continue_on_an_earlier_or_a_later_clock() {
    for next_chunk in [3, 53] {
        let mut viewer = Viewer::new();
        (20..22).for_each(|chunk| viewer.receive_stripes(&create_header(chunk), 1));
        assert_eq!(viewer.play_on_time(2), "11");
        viewer.store = create_store();
        viewer.playout.switch_clock(next_chunk);
        let chunks = next_chunk..next_chunk + 3;
        chunks.clone().for_each(|chunk| viewer.receive_stripes(&create_header(chunk), 1));
        let events: Vec<_> = chunks
            .flat_map(|chunk| viewer.poll_events(viewer.playout.get_due_time(chunk)))
            .collect();
        let [
            Event::Skipped { chunk: 22, .. },
            Event::Skipped { chunk: 23, .. },
            Event::Played(played),
        ] = &events[..]
        else {
            panic!("expected two skips and a keyframe, got {events:?}")
        };
        assert_eq!((played.chunk, played.get_signed_chunk()), (24, next_chunk + 2));
        assert_ne!(played.get_reported_epoch(), played.get_epoch().number);
    }
}

#[test]
fn next_broadcast_does_not_undo_an_end() {
    for is_signed in [true, false] {
        let mut viewer = Viewer::new();
        viewer.receive_layers("11");
        viewer.receive_stripes(&ChunkHeader { is_last: is_signed, ..create_header(2) }, 1);
        if !is_signed {
            viewer.playout.set_last_chunk(2);
        }
        (3..9).for_each(|chunk| viewer.receive_stripes(&create_header(chunk), 1));
        assert_eq!(viewer.play_on_time(9), "111E");
    }
}

#[test]
fn epoch_of_the_announced_last_chunk_continues_until_another_epoch() {
    let mut viewer = Viewer::new();
    viewer.receive_layers("11101");
    assert_eq!(viewer.play_on_time(1), "1");
    viewer.playout.set_last_chunk(2);
    for chunk in 5..8 {
        let mut header = create_header(chunk);
        header.epoch.number += u64::from(chunk == 5);
        viewer.receive_stripes(&header, 1);
    }
    assert_eq!(viewer.play_on_time(9), "1101E");
}

#[test]
fn epoch_continues_for_at_most_10_s_after_the_announced_last_chunk() {
    let mut viewer = Viewer::new();
    viewer.receive_layers("111");
    let mut record = viewer.play_on_time(1);
    viewer.playout.set_last_chunk(2);
    for chunk in 3..70 {
        viewer.receive_stripes(&create_header(chunk), 1);
        record += &viewer.play_on_time(1);
    }
    assert_eq!(record, "1".repeat(53) + "E");
}

#[test]
fn epoch_that_starts_after_the_end_or_its_announcement_does_not_continue() {
    for (poll_count, last_chunk) in [(6, 2), (1, 5)] {
        let mut viewer = Viewer::new();
        viewer.receive_layers("111");
        for chunk in 5..9 {
            let mut header = create_header(chunk);
            header.epoch.number += 1;
            viewer.receive_stripes(&header, 1);
        }
        let mut record = viewer.play_on_time(poll_count);
        viewer.playout.set_last_chunk(last_chunk);
        record += &viewer.play_on_time(9);
        assert_eq!(record, "111001E", "last_chunk {last_chunk}");
    }
}

#[test]
fn last_chunk_of_the_next_broadcast_does_not_replace_the_announced_one() {
    let mut viewer = Viewer::new();
    viewer.receive_layers("111");
    viewer.playout.set_last_chunk(2);
    for chunk in 5..8 {
        let mut header = ChunkHeader { is_last: chunk == 7, ..create_header(chunk) };
        header.epoch.number += 1;
        viewer.receive_stripes(&header, 1);
    }
    assert_eq!(viewer.play_on_time(9), "111E");
}

#[test]
fn layer_is_joined_at_its_own_switch_point_only_above_an_unbroken_layer() {
    let mut viewer = Viewer::new();
    viewer.receive_layers("1");
    for (chunk, switch_mask) in [(1, 0b1_1100), (2, 0b0_1010), (3, 0b0_1100), (5, 0b1_1110)] {
        viewer.receive_stripes(&ChunkHeader { switch_mask, ..create_header(chunk) }, u32::MAX);
    }
    assert_eq!(viewer.play_on_time(6), "112401");
}

#[test]
fn raised_layer_limit_takes_effect_at_the_next_keyframe() {
    let mut viewer = Viewer::new();
    viewer.receive_layers("555555");
    assert_eq!(viewer.play_on_time(1), "5");
    viewer.playout.set_max_layer_count(2);
    assert_eq!(viewer.play_on_time(1), "2");
    viewer.playout.set_max_layer_count(4);
    assert_eq!(viewer.play_on_time(4), "2224");
}

#[test]
fn released_layer_plays_from_the_buffer_but_is_not_added_again() {
    let mut viewer = Viewer::new();
    viewer.receive_layers("55525555555");
    assert_eq!(viewer.play_on_time(1), "5");
    viewer.playout.set_sustained_layer_count(3);
    assert_eq!(viewer.play_on_time(9), "552233333");
    viewer.playout.set_sustained_layer_count(5);
    assert_eq!(viewer.play_on_time(1), "5");
}

#[test]
fn base_arrival_is_reported_on_both_clocks() {
    let mut viewer = Viewer::new();
    viewer.receive_layers("1");
    let now = Instant::from_micros(3_500_000);
    let event = viewer.playout.poll_event(&viewer.store, now, PLAYOUT_DELAY, SkipReason::Late);
    let Some(Event::Played(played)) = event else {
        panic!("expected a played chunk, got {event:?}")
    };
    assert_eq!(
        (played.base_received_at, played.base_received_stream_time),
        (NOW, Duration::from_millis(500))
    );
}

#[test]
fn five_minute_pause_is_reported_as_suspended_skips() {
    let mut viewer = Viewer::new();
    viewer.receive_layers("55555");
    assert_eq!(viewer.play_on_time(1), "5");
    let events = viewer.poll_events(PLAYOUT_DELAY + Duration::from_secs(300));
    assert_eq!(events.iter().map(format_event).collect::<String>(), "s".repeat(1_498) + "00");
}

#[test]
fn end_is_reported_once_whenever_the_last_header_is_known() {
    let last_header = ChunkHeader { is_last: true, ..create_header(2) };
    for (layer_counts, stripe_mask, expected) in
        [("11", 0b01, "111E"), ("11", 0b10, "110E"), ("00", 0b01, "E")]
    {
        let mut viewer = Viewer::new();
        viewer.receive_layers(layer_counts);
        viewer.receive_stripes(&last_header, stripe_mask);
        assert_eq!(viewer.play_on_time(10), expected);
    }

    let mut viewer = Viewer::new();
    viewer.receive_layers("11");
    assert_eq!(viewer.play_on_time(4), "1100");
    viewer.receive_stripes(&last_header, 1);
    assert_eq!(viewer.play_on_time(10), "E");
}

#[test]
fn broadcast_that_ended_before_the_join_neither_plays_nor_ends() {
    let mut viewer = Viewer::join_at(Duration::from_millis(500));
    viewer.playout.ignore_broadcast(2);
    viewer.receive_layers("11");
    assert!(viewer.poll_events(PLAYOUT_DELAY).is_empty());
    assert_eq!(viewer.playout.poll_timeout(&viewer.store), None);
    assert!(viewer.poll_events(PLAYOUT_DELAY * 3).is_empty());
    viewer.receive_stripes(&create_header(50), 1);
    assert_eq!(viewer.play_on_time(2), "10");
}

proptest! {
    #[test]
    fn promises_hold_under_loss_and_clock_corrections(
        chunks in prop::collection::vec((prop_oneof![Just(0xffff), 0..0x1_0000_u32], 0..32_u8), 1..40),
        clock_steps in prop::collection::vec(prop_oneof![8 => 0..300_i64, 1 => -2_000..2_000_i64], 80),
    ) {
        let mut viewer = Viewer::new();
        for (chunk, &(stripe_mask, switch_mask)) in (0..).zip(&chunks) {
            viewer.receive_stripes(&ChunkHeader { switch_mask, ..create_header(chunk) }, stripe_mask);
        }
        let mut millis = 2_500_u64;
        // The number and the layer count of the last reported chunk.
        let mut previous: Option<(u32, usize)> = None;
        for step in clock_steps {
            millis = millis.saturating_add_signed(step);
            let stream_time = Duration::from_millis(millis);
            for event in viewer.poll_events(stream_time) {
                let (chunk, segments, layer_count) = match &event {
                    Event::Played(played) => (played.chunk, played.segments.as_slice(), played.layer_count),
                    Event::Skipped { chunk, .. } => (*chunk, [].as_slice(), 0),
                    Event::Ended => panic!("no chunk is marked as the last"),
                };
                let (stripe_mask, switch_mask) = chunks.get(chunk as usize).copied().unwrap_or_default();
                let due_time = viewer.playout.get_due_time(chunk);
                prop_assert!(due_time <= stream_time);
                let is_on_time = stream_time - due_time <= Duration::from_millis(250);
                prop_assert_eq!(layer_count > 0, is_on_time && stripe_mask & 1 == 1);
                match previous {
                    Some((previous_chunk, _)) => prop_assert_eq!(chunk, previous_chunk + 1),
                    None => prop_assert!(layer_count > 0 && switch_mask & 1 == 1),
                }
                let previous_count = previous.map_or(0, |(_, count)| count);
                prop_assert!((previous_count.max(1)..layer_count).all(|layer| switch_mask >> layer & 1 == 1));
                let positions = segments.iter().map(|segment| (segment.get_chunk(), segment.get_stripe()));
                let stripes = 0..Layout::default().get_cumulative_stripe_count(layer_count);
                prop_assert!(positions.eq(stripes.map(|stripe| (chunk, stripe))));
                previous = Some((chunk, layer_count));
            }
            prop_assert!(viewer.playout.poll_timeout(&viewer.store).is_none_or(|timeout| timeout > stream_time));
        }
    }
}

#[test]
fn playout_without_a_first_picture_skips_until_a_keyframe_can_start_it() {
    let mut viewer = Viewer::new();
    viewer.playout.set_start_chunk_count(4);
    viewer.playout.start_skipping(&viewer.store, PLAYOUT_DELAY);
    viewer.receive_layers("00110110001111");
    assert_eq!(viewer.play_on_time(9), "000000000");
    assert!(!viewer.playout.has_played());
    assert_eq!(viewer.play_on_time(4), "1111");
}

#[test]
fn playout_that_only_waits_for_a_keyframe_skips_nothing() {
    let mut viewer = Viewer::new();
    viewer.receive_layers("01111");
    viewer.playout.start_skipping(&viewer.store, viewer.playout.get_due_time(1));
    assert_eq!(viewer.play_on_time(4), "");
}

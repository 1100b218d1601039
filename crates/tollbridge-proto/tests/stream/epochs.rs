//! A store and a playout that receive one chunk number from several epochs.

use std::sync::Arc;

use proptest::prelude::*;
use tollbridge_proto::stream::{
    ChunkHeader, Epoch, InsertOutcome, Layout, Playout, Segment, SyntheticSource, Timeline,
};
use tollbridge_proto::{Duration, Event, SkipReason};

use crate::fixture::*;

/// Returns the segments of `chunk` in the epoch `number`, whose payloads no other epoch has.
fn generate_epoch_chunk(chunk: u32, number: u64, timeline: u32) -> Vec<Arc<Segment>> {
    let source = SyntheticSource::<ScaledSuite>::new(number, Duration::from_secs(1), 1.0);
    let epoch = Epoch { number, timeline: Timeline(timeline) };
    let header = ChunkHeader { epoch, ..source.build_header(chunk, Layout::default()) };
    source.generate_segments(&SIGNING_KEY, &header).expect("the chunk is valid")
}

#[test]
fn replay_from_another_timeline_is_refused_without_blame() {
    let mut store = create_store::<ScaledSuite>();
    store.set_timeline(Some(Timeline(2)));
    let (replayed, current) = (generate_epoch_chunk(5, 900, 1), generate_epoch_chunk(5, 7, 2));
    assert_eq!(insert_blocks(&mut store, 0, &replayed[0], u64::MAX), InsertOutcome::OutOfWindow);
    assert_eq!(store.get_newest_header(), None);
    let outcome = insert_blocks(&mut store, 1, &current[0], u64::MAX);
    assert_eq!(outcome, InsertOutcome::Complete(current[0].clone()));
}

#[test]
fn blocks_of_two_epochs_blame_nobody() {
    let mut store = create_store::<ScaledSuite>();
    let [first, second] = [1, 2].map(|number| generate_epoch_chunk(5, number, 0).swap_remove(0));
    insert_blocks(&mut store, 0, &first, 0b1);
    let outcome = insert_blocks(&mut store, 1, &second, !0b1);
    assert_eq!(outcome, InsertOutcome::Corrupt { sole_source: None });
    assert_eq!(insert_blocks(&mut store, 0, &first, !0b1), InsertOutcome::Complete(first));
}

#[test]
fn epoch_changes_only_at_a_keyframe() {
    let mut store = create_store::<ScaledSuite>();
    let mut playout = Playout::new(Duration::from_secs(3));
    for (chunk, number) in (0..).zip([1, 1, 2, 1, 2, 2, 2, 1]) {
        store.insert_segment(NOW, generate_epoch_chunk(chunk, number, 0).swap_remove(0));
    }
    let outcomes = (0..8).map(|chunk| {
        match playout.poll_event(&store, NOW, playout.get_due_time(chunk), SkipReason::Late) {
            Some(Event::Played(played)) => played.get_epoch().number,
            Some(Event::Skipped { reason: SkipReason::EpochChange, .. }) => 0,
            event => panic!("unexpected {event:?}"),
        }
    });
    assert_eq!(outcomes.collect::<Vec<_>>(), [1, 1, 0, 1, 0, 2, 2, 0]);
}

proptest! {
    #[test]
    fn any_mix_of_epochs_is_relayed_unchanged_and_plays_only_the_base_epoch(
        arrivals in Just((0..32_usize).collect::<Vec<_>>()).prop_shuffle(),
    ) {
        let chunks = [1, 2].map(|number| generate_epoch_chunk(0, number, 0));
        let mut store = create_store::<ScaledSuite>();
        let mut stored = [None; 16];
        for (source, stripe) in arrivals.into_iter().map(|arrival| (arrival / 16, arrival % 16)) {
            let segment = &chunks[source][stripe];
            let expected = match stored[stripe] {
                Some(_) => InsertOutcome::Duplicate,
                None => InsertOutcome::Complete(segment.clone()),
            };
            prop_assert_eq!(insert_blocks(&mut store, source as u32, segment, u64::MAX), expected);
            let first_source = *stored[stripe].get_or_insert(source);
            prop_assert_eq!(store.get_segment(0, stripe), Some(&chunks[first_source][stripe]));
        }
        let event = Playout::new(Duration::ZERO).poll_event(&store, NOW, Duration::ZERO, SkipReason::Late);
        let Some(Event::Played(played)) = event else { panic!("unexpected {event:?}") };
        let base_mask = (0..16).filter(|&s| stored[s] == stored[0]).fold(0, |mask, s| mask | 1 << s);
        prop_assert_eq!(played.layer_count, Layout::default().count_complete_layers(base_mask));
        prop_assert!(chunks.iter().any(|segments| segments.starts_with(&played.segments)));
        prop_assert_eq!(store.get_newest_header().map(|header| header.epoch), Some(played.get_epoch()));
    }
}

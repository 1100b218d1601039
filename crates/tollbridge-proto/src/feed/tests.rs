//! Elections and selectors that exchange statuses without delay, in steps of one chunk.

use std::collections::BTreeSet;

use proptest::prelude::*;

use super::*;
use crate::session::{Contact, PublicKey, SessionId};
use crate::stream::{ChunkHeader, Epoch, Layout, Timeline, get_chunk_at, get_chunk_time};
use crate::{CHUNK_DURATION, Duration, Instant, Phase, StreamClock};

const NODE_COUNT: usize = 3;
/// 3 s.
const TAKEOVER_STEP_COUNT: usize = 15;

struct Publisher {
    election: SigningElection,
    clock: StreamClock,
    has_feed: bool,
    is_paused: bool,
    is_ending: bool,
}

#[derive(Default)]
struct Origin {
    selector: PublisherSelector,
    clock: StreamClock,
}

#[derive(Default)]
struct Model {
    now: Instant,
    publishers: [Option<Publisher>; NODE_COUNT],
    origins: [Origin; NODE_COUNT],
    /// Indexed by publisher, then by origin.
    is_cut: [[bool; NODE_COUNT]; NODE_COUNT],
    start_count: u32,
    identities: BTreeSet<(Epoch, u32)>,
}

fn get_id(index: usize) -> SessionId {
    SessionId::from_index(index as u16)
}

fn create_header(chunk: u32, epoch: Epoch) -> ChunkHeader {
    let (publication_time, layout) = (get_chunk_time(chunk), Layout::default());
    ChunkHeader { chunk, epoch, publication_time, layout, switch_mask: 1, is_last: false }
}

impl Model {
    /// Returns a model in which publisher 0 signs and publisher 1 stands by.
    fn with_standby() -> Self {
        let mut model = Self::default();
        model.start_publisher(0, 100);
        assert_eq!(model.run_steps(1), [0]);
        model.start_publisher(1, 9_000);
        model.assert_only_signer(0);
        assert_eq!([0, 1].map(|index| model.get_phase(index)), [Phase::Live, Phase::Standby]);
        model
    }

    fn start_publisher(&mut self, index: usize, stream_time_s: u64) {
        self.start_count += 1;
        self.origins.iter_mut().for_each(|origin| origin.selector.remove_session(get_id(index)));
        let address = ([198, 51, 100, 1], 7000).into();
        let contacts =
            [0, 1, 2, 2].map(|key| Contact { key: PublicKey([key; 32]), locator: address });
        let (timeline, stream_time) =
            (Timeline(self.start_count), Duration::from_secs(stream_time_s));
        self.publishers[index] = Some(Publisher {
            election: SigningElection::new(self.now, &contacts, self.start_count.into()),
            clock: StreamClock::start_timeline(self.now, timeline, stream_time),
            has_feed: true,
            is_paused: false,
            is_ending: false,
        });
    }

    fn restart_origin(&mut self, index: usize) {
        self.origins[index] = Origin::default();
        for publisher in self.publishers.iter_mut().flatten() {
            publisher.election.remove_session(get_id(index));
        }
    }

    fn get_publisher(&mut self, index: usize) -> &mut Publisher {
        self.publishers[index].as_mut().unwrap()
    }

    fn get_phase(&self, index: usize) -> Phase {
        self.publishers[index].as_ref().unwrap().election.get_phase(self.now)
    }

    /// Returns the publishers that signed in the last step.
    fn run_steps(&mut self, step_count: usize) -> Vec<usize> {
        (0..step_count).fold(Vec::new(), |_, _| {
            self.now += CHUNK_DURATION;
            (0..NODE_COUNT).filter(|&index| self.run_publisher(index).is_some()).collect()
        })
    }

    /// Asserts that for 10 s, only publisher `index` signs.
    #[track_caller]
    fn assert_only_signer(&mut self, index: usize) {
        (0..50).for_each(|_| assert_eq!(self.run_steps(1), [index]));
    }

    /// A publisher that wakes tries to sign before it has heard from any origin.
    fn run_publisher(&mut self, index: usize) -> Option<()> {
        self.publishers[index].as_ref().filter(|publisher| !publisher.is_paused)?;
        let header = self.sign_chunk(index).or_else(|| {
            self.exchange_statuses(index);
            self.sign_chunk(index)
        });
        self.exchange_statuses(index);
        let header = header?;
        assert!(self.identities.insert((header.epoch, header.chunk)), "signed twice: {header:?}");
        for (origin, is_cut) in self.origins.iter_mut().zip(self.is_cut[index]) {
            if !is_cut && origin.selector.is_accepted(self.now, get_id(index), header.chunk) {
                origin.selector.record_chunk(self.now, header.chunk, &mut origin.clock);
                if header.is_last {
                    origin.selector.record_last_chunk(self.now, header.chunk);
                }
            }
        }
        Some(())
    }

    fn sign_chunk(&mut self, index: usize) -> Option<ChunkHeader> {
        let now = self.now;
        let publisher = self.publishers[index].as_mut().filter(|publisher| publisher.has_feed)?;
        publisher
            .election
            .record_source(now, SourceState { has_chunk: true, ..SourceState::default() });
        let state = publisher.election.get_signing_state(now, &publisher.clock);
        let (SigningPermission::Start(epoch) | SigningPermission::Continue(epoch)) =
            state.permission
        else {
            return None;
        };
        let header = create_header(get_chunk_at(state.stream_time), epoch);
        let header = ChunkHeader { is_last: publisher.is_ending, ..header };
        publisher.election.admit_chunk(now, &header, &publisher.clock).then(|| {
            publisher.clock.record_chunk(now);
            header
        })
    }

    fn exchange_statuses(&mut self, index: usize) {
        let Some(Publisher { election, clock, .. }) = &mut self.publishers[index] else { return };
        for (origin_index, origin) in self.origins.iter_mut().enumerate() {
            let (now, id) = (self.now, get_id(origin_index));
            while let Some(status) = election.poll_status(now, id, clock)
                && !self.is_cut[index][origin_index]
            {
                let answer =
                    origin.selector.handle_status(now, get_id(index), &status, &mut origin.clock);
                election.handle_answer(now, id, &answer, clock);
            }
        }
    }

    fn get_clock_offset_s(&self, origin: usize) -> u64 {
        let stream_time = self.origins[origin].clock.get_time(self.now).unwrap();
        (stream_time - (self.now - Instant::ZERO)).as_millis() / 1_000
    }
}

#[test]
fn standby_takes_over_on_the_origins_clock_and_keeps_the_stream() {
    let faults: [fn(&mut Model, bool); 3] = [
        |model, is_faulty| model.get_publisher(0).is_paused = is_faulty,
        |model, is_faulty| model.get_publisher(0).has_feed = !is_faulty,
        |model, is_faulty| model.is_cut[0] = [is_faulty; NODE_COUNT],
    ];
    // The shortest faults end while the first publisher's answers are still valid.
    for (set_fault, step_count) in faults.into_iter().flat_map(|f| [5, 6, 8, 100].map(|n| (f, n))) {
        let mut model = Model::with_standby();
        set_fault(&mut model, true);
        assert!(model.run_steps(step_count).contains(&1));
        set_fault(&mut model, false);
        model.run_steps(1);
        model.assert_only_signer(1);
        assert_eq!([0, 1].map(|index| model.get_phase(index)), [Phase::Standby, Phase::Live]);
        assert_eq!(model.get_clock_offset_s(0), 100);
    }
}

#[test]
fn publisher_keeps_the_stream_with_one_origin_unless_a_standby_reaches_most() {
    let mut model = Model::with_standby();
    model.is_cut[0] = [true, false, false];
    model.assert_only_signer(0);
    model.is_cut = [[true, true, false]; NODE_COUNT];
    model.assert_only_signer(0);
    assert_eq!(model.get_phase(0), Phase::Live);
    model.is_cut[1] = [false; NODE_COUNT];
    model.run_steps(TAKEOVER_STEP_COUNT);
    model.assert_only_signer(1);
}

#[test]
fn restart_of_every_origin_changes_neither_the_publisher_nor_the_clock() {
    let mut model = Model::with_standby();
    model.is_cut = [[true; NODE_COUNT]; NODE_COUNT];
    model.assert_only_signer(0);
    assert_eq!([0, 1].map(|index| model.get_phase(index)), [Phase::Unreachable; 2]);
    (0..NODE_COUNT).for_each(|index| model.restart_origin(index));
    // The standby reconnects 800 ms earlier.
    model.is_cut[1] = [false; NODE_COUNT];
    assert_eq!(model.run_steps(4), [0]);
    model.is_cut[0] = [false; NODE_COUNT];
    model.assert_only_signer(0);
    assert_eq!(model.get_clock_offset_s(2), 100);
}

#[test]
fn end_stops_a_standby_and_not_a_later_publisher() {
    let mut model = Model::with_standby();
    model.get_publisher(0).is_ending = true;
    assert_eq!(model.run_steps(1), [0]);
    assert!(model.run_steps(TAKEOVER_STEP_COUNT).is_empty());
    assert_eq!(model.get_phase(1), Phase::Ended);
    model.start_publisher(2, 0);
    model.assert_only_signer(2);
}

#[test]
fn chunk_number_is_admitted_once_in_an_epoch_and_in_the_next() {
    let mut model = Model::default();
    model.start_publisher(0, 100);
    model.run_steps(5);
    let (signed_epoch, signed_chunk) = *model.identities.last().unwrap();
    // After five steps without a feed, the epoch has lapsed.
    for (step_count, is_same_epoch) in [(0, true), (5, false)] {
        model.get_publisher(0).has_feed = false;
        model.run_steps(step_count);
        let (now, publisher) = (model.now, model.get_publisher(0));
        let (SigningPermission::Start(epoch) | SigningPermission::Continue(epoch)) =
            publisher.election.get_signing_state(now, &publisher.clock).permission
        else {
            panic!("the only publisher may sign")
        };
        assert_eq!(epoch == signed_epoch, is_same_epoch);
        let newest_chunk = signed_chunk + u32::from(!is_same_epoch);
        let admissions =
            [newest_chunk - 1, newest_chunk, newest_chunk + 1, newest_chunk + 1].map(|chunk| {
                publisher.election.admit_chunk(now, &create_header(chunk, epoch), &publisher.clock)
            });
        assert_eq!(admissions, [false, false, true, false]);
    }
}

#[test]
fn standby_without_a_feed_reports_a_stall_once_a_broadcast_has_begun() {
    let mut model = Model::default();
    for (has_broadcast, expected) in [(false, Phase::Waiting), (true, Phase::Stalled)] {
        if has_broadcast {
            model.start_publisher(0, 100);
            model.run_steps(5);
            model.get_publisher(0).has_feed = false;
            model.run_steps(10);
        }
        model.start_publisher(1, 0);
        model.get_publisher(1).has_feed = false;
        model.run_steps(2);
        assert_eq!(model.get_phase(1), expected);
    }
}

#[test]
fn publisher_without_an_origin_never_signs() {
    let mut model = Model { is_cut: [[true; NODE_COUNT]; NODE_COUNT], ..Model::default() };
    model.start_publisher(0, 0);
    model.run_steps(50);
    assert_eq!((model.get_phase(0), model.identities.len()), (Phase::Unreachable, 0));
}

proptest! {
    #[test]
    fn after_any_faults_one_publisher_feeds_every_origin_within_three_seconds(
        faults in prop::collection::vec((0..6_u8, 0..NODE_COUNT, 0..100_000_u64, 0..12_usize), 0..40),
    ) {
        let mut model = Model::default();
        (0..NODE_COUNT).for_each(|index| model.start_publisher(index, 50 * index as u64));
        for (kind, index, value, step_count) in faults {
            match kind {
                0 => model.start_publisher(index, value),
                1 => model.restart_origin(index),
                2 => model.get_publisher(index).is_paused ^= true,
                3 => model.get_publisher(index).has_feed ^= true,
                _ => model.is_cut[index] = std::array::from_fn(|origin| value >> origin & 1 == 1),
            }
            model.run_steps(step_count);
        }
        model.is_cut = Default::default();
        for publisher in model.publishers.iter_mut().flatten() {
            (publisher.is_paused, publisher.has_feed) = (false, true);
        }
        let signers = model.run_steps(TAKEOVER_STEP_COUNT);
        prop_assert_eq!(signers.len(), 1);
        model.assert_only_signer(signers[0]);
        let (now, publisher) = (model.now, model.publishers[signers[0]].as_ref().unwrap());
        for origin in &model.origins {
            prop_assert_eq!(origin.selector.get_publisher(), Some(get_id(signers[0])));
            prop_assert_eq!(origin.clock.get_report(now), publisher.clock.get_report(now));
        }
    }
}

#[test]
fn restored_end_stops_only_the_publishers_that_started_before_it() {
    let mut model = Model::with_standby();
    model.publishers[0] = None;
    let end = EndReport { number: 7, age: Some(Duration::from_secs(1)), ..EndReport::default() };
    for index in 0..NODE_COUNT {
        model.restart_origin(index);
        let selector = &mut model.origins[index].selector;
        selector.get_end_ledger_mut().restore_ends(model.now, &[end]);
        assert!(!selector.has_ended(model.now + EPOCH_TIMEOUT), "another broadcast may be running");
    }
    model.start_publisher(2, 100);
    assert_eq!(model.run_steps(TAKEOVER_STEP_COUNT), [2]);
    assert_eq!(model.get_phase(1), Phase::Ended);
    model.assert_only_signer(2);
}

//! Drives the whole receiver through its interface, without a connection.

use proptest::collection::vec;
use proptest::prelude::*;

use crate::allocation::Supplier;
use crate::allocation::tests::subscriptions::Subtree;
use crate::allocation::value::JOIN_VALUE;
use crate::delivery::tests::get_segment;
use crate::delivery::tests::stream_state::create_stream;
use crate::delivery::{StreamState, UploadScheduler};
use crate::link::LinkEstimate;
use crate::receive::{Arrival, Command, Commands, Receiver, RoundInput, SegmentAge};
use crate::session::{PublicKey, SessionId};
use crate::stream::InsertOutcome;
use crate::wire::{Advertisement, Bid, Block, ChunkMask, PeerTag, TreePath};
use crate::{Bitrate, Counters, Duration, Instant, LAYER_COUNT, Mechanisms, StandardSuite};

const SUPPLIER: SessionId = SessionId::from_index(0);
const STRANGER: SessionId = SessionId::from_index(9);

/// A viewer that has just started the base layer at chunk 0.
struct Viewer {
    receiver: Receiver,
    stream: StreamState<StandardSuite>,
    link: LinkEstimate,
    advertisements: Vec<Advertisement>,
    removed_ids: Vec<SessionId>,
    has_viewer_session: bool,
    setup_time: Duration,
    now: Instant,
    random: fastrand::Rng,
    commands: Commands,
}

impl Viewer {
    fn new(supplier_count: usize) -> Self {
        let (tag, mut random) = (PeerTag::from(&PublicKey([1; 32])), fastrand::Rng::with_seed(1));
        let mut receiver = Receiver::new(tag, Mechanisms::default(), LAYER_COUNT, &mut random);
        receiver.start_base_layer(0);
        Self {
            receiver,
            stream: create_stream(),
            link: LinkEstimate::for_idle_link(20_000),
            advertisements: vec![Advertisement::for_idle_uplink(0); supplier_count],
            removed_ids: Vec::new(),
            has_viewer_session: true,
            setup_time: Duration::ZERO,
            now: Instant::from_test_millis(0),
            random,
            commands: Commands::new(),
        }
    }

    /// Makes the calls of a tick after `elapsed_ms`, and returns the commands since the last one.
    fn run_tick(&mut self, elapsed_ms: u64) -> Commands {
        self.now += Duration::from_millis(elapsed_ms);
        let Self { receiver, stream, link, now, commands, .. } = self;
        stream.advance_window(*now, &mut UploadScheduler::default());
        receiver.detect_collapse(*now, stream, &link.downlink, commands);
        receiver.update_window(*now, link, Duration::from_millis(50));
        let mut suppliers = Supplier::from_advertisements(&self.advertisements);
        suppliers.retain(|supplier| !self.removed_ids.contains(&supplier.id));
        let input = RoundInput {
            now: *now,
            stream,
            link: *link,
            suppliers,
            relay: &Subtree(1),
            spare: Bitrate::ZERO,
            is_behind_symmetric_nat: false,
            has_viewer_session: self.has_viewer_session,
            setup_time: self.setup_time,
        };
        receiver.run_periodic_round(input, true, &mut self.random, commands);
        std::mem::take(commands)
    }

    fn receive_grant(&mut self, id: SessionId, stripe: usize) {
        let (sender, grant) =
            ((id, self.advertisements.first()), (stripe, ChunkMask::ALL, &TreePath::default()));
        self.receiver.handle_grant(self.now, sender, grant, Duration::ZERO, &mut self.commands);
    }

    /// Receives all blocks of a segment, and returns its age if they complete it.
    fn receive_segment(&mut self, sender: SessionId, chunk: u32, stripe: u8) -> Option<SegmentAge> {
        let Self { receiver, stream, link, now, commands, .. } = self;
        let (idle_time, zero) = (Duration::from_secs(1), Duration::ZERO);
        let arrival = Arrival {
            now: *now,
            sender,
            has_window: false,
            queue_delay: zero,
            idle_time,
            min_round_trip: zero,
        };
        for stored in get_segment(chunk, stripe.into()).iterate_blocks() {
            let (index, block_count) = (stored.index as u8, stored.block_count as u8);
            let path = TreePath::default();
            let block = Block { stripe, chunk, index, block_count, path, body: stored.bytes };
            let admitted =
                receiver.admit_block(arrival, &block, stream, &link.downlink, commands)?;
            let outcome = stream.insert_block(*now, sender, &block, &mut Counters::default());
            if matches!(outcome, InsertOutcome::Pending | InsertOutcome::Complete(_)) {
                receiver.record_block(&admitted, &block, commands);
            }
            if let InsertOutcome::Complete(segment) = outcome {
                return Some(receiver.record_segment(&admitted, &segment, stream));
            }
        }
        None
    }
}

/// Returns the last bids in `commands` for `receiver`.
fn find_bids(commands: &[Command], receiver: SessionId) -> Option<&[Bid]> {
    commands.iter().rev().find_map(|command| match command {
        Command::SendBids { id, bids, .. } if *id == receiver => Some(&bids[..]),
        _ => None,
    })
}

/// Returns a viewer whose base layer [`SUPPLIER`] has granted and sent 50 ms after the bid.
fn create_joined_viewer() -> Viewer {
    let mut viewer = Viewer::new(1);
    viewer.run_tick(10);
    viewer.now += Duration::from_millis(50);
    viewer.receive_grant(SUPPLIER, 0);
    viewer.receive_segment(SUPPLIER, 0, 0).unwrap();
    viewer
}

#[test]
fn newcomer_requests_its_backlog_and_gives_credit_after_its_first_segment() {
    let commands = Viewer::new(1).run_tick(10);
    assert!(commands.contains(&Command::RecordBid { id: SUPPLIER }));
    assert!(commands.iter().any(|c| matches!(c, Command::SendRequest(r) if r.chunk == 0)));
    let bid = find_bids(&commands, SUPPLIER).unwrap()[0];
    assert_eq!((bid.demand.stripe, bid.max_price.is_some(), bid.first_chunk), (0, true, None));
    let bid = find_bids(&create_joined_viewer().run_tick(10), SUPPLIER).unwrap()[0];
    assert_eq!((bid.demand.stripe, bid.max_price, bid.first_chunk.is_some()), (0, None, true));
}

#[test]
fn base_bids_and_requests_have_the_join_value_only_at_first() {
    let mut viewer = Viewer::new(1);
    for (elapsed_ms, is_joining) in [(10, true), (1_600, false)] {
        viewer.run_tick(elapsed_ms);
        let commands = (0..12).flat_map(|_| viewer.run_tick(100));
        let values: Vec<_> = commands
            .filter_map(|command| match command {
                Command::SendRequest(request) => Some(request.demand.value),
                Command::SendBids { bids, .. } => bids.first()?.max_price,
                _ => None,
            })
            .collect();
        assert!(!values.is_empty());
        assert!(values.iter().all(|&value| (value == JOIN_VALUE) == is_joining), "{values:?}");
    }
}

#[test]
fn setup_time_of_the_transport_lengthens_the_join() {
    for (setup_ms, is_joining) in [(0, false), (700, true)] {
        let mut viewer = Viewer { setup_time: Duration::from_millis(setup_ms), ..Viewer::new(1) };
        viewer.run_tick(10);
        viewer.run_tick(1_500);
        let mut commands = (0..6).flat_map(|_| viewer.run_tick(100));
        let value = commands.find_map(|command| match command {
            Command::SendRequest(request) => Some(request.demand.value),
            _ => None,
        });
        assert_eq!(value.unwrap() == JOIN_VALUE, is_joining, "{setup_ms} ms");
    }
}

#[test]
fn joining_viewer_without_an_offered_relay_bids_its_full_value() {
    let commands = Viewer { has_viewer_session: false, ..Viewer::new(1) }.run_tick(10);
    let bid = find_bids(&commands, SUPPLIER).unwrap()[0];
    assert_eq!(bid.max_price, Some(bid.demand.value));
}

#[test]
fn grant_yields_a_round_trip_and_a_lag_and_makes_a_round_due() {
    let (viewer, round_trip) = (create_joined_viewer(), Duration::from_millis(50));
    let expected = [
        Command::ResetLag { stripe: 0, lag: Duration::from_millis(150) },
        Command::RecordAnswer { id: SUPPLIER, round_trip },
    ];
    assert_eq!(viewer.commands[..2], expected);
    assert_eq!(viewer.receiver.poll_timeout(), viewer.now);
}

#[test]
fn unanswered_bid_times_out_only_while_the_answer_clock_runs() {
    for (answer_lag_ms, expected) in [(0, true), (400, false)] {
        let mut viewer = Viewer::new(1);
        viewer.run_tick(10);
        let timeout = Command::RecordTimeout { id: SUPPLIER, sent_at: viewer.now };
        viewer.link.answer_lag = Duration::from_millis(answer_lag_ms);
        assert_eq!(viewer.run_tick(400).contains(&timeout), expected, "{answer_lag_ms} ms");
    }
}

#[test]
fn block_of_a_released_stripe_is_refused_and_repeats_the_release() {
    let mut viewer = create_joined_viewer();
    assert_eq!(viewer.receive_segment(STRANGER, 0, 5), None);
    assert_eq!(find_bids(&viewer.commands, STRANGER), Some(&[][..]));
}

#[test]
fn only_a_pushed_segment_measures_the_lag_of_a_stripe_with_a_parent() {
    let mut viewer = create_joined_viewer();
    viewer.run_tick(10);
    viewer.now = Instant::from_test_millis(500);
    let pushed = viewer.receive_segment(SUPPLIER, 2, 0).unwrap();
    assert_eq!(pushed.typical, Some(Duration::from_millis(100)));
    assert_eq!(viewer.receive_segment(STRANGER, 1, 0), Some(SegmentAge::default()));
}

#[test]
fn collapse_limits_the_uplink_once() {
    let mut viewer = create_joined_viewer();
    viewer.link = LinkEstimate::for_idle_link(400);
    viewer.link.downlink.queue_delay = Duration::from_millis(200);
    let is_limited = [100; 3].map(|ms| viewer.run_tick(ms).contains(&Command::LimitUplink));
    assert_eq!(is_limited, [false, true, false]);
    assert!(viewer.receiver.get_state().is_base_only);
}

#[test]
fn idle_uplink_is_probed_at_the_base_parent() {
    let (mut viewer, probe) = (create_joined_viewer(), Command::SendProbe { id: SUPPLIER });
    assert!(!viewer.run_tick(10).contains(&probe));
    viewer.link.question_idle_time = Duration::from_secs(1);
    assert!(viewer.run_tick(10).contains(&probe));
}

#[test]
fn secondary_parent_gets_a_bid_and_its_chunks_return_to_the_parent_when_it_disconnects() {
    let mut viewer = create_joined_viewer();
    let (mut small, secondary) = (Advertisement::for_idle_uplink(0), SessionId::from_index(1));
    (small.budget_kbps, small.spare_kbps) = (250, 150);
    viewer.advertisements = vec![Advertisement::for_idle_uplink(5_000), small];
    viewer.receiver.set_max_layer_count(1);
    viewer.run_tick(10);
    viewer.run_tick(1_900);
    viewer.receive_segment(SUPPLIER, 9, 0).unwrap();
    let bid = find_bids(&viewer.run_tick(150), secondary).unwrap()[0];
    assert!(bid.is_secondary());

    let (grant, commands) = ((0, bid.chunks, &TreePath::default()), &mut viewer.commands);
    viewer.receiver.handle_grant(viewer.now, (secondary, None), grant, Duration::ZERO, commands);
    let parent_bid = find_bids(&viewer.run_tick(10), SUPPLIER).unwrap()[0];
    assert_eq!(parent_bid.chunks, ChunkMask::ALL - bid.chunks);
    viewer.receiver.remove_neighbour(viewer.now, secondary, PublicKey([2; 32]));
    viewer.removed_ids.push(secondary);
    let commands = viewer.run_tick(10);
    assert_eq!(find_bids(&commands, SUPPLIER).unwrap()[0].chunks, ChunkMask::ALL);
    assert!(commands.iter().all(|command| get_session(command) != Some(secondary)));
}

#[derive(Debug, Clone)]
enum Step {
    RunTick(u64),
    SetLink(LinkEstimate),
    SetAdvertisement(Advertisement),
    /// Grants every stripe, so that some answer a bid and the others do not.
    Grant,
    Revoke(u8, bool),
    Decline(u32, u8, bool),
    SendSegment(u32, u8),
    Disconnect,
}

/// Generates steps, each with the session index of the neighbour that takes it.
fn generate_steps() -> impl Strategy<Value = Vec<(usize, Step)>> {
    let (chunk, stripe) = (|| 0..12_u32, || prop_oneof![Just(0), 0..16_u8]);
    let step = prop_oneof![
        20 => (0..150_u64).prop_map(Step::RunTick),
        2 => any::<LinkEstimate>().prop_map(Step::SetLink),
        2 => any::<Advertisement>().prop_map(Step::SetAdvertisement),
        20 => Just(Step::Grant),
        2 => (stripe(), any::<bool>()).prop_map(|(stripe, flag)| Step::Revoke(stripe, flag)),
        4 => (chunk(), stripe(), any::<bool>()).prop_map(|(c, s, flag)| Step::Decline(c, s, flag)),
        15 => (chunk(), stripe()).prop_map(|(chunk, stripe)| Step::SendSegment(chunk, stripe)),
        1 => Just(Step::Disconnect),
    ];
    vec((0..3_usize, step), 0..120)
}

/// Takes `step`, and returns the commands of a tick.
fn take_step(viewer: &mut Viewer, index: usize, step: Step) -> Option<Commands> {
    let (id, now) = (SessionId::from_index(index as u16), viewer.now);
    let Viewer { receiver, commands, .. } = viewer;
    match step {
        Step::RunTick(elapsed_ms) => return Some(viewer.run_tick(elapsed_ms)),
        Step::SetLink(link) => viewer.link = link,
        _ if viewer.removed_ids.contains(&id) => {}
        Step::SetAdvertisement(advertisement) => viewer.advertisements[index] = advertisement,
        Step::Grant => (0..16).for_each(|stripe| viewer.receive_grant(id, stripe)),
        Step::Revoke(stripe, is_draining) => {
            receiver.handle_revocation(now, id, (stripe.into(), is_draining), commands);
        }
        Step::Decline(chunk, stripe, is_held) => {
            receiver.handle_decline(now, id, (chunk, stripe.into()), is_held, commands);
        }
        Step::SendSegment(chunk, stripe) => drop(viewer.receive_segment(id, chunk, stripe)),
        Step::Disconnect => {
            // The role has executed the earlier commands by then.
            commands.clear();
            receiver.remove_neighbour(now, id, PublicKey([index as u8; 32]));
            viewer.removed_ids.push(id);
        }
    }
    None
}

fn get_session(command: &Command) -> Option<SessionId> {
    match *command {
        Command::SendRequest(request) => Some(request.id),
        Command::SendBids { id, .. }
        | Command::SendMaxRate { id, .. }
        | Command::SendProbe { id }
        | Command::RecordBid { id }
        | Command::RecordAnswer { id, .. }
        | Command::RecordTimeout { id, .. } => Some(id),
        _ => None,
    }
}

proptest! {
    /// The endpoint panics on a session that it has removed.
    #[test]
    fn no_command_names_a_removed_session(steps in generate_steps()) {
        let mut viewer = Viewer::new(3);
        for (index, step) in steps {
            for command in take_step(&mut viewer, index, step).unwrap_or_default() {
                let id = get_session(&command);
                prop_assert!(id.is_none_or(|id| !viewer.removed_ids.contains(&id)), "{command:?}");
            }
        }
    }

    #[test]
    fn round_requests_only_what_is_missing_and_sends_each_bid(steps in generate_steps()) {
        let mut viewer = Viewer::new(3);
        for (index, step) in steps {
            let Some(commands) = take_step(&mut viewer, index, step) else { continue };
            for command in &commands {
                if let Command::SendRequest(request) = command {
                    let stripe = request.demand.stripe.into();
                    prop_assert!(!viewer.stream.get_store().has_segment(request.chunk, stripe));
                    prop_assert!(viewer.receiver.get_received_stripes().contains(stripe));
                }
                if let Command::RecordBid { id } = *command {
                    let bids = find_bids(&commands, id).unwrap_or_default();
                    prop_assert!(bids.iter().any(|bid| bid.max_price.is_some()));
                }
            }
            prop_assert!(viewer.receiver.poll_timeout() > viewer.now, "a round stays due");
        }
    }
}

//! Runs a scenario on the engine, and lets a test look and intervene between steps.

mod cdn_feed;

use std::any::TypeId;
use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::Arc;

use tollbridge_netem::records::{RunRecords, Runner};
use tollbridge_netem::scenario::{KeyError, Operation};
use tollbridge_netem::{
    ActionKind, Driver, EmptySelectionError, Host, LinkId, LinkProfile, Ranking, Scenario,
    TakeoverPlan, TakeoverStep, TrueState,
};
use tollbridge_proto::stream::{ChunkError, Epoch, LayoutError, get_chunk_time};
use tollbridge_proto::{
    Duration, Instant, Mechanisms, Peer, SigningPermission, Status, ViewerLimits,
};

use crate::broadcast::Broadcast;
use crate::cdn::Edge;
use crate::engine::{Command, Engine, TICK};
use crate::{CpuCosts, ReadTiming, SimulatedPeer, SimulatedSuite};

/// The `busiest` selector counts the bytes of this much time.
const BUSIEST_WINDOW: Duration = Duration::from_secs(5);

/// Settings that are not part of a scenario.
#[derive(Debug, Clone, Copy)]
pub struct Options {
    /// The largest number of threads. The records do not depend on it.
    pub thread_count: usize,
    /// The mechanisms of every peer.
    pub mechanisms: Mechanisms,
    /// Lets the publisher fit the three middle layer rates to the audience. It is off by default
    /// because a run is scored against the scenario's rates; `journal/recorded-chunk-sizes.md` has
    /// the gain.
    pub adapt_layer_rates: bool,
    /// What an origin's work costs. With `None`, it takes no time.
    pub origin_costs: Option<CpuCosts>,
    /// How the viewers read their sockets.
    pub read_timing: ReadTiming,
    /// Salts the peers' random generators, and nothing else: links, faults and keys follow the
    /// scenario's seed alone.
    pub replicate: u16,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            thread_count: std::thread::available_parallelism().map_or(1, NonZero::get),
            mechanisms: Mechanisms::default(),
            adapt_layer_rates: false,
            origin_costs: Some(CpuCosts::default()),
            read_timing: ReadTiming::default(),
            replicate: 0,
        }
    }
}

/// Why a simulation cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum SimulationError {
    /// A value of the scenario is out of range.
    #[error(transparent)]
    Scenario(#[from] KeyError),
    /// The layer rates cannot be cut into stripes.
    #[error("layer_kbps: {0}")]
    Layout(#[from] LayoutError),
    /// A chunk exceeds the size limit of the stream format.
    #[error("layer_kbps with keyframe_factor or chunk_sizes: {0}")]
    Chunk(#[from] ChunkError),
    /// An event found no peer to act on.
    #[error(transparent)]
    Selection(#[from] EmptySelectionError),
    /// A class has browsers, and the peer type is not Tollbridge's own.
    #[error("the class `{0}` has browsers, which run only Tollbridge's own peer")]
    Browsers(String),
    /// The scenario has a CDN, and the peer type is not Tollbridge's own.
    #[error("the scenario has a CDN, which only Tollbridge's own peer can use")]
    Cdn,
    /// The operating system refused a thread.
    #[error("cannot start threads: {0}")]
    Threads(#[from] rayon_core::ThreadPoolBuildError),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum PublisherState {
    Stopped,
    Publishing,
    PublishingLastChunk,
    Ended,
}

/// One run of a scenario in virtual time. [`Scenario::get_clock`] converts its instants.
pub struct Simulation<P = Peer<SimulatedSuite>> {
    scenario: Scenario,
    now: Instant,
    first_chunk_at: Instant,
    driver: Driver,
    engine: Engine<P>,
    broadcast: Broadcast,
    /// The CDN, if the scenario has one.
    edge: Option<Arc<Edge>>,
    next_chunk: u32,
    /// Chunks from this one up to `next_chunk` wait for the publisher's permission to sign.
    first_unsigned_chunk: u32,
    /// The link of the publisher that gets the chunks.
    publisher_link: LinkId,
    takeover_plan: TakeoverPlan,
    has_standby: bool,
    publisher_state: PublisherState,
    publisher_start_count: u32,
    publisher_started_at: Instant,
    /// Each peer's sent bytes by peer number, at the start of the window of each `busiest`
    /// selector.
    sent_bytes_snapshots: BTreeMap<Instant, BTreeMap<u32, u64>>,
    records: RunRecords,
}

impl Simulation {
    /// Prepares a run of Tollbridge peers.
    pub fn new(scenario: &Scenario, options: Options) -> Result<Self, SimulationError> {
        Self::with_peer_type(scenario, options)
    }
}

impl<P: SimulatedPeer> Simulation<P> {
    /// Prepares a run in which the publisher, the origins and the viewers are of type `P`.
    pub fn with_peer_type(scenario: &Scenario, options: Options) -> Result<Self, SimulationError> {
        scenario.validate_values()?;
        if let Some(class) = scenario.find_browser_class()
            && TypeId::of::<P>() != TypeId::of::<Peer<SimulatedSuite>>()
        {
            return Err(SimulationError::Browsers(class.name.clone()));
        }
        if scenario.cdn.is_some() && TypeId::of::<P>() != TypeId::of::<Peer<SimulatedSuite>>() {
            return Err(SimulationError::Cdn);
        }
        let run = scenario.build_run_info(Runner::Simulator, 1);
        let driver = Driver::new(scenario, Host::SINGLE);
        let sent_bytes_snapshots = (driver.list_rankings())
            .filter(|&(_, ranking)| ranking == Ranking::RecentSentBytes)
            .map(|(time, _)| (time - BUSIEST_WINDOW, BTreeMap::new()))
            .collect();
        let mut simulation = Self {
            scenario: scenario.clone(),
            now: Instant::ZERO,
            first_chunk_at: scenario.get_clock().get_first_chunk_instant(),
            driver,
            engine: Engine::new(scenario, &run, options.thread_count)?,
            broadcast: Broadcast::new(scenario, &options)?,
            edge: (scenario.cdn.as_ref()).map(|cdn| Arc::new(Edge::new(cdn, scenario.get_clock()))),
            next_chunk: 0,
            first_unsigned_chunk: 0,
            publisher_link: LinkId::PUBLISHER,
            takeover_plan: TakeoverPlan::new(scenario),
            has_standby: false,
            publisher_state: PublisherState::Stopped,
            publisher_start_count: 0,
            publisher_started_at: Instant::ZERO,
            sent_bytes_snapshots,
            records: RunRecords::new(run),
        };
        simulation.start_publisher();
        Ok(simulation)
    }

    /// Runs every event before `time`, or before the end of the scenario if that is earlier.
    /// The records do not depend on how a run is cut into steps.
    pub fn run_until(&mut self, time: Instant) -> Result<(), SimulationError> {
        let time = time.min(self.scenario.get_end_time());
        while self.now < time {
            self.take_sent_bytes_snapshot();
            self.feed_edge();
            if self.now == self.first_chunk_at + get_chunk_time(self.next_chunk) {
                self.run_takeover_steps()?;
                self.publish_next_chunk()?;
            }
            let end = time.min(self.get_next_checkpoint());
            self.dispatch_actions(end)?;
            self.engine.run_interval(self.now, end);
            self.now = end;
        }
        Ok(())
    }

    /// Runs to the end of the scenario, and returns the records.
    pub fn run_to_end(mut self) -> Result<RunRecords, SimulationError> {
        self.run_until(Instant::NEVER)?;
        self.engine.collect_records(self.now, &mut self.records);
        Ok(self.records)
    }

    /// Returns the time that the run has reached.
    pub fn get_time(&self) -> Instant {
        self.now
    }

    /// Returns the number of packets sent so far.
    pub fn count_packets(&self) -> u64 {
        self.engine.count_packets()
    }

    /// Returns the true state of the origins, and of the viewers that have joined and not exited.
    pub fn list_states(&self) -> impl Iterator<Item = TrueState> {
        self.driver.list_states()
    }

    /// Returns the true state of the peer on `link`.
    pub fn get_state(&self, link: LinkId) -> Option<TrueState> {
        self.driver.get_state(link)
    }

    /// Returns the status of the process on `link`, which may be [`LinkId::PUBLISHER`].
    pub fn get_status(&self, link: LinkId) -> Option<Status> {
        self.engine.inspect_node(link, |node| Some(node.process.as_ref()?.get_status(self.now)))?
    }

    /// Returns `inspect` of the state machine on `link`.
    pub fn inspect_peer<T>(&self, link: LinkId, inspect: impl FnOnce(&P) -> T) -> Option<T> {
        self.engine.inspect_node(link, |node| Some(inspect(&node.process.as_ref()?.peer)))?
    }

    /// Applies `operation` to the origins and viewers on `links` now, as an event would.
    pub fn apply_operation(&mut self, links: &[LinkId], operation: Operation) {
        self.driver.schedule_operation(self.now, links, operation);
    }

    /// Changes the user's limits of the viewer on `link` now. The timeline does not show them.
    pub fn set_limits(&mut self, link: LinkId, limits: ViewerLimits) {
        self.push_command(link, Command::SetLimits(limits));
    }

    /// Kills the publisher. The chunks until [`start_publisher`](Self::start_publisher) never
    /// exist.
    pub fn crash_publisher(&mut self) {
        self.publisher_state = PublisherState::Stopped;
        self.push_command(self.publisher_link, Command::Kill);
    }

    /// Starts a new publisher process, with empty memory, on the same stream clock.
    pub fn start_publisher(&mut self) {
        self.start_publisher_with_clock(self.now - self.first_chunk_at);
    }

    /// The same with a clock that reads `stream_time`. An origin must hold the true one.
    pub fn start_publisher_with_clock(&mut self, stream_time: Duration) {
        self.first_unsigned_chunk = self.next_chunk;
        self.publisher_started_at = self.now.max(self.first_chunk_at);
        self.publisher_state = PublisherState::Publishing;
        self.start_publisher_process(self.publisher_link, stream_time);
    }

    /// Makes the next chunk the last of the broadcast.
    pub fn end_broadcast(&mut self) {
        if self.publisher_state == PublisherState::Publishing {
            self.publisher_state = PublisherState::PublishingLastChunk;
        }
    }

    fn push_command(&mut self, link: LinkId, command: Command) {
        self.engine.push_command(&self.scenario, self.now, link, command);
    }

    /// Returns the next time at which all peers must be at the same time.
    fn get_next_checkpoint(&self) -> Instant {
        let ranking_times = self.driver.list_rankings().map(|(time, _)| time);
        (ranking_times.chain(self.sent_bytes_snapshots.keys().copied()))
            .chain([self.get_next_snapshot_time()])
            .filter(|&time| time > self.now)
            .fold(self.first_chunk_at + get_chunk_time(self.next_chunk), Instant::min)
    }

    fn start_publisher_process(&mut self, link: LinkId, stream_time: Duration) {
        let setup = self.broadcast.build_publisher_setup(stream_time, self.publisher_start_count);
        self.publisher_start_count += 1;
        let (time, command) =
            (self.now.max(self.first_chunk_at), Command::Start(Box::new(setup), None));
        self.engine.push_command(&self.scenario, time, link, command);
    }

    fn run_takeover_steps(&mut self) -> Result<(), SimulationError> {
        while let Some(step) = self.takeover_plan.poll_step(self.now) {
            match step {
                TakeoverStep::StartStandby => {
                    self.has_standby = true;
                    self.start_publisher_process(LinkId::STANDBY, self.now - self.first_chunk_at);
                }
                TakeoverStep::CrashPublisher => {
                    self.push_command(LinkId::PUBLISHER, Command::Kill);
                    self.publisher_link = LinkId::STANDBY;
                    self.first_unsigned_chunk = self.next_chunk;
                    let (chunk, records) = (self.next_chunk, &mut self.records);
                    self.broadcast.reset_layer_rates(chunk, &self.scenario, records)?;
                }
            }
        }
        if self.has_standby {
            self.push_command(LinkId::STANDBY, Command::RecordSource);
        }
        Ok(())
    }

    fn publish_next_chunk(&mut self) -> Result<(), SimulationError> {
        self.next_chunk += 1;
        let is_ending = match self.publisher_state {
            PublisherState::Stopped | PublisherState::Ended => return Ok(()),
            state => state == PublisherState::PublishingLastChunk,
        };
        let epoch = match self.get_signing_permission() {
            SigningPermission::Start(epoch) | SigningPermission::Continue(epoch) => epoch,
            SigningPermission::Pending => return Ok(()),
            SigningPermission::Denied | SigningPermission::Ended => {
                self.first_unsigned_chunk = self.next_chunk;
                return Ok(());
            }
        };
        let first_chunk = std::mem::replace(&mut self.first_unsigned_chunk, self.next_chunk);
        for chunk in first_chunk..self.next_chunk {
            if let Some(status) = self.get_status(self.publisher_link) {
                self.broadcast.adapt_layer_rates(
                    chunk,
                    &status.audience,
                    &self.scenario,
                    &mut self.records,
                );
            }
            let is_last = is_ending && chunk + 1 == self.next_chunk;
            let segments =
                self.broadcast.publish_chunk(chunk, epoch, is_last, &mut self.records)?;
            self.push_command(self.publisher_link, Command::Publish(segments));
        }
        if is_ending {
            self.publisher_state = PublisherState::Ended;
        }
        Ok(())
    }

    /// The permission is pending while the start of the process is still queued.
    fn get_signing_permission(&self) -> SigningPermission {
        let permission = self.engine.inspect_node(self.publisher_link, |node| {
            let process = node.process.as_ref().filter(|_| self.now > self.publisher_started_at)?;
            let state = process.peer.get_signing_state(process.clock.convert_to_local(self.now));
            Some(state.map_or(SigningPermission::Continue(Epoch::default()), |s| s.permission))
        });
        permission.flatten().unwrap_or(SigningPermission::Pending)
    }

    fn take_sent_bytes_snapshot(&mut self) {
        if let Some(snapshot) = self.sent_bytes_snapshots.get_mut(&self.now) {
            let states = self.driver.list_states();
            snapshot
                .extend(states.map(|state| (state.peer, get_sent_bytes(&self.engine, state.link))));
        }
    }

    /// Hands the actions before `end` to their nodes. A ranking is always at a checkpoint, so it
    /// sees the peers at its own time.
    fn dispatch_actions(&mut self, end: Instant) -> Result<(), SimulationError> {
        let (now, engine) = (self.now, &self.engine);
        let snapshot = self.sent_bytes_snapshots.get(&(now - BUSIEST_WINDOW));
        let actions = self.driver.advance_to(end - TICK, |ranking, state| match ranking {
            Ranking::RecentSentBytes => {
                let earlier_bytes = snapshot.and_then(|snapshot| snapshot.get(&state.peer));
                get_sent_bytes(engine, state.link) - earlier_bytes.unwrap_or(&0)
            }
            Ranking::BaseSubtreeSize => get_base_subtree_size(engine, state.link, now).unwrap_or(0),
        })?;
        for action in actions {
            self.records.timeline.push(action.row.clone());
            let (time, link) = (action.time, action.state.link);
            let mut cdn_command = None;
            let command = if action.kind == ActionKind::Start {
                let profile = LinkProfile::derive_for_link(&self.scenario, link);
                let setup = self.broadcast.build_peer_setup(&action, &profile);
                cdn_command = self.build_cdn_command(&action.row, &profile);
                Command::Start(Box::new(setup), Some(Box::new(action)))
            } else {
                Command::Apply(Box::new(action))
            };
            for command in [command].into_iter().chain(cdn_command) {
                self.engine.push_command(&self.scenario, time, link, command);
            }
        }
        Ok(())
    }
}

fn get_sent_bytes<P: SimulatedPeer>(engine: &Engine<P>, link: LinkId) -> u64 {
    engine.inspect_node(link, |node| Some(node.process.as_ref()?.sent_bytes)).flatten().unwrap_or(0)
}

fn get_base_subtree_size<P: SimulatedPeer>(
    engine: &Engine<P>,
    link: LinkId,
    now: Instant,
) -> Option<u64> {
    let status =
        engine.inspect_node(link, |node| Some(node.process.as_ref()?.get_status(now)))??;
    status.stripes.iter().find(|stripe| stripe.layer == 0).map(|base| base.subtree_size.into())
}

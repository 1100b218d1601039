//! Keeps one host's processes in step with the scenario.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use rustix::process::Signal;
use tollbridge_netem::records::{HostStallRow, PeerRole, PeerState, TrafficRow};
use tollbridge_netem::{
    Action, ActionKind, Driver, LinkId, Ranking, TakeoverPlan, TakeoverStep, TrueState,
    UNLIMITED_RATE,
};
use tollbridge_node::{read_clock, sleep_until};
use tollbridge_proto::stream::Layout;
use tollbridge_proto::{Duration, Instant};

use super::peer::LayoutChange;
use super::process::{Launcher, PeerProcess};
use super::reader::{Output, Reader, TimedOutput};
use super::{DELIVERY_GRACE, SwarmConfig, SwarmError};
use crate::emulator::SharedMemory;

/// The longest time that one step waits.
const STEP_INTERVAL: Duration = Duration::from_millis(20);
/// The actions of time 0 happen this much earlier, so that the origins are up for chunk 0.
const START_LEAD: Duration = Duration::from_millis(500);
/// `select = "busiest"` counts the bytes sent in this time.
const BUSY_WINDOW: Duration = Duration::from_secs(5);

/// Something that happened during a step.
#[derive(Debug)]
pub enum Observation {
    /// An action has been applied.
    Action(Action),
    /// The publisher, which runs on this host, uses `layout` from `first_chunk` on.
    LayoutChange { first_chunk: u32, layout: Layout },
    /// The first publisher has exited at `time`, after a `crash_publisher` event.
    PublisherExit { time: Instant },
    /// An origin or viewer has delivered `output`, `time` after the start of the run.
    Output { peer: u32, time: Instant, output: Output },
}

/// One process, running or not.
#[derive(Debug)]
struct Member {
    state: TrueState,
    /// `None` once it has been reaped.
    process: Option<PeerProcess>,
    /// When the timeline starts it.
    start_time: Instant,
    is_ready: bool,
    base_subtree_size: u32,
}

/// Starts, signals and reads one host's processes. Dropping it kills them all.
#[derive(Debug)]
pub struct Supervisor {
    driver: Driver,
    /// Empty unless the publishers run on this host.
    takeover_plan: TakeoverPlan,
    launcher: Launcher,
    reader: Reader,
    shared: SharedMemory,
    host_count: usize,
    /// The start of the run on the host's clock.
    start: Instant,
    /// When the first step is due, which applies the actions of time 0.
    first_step: Instant,
    last_step: Instant,
    /// The intervals between two steps that were as long as a host's stall.
    step_gaps: Vec<Range<Instant>>,
    /// By slot index.
    members: Vec<Member>,
    /// The slot index of the latest process on each link.
    slot_indices: BTreeMap<LinkId, usize>,
    /// The times of the remaining `busiest` selections, in order.
    busy_times: VecDeque<Instant>,
    /// For the first few of those, each slot's sent bytes at the start of the window.
    busy_baselines: VecDeque<Vec<u64>>,
    max_action_lateness: Duration,
    failures: Vec<String>,
}

impl Supervisor {
    /// Waits until shortly before the start time, and starts the publisher if it runs here.
    pub fn start(config: SwarmConfig) -> Result<Self, SwarmError> {
        let directory = config.build_directory()?;
        // A suspension can begin in the wait, so the reader must already record SIGCONT.
        let (reader, now) = (Reader::start()?, read_clock());
        let (host, start) = (config.hosts.get_host(), config.hosts.get_start_instant()?);
        let first_chunk_at = config.scenario.get_clock().get_first_chunk_instant();
        let first_step = now.max(start - START_LEAD);
        let driver =
            Driver::with_origin_hosts(&config.scenario, host, config.hosts.origin_host_count);
        let mut busy_times: Vec<_> = (driver.list_rankings())
            .filter_map(|(time, ranking)| (ranking == Ranking::RecentSentBytes).then_some(time))
            .collect();
        busy_times.sort();
        let runs_publisher = directory.placement.get_host_index(LinkId::PUBLISHER) == host.index;
        let takeover_plan = if runs_publisher {
            TakeoverPlan::new(&config.scenario)
        } else {
            TakeoverPlan::default()
        };
        let (shared, shared_file) = SharedMemory::create()?;
        sleep_until(first_step);
        reader.install_interrupt_handlers()?;
        let mut supervisor = Self {
            driver,
            takeover_plan,
            launcher: Launcher::new(config, directory, start, shared_file)?,
            reader,
            shared,
            host_count: host.count as usize,
            start,
            first_step,
            last_step: first_step,
            step_gaps: Vec::new(),
            members: Vec::new(),
            slot_indices: BTreeMap::new(),
            busy_times: busy_times.into(),
            busy_baselines: VecDeque::new(),
            max_action_lateness: Duration::ZERO,
            failures: Vec::new(),
        };
        if runs_publisher {
            supervisor.start_member(first_chunk_at, build_publisher_state(LinkId::PUBLISHER))?;
        }
        Ok(supervisor)
    }

    /// Returns the time since the start of the run.
    pub fn get_time(&self) -> Instant {
        self.convert_time(read_clock())
    }

    /// Returns whether the runner has received SIGINT, SIGTERM or SIGHUP.
    pub fn is_interrupted(&self) -> bool {
        self.reader.is_interrupted()
    }

    /// Returns the periods in which a signal had stopped the runner, so that it read no output. A
    /// gap without a SIGCONT may be overload, which excuses nothing.
    pub fn list_suspensions(&self) -> Vec<Range<Instant>> {
        let is_suspension =
            |gap: &Range<Instant>| self.reader.has_continued(gap.start..gap.end + DELIVERY_GRACE);
        self.step_gaps.iter().filter(|gap| is_suspension(gap)).cloned().collect()
    }

    /// Returns whether the first suspension has delayed the actions of time 0.
    pub fn has_suspended_start(&self) -> bool {
        self.list_suspensions().first().is_some_and(|period| period.start == self.first_step)
    }

    /// Waits for at most 20 ms, applies the actions that are due, and collects the peers' output.
    /// After an error, `observations` has what preceded it.
    pub fn run_step(&mut self, observations: &mut Vec<Observation>) -> Result<(), SwarmError> {
        let next_action = self.start + (self.driver.get_next_time() - Instant::ZERO);
        sleep_until(next_action.min(self.last_step + STEP_INTERVAL));
        let now = read_clock();
        self.shared.age_clock_offsets(self.host_count, now - self.last_step);
        if (now - self.last_step).as_secs_f64() >= HostStallRow::MIN_DURATION_S {
            self.step_gaps.push(self.last_step..now);
        }
        self.last_step = now;

        self.run_takeover_steps(self.convert_time(now))?;
        for action in self.advance_driver(self.convert_time(now))? {
            self.apply_action(&action)?;
            self.record_lateness(action.time, read_clock());
            observations.push(Observation::Action(action));
        }
        while let Some(TimedOutput { slot_index, read_at, output }) = self.reader.poll_output() {
            self.handle_output(slot_index, read_at, &output)?;
            let TrueState { peer, link, .. } = self.members[slot_index].state;
            let time = self.convert_time(read_at);
            if let Output::LayoutChange(LayoutChange { first_chunk, layer_kbps }) = output {
                let layout = Layout::new(layer_kbps)?;
                observations.push(Observation::LayoutChange { first_chunk, layout });
            } else if !link.is_publisher() {
                observations.push(Observation::Output { peer, time, output });
            } else if matches!(output, Output::Closed) {
                observations.push(Observation::PublisherExit { time });
            }
        }
        Ok(())
    }

    /// Returns the bytes that each origin and viewer has sent so far.
    pub fn list_traffic(&self) -> Vec<TrafficRow> {
        (self.members.iter().zip(self.list_sent_bytes()))
            .filter(|(member, _)| !member.state.link.is_publisher())
            .map(|(member, sent_bytes)| TrafficRow { peer: member.state.peer, sent_bytes })
            .collect()
    }

    /// Returns the longest time by which an action took effect after its time in the timeline.
    pub fn get_max_action_lateness(&self) -> Duration {
        self.max_action_lateness
    }

    /// Returns descriptions of the peers' failures since the previous call.
    pub fn take_failures(&mut self) -> Vec<String> {
        std::mem::take(&mut self.failures)
    }

    /// Converts `time` on the host's clock to the time since the start of the run.
    pub fn convert_time(&self, time: Instant) -> Instant {
        Instant::ZERO + (time - self.start)
    }

    fn record_lateness(&mut self, planned_time: Instant, done_at: Instant) {
        let lateness = self.convert_time(done_at) - planned_time;
        self.max_action_lateness = self.max_action_lateness.max(lateness);
    }

    fn list_sent_bytes(&self) -> Vec<u64> {
        (0..self.members.len()).map(|index| self.shared.get_slot(index).load_sent_bytes()).collect()
    }

    /// Returns the actions up to `now`, or up to the next `busiest` selection if that is earlier.
    fn advance_driver(&mut self, now: Instant) -> Result<Vec<Action>, SwarmError> {
        while self
            .busy_times
            .get(self.busy_baselines.len())
            .is_some_and(|&t| t <= now + BUSY_WINDOW)
        {
            self.busy_baselines.push_back(self.list_sent_bytes());
        }
        let busy_time = self.busy_times.pop_front_if(|&mut time| time <= now);
        let baseline = busy_time.and_then(|_| self.busy_baselines.pop_front()).unwrap_or_default();
        let measure_peer = |ranking, state: &TrueState| {
            let Some(&index) = self.slot_indices.get(&state.link) else { return 0 };
            match ranking {
                Ranking::BaseSubtreeSize => self.members[index].base_subtree_size.into(),
                Ranking::RecentSentBytes => {
                    self.shared.get_slot(index).load_sent_bytes()
                        - baseline.get(index).unwrap_or(&0)
                }
            }
        };
        Ok(self.driver.advance_to(busy_time.unwrap_or(now), measure_peer)?)
    }

    fn run_takeover_steps(&mut self, now: Instant) -> Result<(), SwarmError> {
        while let Some(step) = self.takeover_plan.poll_step(now) {
            match step {
                TakeoverStep::StartStandby => {
                    self.start_member(now, build_publisher_state(LinkId::STANDBY))?;
                }
                TakeoverStep::CrashPublisher => {
                    let member = &mut self.members[self.slot_indices[&LinkId::PUBLISHER]];
                    member.state.process = PeerState::Stopped;
                    if let Some(process) = &mut member.process {
                        process.send_signal(Signal::KILL)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn apply_action(&mut self, action: &Action) -> Result<(), SwarmError> {
        let signals: &[Signal] = match action.kind {
            ActionKind::Start => return self.start_member(action.time, action.state),
            ActionKind::Leave => &[Signal::TERM, Signal::CONT],
            ActionKind::Crash => &[Signal::KILL],
            ActionKind::Pause => &[Signal::STOP],
            ActionKind::Resume => &[Signal::CONT],
            ActionKind::SetCapacity
            | ActionKind::SetSide
            | ActionKind::Rebind
            | ActionKind::SetFault => &[],
        };
        let index = self.slot_indices[&action.state.link];
        let (member, slot) = (&mut self.members[index], self.shared.get_slot(index));
        member.state = action.state;
        slot.store_state(&action.state);
        if action.kind == ActionKind::Resume {
            slot.store_resume_time(read_clock());
        }
        let Some(process) = &mut member.process else { return Ok(()) };
        signals.iter().try_for_each(|&signal| process.send_signal(signal))
    }

    fn start_member(&mut self, start_time: Instant, state: TrueState) -> Result<(), SwarmError> {
        let index = self.members.len();
        if index == SharedMemory::SLOT_COUNT {
            let cause = format!("the scenario starts more than {index} processes on one host");
            return Err(SwarmError::InvalidSettings(cause));
        }
        if let Some(previous_index) = self.slot_indices.insert(state.link, index) {
            // A restart needs the port, which is free once the killed process is reaped.
            self.members[previous_index].process = None;
        }
        self.shared.get_slot(index).store_state(&state);
        let (process, stdout) = self.launcher.spawn_peer(state.link, index)?;
        self.reader.add_process(index, stdout, state.role == PeerRole::Viewer);
        let process = Some(process);
        self.members.push(Member {
            state,
            process,
            start_time,
            is_ready: false,
            base_subtree_size: 0,
        });
        Ok(())
    }

    fn handle_output(
        &mut self,
        slot_index: usize,
        read_at: Instant,
        output: &Output,
    ) -> Result<(), SwarmError> {
        let member = &mut self.members[slot_index];
        let TrueState { peer, link, process: process_state, .. } = member.state;
        match output {
            Output::Ready(_) => {
                member.is_ready = true;
                let start_time = member.start_time;
                self.record_lateness(start_time, read_at);
            }
            Output::Sample(sample) => {
                let base = sample.status.stripes.iter().find(|stripe| stripe.layer == 0);
                member.base_subtree_size = base.map_or(0, |base| base.subtree_size);
            }
            Output::Chunk(_) | Output::LayoutChange(_) | Output::PublicListener(_) => {}
            Output::Invalid(error) => self.failures.push(format!("peer {peer}: {error}")),
            Output::Closed => {
                let Some(process) = member.process.take() else { return Ok(()) };
                let status = process.kill_and_reap()?;
                if link.is_publisher() && process_state != PeerState::Stopped {
                    return Err(SwarmError::PeerFailed(format!("the publisher ended: {status}")));
                }
                // A stopped peer may end by its signal, but an exit code means an error or a panic.
                if process_state != PeerState::Stopped || status.code().is_some_and(|c| c != 0) {
                    let failure = format!("peer {peer} ended: {status}");
                    if !member.is_ready {
                        return Err(SwarmError::PeerFailed(failure));
                    }
                    self.failures.push(failure);
                }
            }
        }
        Ok(())
    }
}

impl Drop for Supervisor {
    /// Signals all processes before the first is reaped, so that they exit in parallel.
    fn drop(&mut self) {
        for process in self.members.iter_mut().filter_map(|member| member.process.as_mut()) {
            let _ = process.send_signal(Signal::KILL);
        }
    }
}

/// A publisher is in no record, so only its link matters.
fn build_publisher_state(link: LinkId) -> TrueState {
    TrueState {
        peer: link.0,
        link,
        role: PeerRole::Origin,
        process: PeerState::Running,
        fault: None,
        side: 0,
        address: link.get_address(0),
        uplink: UNLIMITED_RATE,
        downlink: UNLIMITED_RATE,
        modes: Default::default(),
    }
}

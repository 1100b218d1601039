//! Turns a scenario into timed actions, for the simulator and the swarm alike.

mod action;
mod endpoint;
mod events;
mod recorded_link;
mod selection;

use std::collections::BTreeMap;

use fastrand::Rng;
use tollbridge_proto::{Duration, Instant};

pub use action::{Action, ActionKind, TrueState};
use endpoint::{Effect, Endpoint, list_changes};
pub use selection::Ranking;

use crate::scenario::{Direction, EventKind, Operation};
use crate::{LinkId, Placement, RunClock, Scenario};

/// One machine's place in a run. [`Placement`] says which links it runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Host {
    /// From 0 to `count - 1`.
    pub index: u32,
    /// Number of machines.
    pub count: u32,
}

impl Host {
    /// The only machine of a run.
    pub const SINGLE: Self = Self { index: 0, count: 1 };
}

/// An event selected no peer.
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
#[error("event[{event_index}] at {at_s} s selects no peer: none that matches is running")]
pub struct EmptySelectionError {
    /// The position of the event in the file, from 0.
    pub event_index: usize,
    /// The event's start.
    pub at_s: f64,
}

/// Owns the true state of one host's peers, and emits every change to it in time order.
///
/// The origins start at [`Instant::ZERO`]; [`RunClock`] converts the scenario's times. They are peers
/// 0 to `origins.count - 1`, the viewers of the join events follow in join order, then the relay servers,
/// and then replacements and restarts. The drivers of several hosts need no communication: all of them
/// track every server, and each numbers its new peers from its own residue class.
#[derive(Debug)]
pub struct Driver {
    scenario: Scenario,
    clock: RunClock,
    host: Host,
    placement: Placement,
    /// Ordered by time, then by insertion.
    tasks: BTreeMap<(Instant, u64), Task>,
    task_count: u64,
    endpoints: BTreeMap<LinkId, Endpoint>,
    /// One entry per viewer that joins on this host. A replacement overwrites its entry.
    audience: Vec<LinkId>,
    next_peer: u32,
    side_count: u32,
    crashed_hosts: Vec<u32>,
    actions: Vec<Action>,
}

#[derive(Debug)]
enum Task {
    Join(LinkId),
    Restart(LinkId),
    Redraw(LinkId, Direction),
    FollowTrace(LinkId),
    ExpireEffects(LinkId),
    StartEvent { event_index: usize },
    Churn { event_index: usize, rng: Rng },
    Apply { link: LinkId, peer: u32, operation: Operation, side: u32 },
}

impl Driver {
    /// Creates the driver for `host`'s share of `scenario`.
    pub fn new(scenario: &Scenario, host: Host) -> Self {
        Self::with_origin_hosts(scenario, host, 0)
    }

    /// Creates the driver for a run whose last `origin_host_count` hosts run only the origins.
    pub fn with_origin_hosts(scenario: &Scenario, host: Host, origin_host_count: u32) -> Self {
        let placement = Placement::new(scenario, host.count, origin_host_count);
        let mut driver = Self {
            scenario: scenario.clone(),
            clock: scenario.get_clock(),
            host,
            placement,
            tasks: BTreeMap::new(),
            task_count: 0,
            endpoints: BTreeMap::new(),
            audience: Vec::new(),
            next_peer: placement.get_first_spare_number() + host.index,
            side_count: 0,
            crashed_hosts: Vec::new(),
            actions: Vec::new(),
        };
        for origin in 0..scenario.origins.count {
            driver.schedule_task(Instant::ZERO, Task::Join(LinkId(origin)));
        }
        for (link, at_s, _) in scenario.iter_relays() {
            driver.schedule_task(driver.clock.convert_to_instant(at_s), Task::Join(link));
        }
        driver.schedule_joins();
        for (event_index, event) in scenario.events.iter().enumerate() {
            let time = driver.clock.convert_to_instant(event.at_s);
            driver.schedule_task(time, Task::StartEvent { event_index });
        }
        driver
    }

    /// Returns when [`advance_to`](Self::advance_to) is next due, or [`Instant::NEVER`] if nothing
    /// is left before the end of the scenario.
    pub fn get_next_time(&self) -> Instant {
        let next_time = self.tasks.first_key_value().map(|(&(time, _), _)| time);
        let end_time = self.clock.convert_to_instant(self.scenario.duration_s);
        next_time.filter(|&time| time < end_time).unwrap_or(Instant::NEVER)
    }

    /// Returns each time at which the driver will ask for a measurement, in file order.
    pub fn list_rankings(&self) -> impl Iterator<Item = (Instant, Ranking)> {
        self.scenario.events.iter().filter_map(|event| match &event.kind {
            EventKind::Apply { selector, .. } => Some((
                self.clock.convert_to_instant(event.at_s),
                Ranking::for_select(selector.select)?,
            )),
            _ => None,
        })
    }

    /// Returns the actions up to and including `now`.
    ///
    /// `measure_peer` is called once for each candidate of a ranked selection. An empty selection
    /// is an error only on a single host: one of several hosts cannot know the others' shares.
    pub fn advance_to(
        &mut self,
        now: Instant,
        mut measure_peer: impl FnMut(Ranking, &TrueState) -> u64,
    ) -> Result<Vec<Action>, EmptySelectionError> {
        let now = now.min(self.scenario.get_end_time());
        while self.get_next_time() <= now
            && let Some(((time, _), task)) = self.tasks.pop_first()
        {
            match task {
                Task::Join(link) => self.start_endpoint(time, link),
                Task::Restart(link) => self.restart_peer(time, link),
                Task::Redraw(link, direction) => self.redraw_capacity(time, link, direction),
                Task::FollowTrace(link) => self.follow_trace(time, link),
                Task::ExpireEffects(link) => {
                    self.update_endpoint(time, link, |endpoint| endpoint.expire_effects(time));
                }
                Task::StartEvent { event_index } => {
                    self.start_event(time, event_index, &mut measure_peer)?;
                }
                Task::Churn { event_index, rng } => self.run_churn(time, event_index, rng),
                Task::Apply { link, peer, operation, side } => {
                    if self.endpoints.get(&link).is_some_and(|e| e.is_alive && e.peer == peer) {
                        self.apply_operation(time, link, operation, side);
                    }
                }
            }
        }
        Ok(std::mem::take(&mut self.actions))
    }

    /// Schedules `operation` for the peers on `links`, in addition to the scenario's events.
    ///
    /// `time` must be later than the last `now`. A partition takes exactly these links.
    pub fn schedule_operation(&mut self, time: Instant, links: &[LinkId], operation: Operation) {
        let targets: Vec<TrueState> =
            links.iter().filter_map(|&link| self.get_state(link)).collect();
        let side = self.allocate_side(operation);
        self.schedule_targets(time, 0.0, &targets, operation, side);
    }

    /// Returns the state of the peer on `link`, unless it has exited for good or not yet joined.
    pub fn get_state(&self, link: LinkId) -> Option<TrueState> {
        self.endpoints.get(&link).map(Endpoint::get_state)
    }

    /// Returns the state of all origins and of this host's viewers, in link order.
    pub fn list_states(&self) -> impl Iterator<Item = TrueState> {
        self.endpoints.values().map(Endpoint::get_state)
    }

    fn owns_link(&self, link: LinkId) -> bool {
        self.placement.get_host_index(link) == self.host.index
    }

    fn schedule_task(&mut self, time: Instant, task: Task) {
        self.task_count += 1;
        self.tasks.insert((time, self.task_count), task);
    }

    fn allocate_peer_number(&mut self) -> u32 {
        self.next_peer += self.host.count;
        self.next_peer - self.host.count
    }

    fn emit_action(&mut self, time: Instant, link: LinkId, kind: ActionKind) {
        if self.owns_link(link) {
            self.actions
                .extend(self.endpoints.get(&link).map(|e| e.build_action(self.clock, time, kind)));
        }
    }

    fn start_endpoint(&mut self, time: Instant, link: LinkId) {
        let mut endpoint = Endpoint::new(&self.scenario, link);
        for direction in [Direction::Up, Direction::Down] {
            if let Some(interval) = endpoint.draw_change_interval() {
                self.schedule_task(time + interval, Task::Redraw(link, direction));
            }
        }
        if let Some(recorded_link) = &mut endpoint.recorded_link {
            let end = self.schedule_trace_interval(time, link);
            recorded_link.start_interval(time, end, self.is_steady(time));
        }
        self.endpoints.insert(link, endpoint);
        self.emit_action(time, link, ActionKind::Start);
    }

    fn restart_peer(&mut self, time: Instant, link: LinkId) {
        let peer = if self.owns_link(link) { self.allocate_peer_number() } else { link.0 };
        if let Some(endpoint) = self.endpoints.get_mut(&link) {
            endpoint.peer = peer;
            endpoint.is_alive = true;
        }
        self.emit_action(time, link, ActionKind::Start);
    }

    fn redraw_capacity(&mut self, time: Instant, link: LinkId, direction: Direction) {
        let interval = self.endpoints.get_mut(&link).and_then(Endpoint::draw_change_interval);
        let Some(interval) = interval else { return };
        self.schedule_task(time + interval, Task::Redraw(link, direction));
        if !self.is_steady(time) {
            self.update_endpoint(time, link, |endpoint| endpoint.redraw_factor(direction));
        }
    }

    fn follow_trace(&mut self, time: Instant, link: LinkId) {
        if !self.endpoints.contains_key(&link) {
            return;
        }
        let (end, is_steady) = (self.schedule_trace_interval(time, link), self.is_steady(time));
        self.update_endpoint(time, link, |endpoint| {
            if let Some(recorded_link) = &mut endpoint.recorded_link {
                recorded_link.start_interval(time, end, is_steady);
            }
        });
    }

    /// Schedules the end of the interval of `link`'s trace that begins at `time`, and returns it.
    fn schedule_trace_interval(&mut self, time: Instant, link: LinkId) -> Instant {
        let end = recorded_link::get_interval_end(&self.scenario, time);
        self.schedule_task(end, Task::FollowTrace(link));
        end
    }

    /// Emits an action only for a real change: a steady period is one without timeline rows.
    fn update_endpoint(&mut self, time: Instant, link: LinkId, update: impl FnOnce(&mut Endpoint)) {
        let Some(endpoint) = self.endpoints.get_mut(&link) else { return };
        let old_state = endpoint.get_state();
        update(endpoint);
        for kind in list_changes(&old_state, &endpoint.get_state()) {
            if self.endpoints[&link].is_alive {
                self.emit_action(time, link, kind);
            }
        }
    }

    fn apply_operation(&mut self, time: Instant, link: LinkId, operation: Operation, side: u32) {
        let (duration_s, effect) = match operation {
            Operation::Leave | Operation::Crash => {
                let is_crash = operation == Operation::Crash;
                self.stop_peer(
                    time,
                    link,
                    if is_crash { ActionKind::Crash } else { ActionKind::Leave },
                );
                self.endpoints.remove(&link);
                return;
            }
            Operation::Restart { duration_s } => {
                self.stop_peer(time, link, ActionKind::Crash);
                self.schedule_task(time + Duration::from_secs_f64(duration_s), Task::Restart(link));
                return;
            }
            Operation::Rebind => {
                self.update_endpoint(time, link, |endpoint| endpoint.rebind_count += 1);
                return;
            }
            Operation::Pause { duration_s } => (duration_s, Effect::Pause),
            Operation::Partition { duration_s, .. } => (duration_s, Effect::Side(side)),
            Operation::Misbehave { duration_s, fault } => (duration_s, Effect::Fault(fault)),
            Operation::CrossTraffic { duration_s, direction } => {
                (duration_s, Effect::CrossTraffic(direction))
            }
            Operation::ScaleLink { duration_s, uplink_factor, downlink_factor } => {
                (duration_s, Effect::ScaleFactors([uplink_factor, downlink_factor]))
            }
            Operation::SetLink { duration_s, uplink_kbps, downlink_kbps } => {
                (duration_s, Effect::PinnedKbps([uplink_kbps, downlink_kbps]))
            }
        };
        let end = time + Duration::from_secs_f64(duration_s);
        self.update_endpoint(time, link, |endpoint| endpoint.add_effect(end, effect));
        self.schedule_task(end, Task::ExpireEffects(link));
    }

    fn stop_peer(&mut self, time: Instant, link: LinkId, kind: ActionKind) {
        if let Some(endpoint) = self.endpoints.get_mut(&link) {
            endpoint.stop_process();
        }
        self.emit_action(time, link, kind);
    }
}

/// Returns the instant `seconds` after the start of a run.
pub fn convert_seconds(seconds: f64) -> Instant {
    Instant::ZERO + Duration::from_secs_f64(seconds)
}

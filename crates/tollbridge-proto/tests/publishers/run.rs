//! The execution of a schedule, and the record of what its requests have led to.

use std::collections::BTreeMap;

use fastrand::Rng;
use tollbridge_proto::stream::{Layout, Timeline};
use tollbridge_proto::{Duration, EndReport, Instant, Phase};
use tollbridge_sim::SimulatedSuite;

use crate::network::{Network, Topology};
use crate::node::read_clock;
use crate::schedule::{Action, Schedule};

const DAY_S: u64 = 86_400;
const UNIX_TIME: Duration = Duration::from_secs(20_000 * DAY_S);

/// A node's index, and when its process started.
pub type Process = (usize, Instant);

/// An end that a publisher has accepted or signed.
#[derive(Debug)]
pub struct End {
    pub requested_at: Instant,
    /// The publisher's stream time at the request, which identifies the end at an origin.
    pub stream_time: Duration,
    pub process: Process,
    /// The publishers and viewers that were in contact with the broadcast at the request.
    pub participants: Vec<usize>,
    pub is_confirmed: bool,
    /// When the first origin held it, and when all did.
    pub received_at: Instant,
    pub replicated_at: Instant,
    /// The disks that held it at the confirmation.
    pub replica_count: usize,
    /// The restarts of an origin with an empty disk since the request.
    pub lost_disk_count: usize,
}

/// A takeover request that a publisher has accepted.
#[derive(Debug)]
pub struct Selection {
    pub process: Process,
    pub requested_at: Instant,
    pub confirmed_at: Instant,
}

#[derive(Default)]
struct Disk {
    ends: Vec<EndReport>,
    saved_at: Instant,
    /// The revision and the ends that wait to be written, and when they had their ages.
    pending: Option<(tollbridge_proto::EndSnapshot, Instant)>,
    is_failing: bool,
}

pub struct Run {
    pub network: Network<SimulatedSuite>,
    pub ends: Vec<End>,
    pub selections: Vec<Selection>,
    /// The timelines on which a surviving process signed in the second before the repair, each with
    /// whether it was settled at that process.
    pub timelines_at_repair: Vec<(Timeline, bool)>,
    /// The publishers whose sources have ended or were asked to.
    ending_processes: Vec<Process>,
    disks: BTreeMap<usize, Disk>,
    /// The most that a publisher's wall clock is ahead, if nodes have one.
    max_wall_clock_error_s: Option<u64>,
    random: Rng,
}

impl Run {
    /// Starts a broadcast, and executes the actions of `schedule`.
    pub fn execute(schedule: &Schedule) -> Self {
        let [publisher_count, origin_count, viewer_count] = schedule.counts;
        let server_count = publisher_count + origin_count;
        let topology = Topology {
            origins: publisher_count..server_count,
            viewers: server_count..server_count + viewer_count,
            layout: Layout::new([20, 30, 40, 50, 60]).expect("the rates increase"),
            origin_upload: None,
            max_layer_count: 1,
            step: Duration::from_millis(20),
        };
        let mut run = Self {
            network: Network::new(topology, schedule.seed),
            ends: Vec::new(),
            ending_processes: Vec::new(),
            selections: Vec::new(),
            timelines_at_repair: Vec::new(),
            disks: (publisher_count..server_count)
                .filter(|_| schedule.has_disks)
                .map(|index| (index, Disk::default()))
                .collect(),
            // Only the wall clocks can order selections on two sides of a partition.
            max_wall_clock_error_s: schedule
                .has_disks
                .then_some(DAY_S * u64::from(schedule.is_connected)),
            random: Rng::with_seed(!schedule.seed),
        };
        run.network.noise = [(0.0, 0), (0.0, 0), (0.01, 2)][run.random.usize(..3)];
        [0].into_iter()
            .chain(publisher_count..server_count)
            .for_each(|index| run.start_node(index));
        run.run_for(schedule.warm_up_s - 1.0);
        (1..publisher_count)
            .chain(run.network.topology.viewers.clone())
            .for_each(|i| run.start_node(i));
        run.run_for(1.0);
        for (action, gap_s) in &schedule.actions {
            run.apply_action(action);
            run.run_for(*gap_s);
        }
        run
    }

    /// Ends every cut and pause, restarts what was killed, and gives every publisher a feed.
    pub fn repair_faults(&mut self) {
        self.apply_action(&Action::Heal);
        self.network.noise.0 = 0.0;
        self.timelines_at_repair.extend(self.network.nodes.values().filter_map(|node| {
            let (timeline, signed_at) = node.signed?;
            (read_clock(node.clock, self.network.now) - signed_at < Duration::from_secs(1))
                .then_some((timeline, node.peer.is_timeline_settled(self.network.now)))
        }));
        self.disks.values_mut().for_each(|disk| disk.is_failing = false);
        for index in 0..self.network.topology.viewers.end {
            match self.network.nodes.get_mut(&index) {
                Some(node) => node.source.has_chunk = true,
                None => self.start_node(index),
            }
            self.apply_action(&Action::Resume(index));
        }
    }

    /// Runs the network, and records what becomes of the ends and selections.
    pub fn run_for(&mut self, duration_s: f64) {
        if self.ending_processes.is_empty() && self.selections.is_empty() {
            return self.network.run_for(duration_s);
        }
        for _ in 0..(duration_s / 0.02).ceil() as usize {
            self.network.run_for(0.02);
            self.observe_ends();
            self.observe_selections();
            self.write_disks();
        }
    }

    /// Returns the ends in the memory of each running origin.
    pub fn list_held_ends(&mut self) -> Vec<Vec<EndReport>> {
        let now = self.network.now;
        let nodes = self.network.nodes.values_mut();
        nodes
            .filter_map(|node| {
                Some(node.peer.get_end_ledger_mut()?.list_reports(read_clock(node.clock, now)))
            })
            .collect()
    }

    fn write_disks(&mut self) {
        let now = self.network.now;
        for (index, disk) in &mut self.disks {
            let Some(node) = self.network.nodes.get_mut(index) else { continue };
            let ledger = node.peer.get_end_ledger_mut().expect("only origins have disks");
            let snapshot = ledger.poll_snapshot(read_clock(node.clock, now));
            disk.pending = snapshot.map(|snapshot| (snapshot, now)).or(disk.pending.take());
            if let Some((snapshot, made_at)) = disk.pending.take_if(|_| !disk.is_failing) {
                ledger.record_stored(snapshot.revision);
                (disk.ends, disk.saved_at) = (snapshot.ends, made_at);
            }
        }
    }

    fn observe_selections(&mut self) {
        let Network { nodes, now, .. } = &self.network;
        for selection in self.selections.iter_mut().filter(|own| own.confirmed_at == Instant::NEVER)
        {
            let node = nodes
                .get(&selection.process.0)
                .filter(|node| node.started_at == selection.process.1);
            if node.is_some_and(|node| node.check_takeover(*now) == Ok(true)) {
                selection.confirmed_at = *now;
            }
        }
    }

    fn observe_ends(&mut self) {
        let held_ends = self.list_held_ends();
        let Self { network, ends, disks, .. } = self;
        for &process in &self.ending_processes {
            let Some(node) =
                network.nodes.get(&process.0).filter(|node| node.started_at == process.1)
            else {
                continue;
            };
            match ends.iter_mut().find(|end| end.process == process) {
                Some(end) if node.has_ended && !end.is_confirmed => {
                    end.is_confirmed = true;
                    end.replica_count =
                        disks.values().filter_map(|disk| end.find_report(&disk.ends)).count();
                }
                None if network.last_chunk_times.contains_key(&process) => {
                    ends.push(End::new(network, process))
                }
                _ => {}
            }
        }
        for end in ends {
            let holder_count = held_ends.iter().filter_map(|held| end.find_report(held)).count();
            if holder_count > 0 {
                end.received_at = end.received_at.min(network.now);
            }
            if holder_count == network.topology.origins.len() {
                end.replicated_at = end.replicated_at.min(network.now);
            }
        }
    }

    pub fn apply_action(&mut self, action: &Action) {
        let now = self.network.now;
        match *action {
            Action::Restart(index) => self.start_node(index),
            Action::Reboot(index) => {
                self.reboot_origin(index, Duration::ZERO);
            }
            Action::ReplaceDisk(index) => {
                self.disks.insert(index, Disk::default());
                self.ends.iter_mut().for_each(|end| end.lost_disk_count += 1);
                self.start_node(index);
            }
            Action::ToggleDisk(index) => self.disks.entry(index).or_default().is_failing ^= true,
            Action::Kill(index) => self.kill_node(index),
            Action::KillServers => {
                (0..self.network.topology.origins.end).for_each(|i| self.kill_node(i))
            }
            Action::Resume(index) if self.network.nodes.contains_key(&index) => {
                self.network.resume_node(index);
            }
            Action::Split { side_mask, is_one_way } => self.split_network(side_mask, is_one_way),
            Action::RestartApart { publisher, origin } => {
                let side_mask = 1 << publisher | 1 << origin;
                self.apply_action(&Action::Split { side_mask, is_one_way: false });
                [publisher, origin].into_iter().for_each(|index| self.start_node(index));
            }
            Action::Cut(sender, receiver) => {
                _ = self.network.one_way_cuts.insert((sender, receiver))
            }
            Action::Heal => self.network.one_way_cuts.clear(),
            Action::Pause(index)
            | Action::Resume(index)
            | Action::ToggleFeed(index)
            | Action::ToggleFreeze(index)
            | Action::RequestTakeover(index)
            | Action::RequestEnd { publisher: index, .. }
            | Action::EndSource(index) => {
                let node = self.network.nodes.get_mut(&index);
                let Some(node) = node.filter(|node| node.socket_buffer.is_none()) else { return };
                let process = (index, node.started_at);
                let has_ended =
                    node.peer.get_status(read_clock(node.clock, now)).phase == Phase::Ended;
                match *action {
                    Action::Pause(_) => node.socket_buffer = Some(Vec::new()),
                    Action::ToggleFeed(_) => node.source.has_chunk ^= true,
                    Action::ToggleFreeze(_) => node.source.is_picture_frozen ^= true,
                    Action::RequestTakeover(_) => {
                        let selection =
                            Selection { process, requested_at: now, confirmed_at: Instant::NEVER };
                        self.selections.extend(node.request_takeover(now).ok().map(|()| selection));
                    }
                    _ if has_ended || self.ending_processes.contains(&process) => {}
                    Action::RequestEnd { buffered_count, .. } => {
                        if node.request_end(now, buffered_count).is_ok() {
                            self.ending_processes.push(process);
                            self.ends.push(End::new(&self.network, process));
                        }
                    }
                    _ => {
                        node.is_ending = true;
                        self.ending_processes.push(process);
                    }
                }
            }
        }
    }

    /// Restarts the host of the origin `index`, whose wall clock omits `lost_time` of the outage.
    pub fn reboot_origin(&mut self, index: usize, lost_time: Duration) {
        let disk = self.disks.entry(index).or_default();
        let wall_time = self.network.now - disk.saved_at - lost_time;
        disk.ends.iter_mut().for_each(|end| *end = end.add_reboot_time(Some(wall_time)));
        disk.saved_at = self.network.now;
        self.start_node(index);
    }

    fn split_network(&mut self, side_mask: u16, is_one_way: bool) {
        let node_count = self.network.topology.viewers.end;
        let is_inside = |index: &usize| side_mask >> index & 1 == 1;
        for inside in (0..node_count).filter(is_inside) {
            for outside in (0..node_count).filter(|index| !is_inside(index)) {
                self.network.one_way_cuts.insert((inside, outside));
                self.network.one_way_cuts.extend((!is_one_way).then_some((outside, inside)));
            }
        }
    }

    fn kill_node(&mut self, index: usize) {
        self.network.nodes.remove(&index);
        if self.network.topology.origins.contains(&index) && self.disks.is_empty() {
            self.ends.iter_mut().for_each(|end| end.lost_disk_count += 1);
        }
    }

    /// Starts a process on a host with any uptime, a drifting clock, and a wrong or missing state.
    fn start_node(&mut self, index: usize) {
        self.kill_node(index);
        let Self { network, random, .. } = self;
        let uptime = Duration::from_secs([0, 5, DAY_S][random.usize(..3)]);
        network.next_clock = (uptime, (random.f64() - 0.5) * 200e-6);
        let mut error_s = self.max_wall_clock_error_s.map(|_| 0);
        if network.topology.viewers.contains(&index) {
            network.start_viewer(index);
        } else if network.topology.origins.contains(&index) {
            network.start_origin(index);
            if let Some(disk) = self.disks.get_mut(&index) {
                let (elapsed, now) =
                    (network.now - disk.saved_at, read_clock(network.next_clock, network.now));
                let ends: Vec<_> =
                    disk.ends.iter().map(|end| end.add_elapsed_time(elapsed)).collect();
                let ledger = network.get_node(index).peer.get_end_ledger_mut();
                ledger.expect("it is an origin").restore_ends(now, &ends);
                disk.pending = None;
            }
        } else {
            let correct_s = DAY_S + network.get_time_s() as u64;
            let times_s = [correct_s, correct_s, correct_s + 3, 0, correct_s - 3_600, 365 * DAY_S];
            network.start_publisher(index, times_s[random.usize(..times_s.len())]);
            network.get_node(index).source.priority = [0, 100, 100, 200][random.usize(..4)];
            error_s = self.max_wall_clock_error_s.map(|max_s| random.u64(..=max_s));
        }
        network.get_node(index).unix_offset =
            error_s.map(|error_s| UNIX_TIME + Duration::from_secs(error_s) - uptime);
    }
}

impl End {
    fn new(network: &Network<SimulatedSuite>, process: Process) -> Self {
        let node = &network.nodes[&process.0];
        let is_participant =
            |index: &usize| matches!(network.get_phase(*index), Phase::Live | Phase::Standby);
        Self {
            requested_at: network.now,
            stream_time: node
                .peer
                .get_stream_time(read_clock(node.clock, network.now))
                .unwrap_or_default(),
            process,
            participants: network.nodes.keys().copied().filter(is_participant).collect(),
            is_confirmed: false,
            received_at: Instant::NEVER,
            replicated_at: Instant::NEVER,
            replica_count: 0,
            lost_disk_count: 0,
        }
    }

    /// Returns this end among `reports`.
    pub fn find_report<'a>(&self, reports: &'a [EndReport]) -> Option<&'a EndReport> {
        reports.iter().find(|report| report.stream_time == self.stream_time)
    }
}

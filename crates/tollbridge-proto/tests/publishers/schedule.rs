//! Random schedules of faults and requests, and their execution.

use std::collections::BTreeSet;

use fastrand::Rng;
use tollbridge_proto::stream::Layout;
use tollbridge_proto::{Duration, Instant, Phase};
use tollbridge_sim::SimulatedSuite;

use crate::network::{Network, Topology};
use crate::node::read_clock;

const DAY_S: u64 = 86_400;
/// The time after the start at which the first publisher's timeline is settled.
const WARM_UP_S: f64 = 3.6;

#[derive(Debug, Clone)]
pub enum Action {
    /// Starts a node anew.
    Restart(usize),
    Kill(usize),
    KillServers,
    Pause(usize),
    Resume(usize),
    /// Loses what the nodes of one mask send to the others, and in both directions unless one-way.
    Split {
        side_mask: u16,
        is_one_way: bool,
    },
    /// Cuts a publisher and an origin off from all others, and restarts both.
    RestartApart {
        publisher: usize,
        origin: usize,
    },
    /// Loses what one node sends to another.
    Cut(usize, usize),
    Heal,
    ToggleFeed(usize),
    ToggleFreeze(usize),
    RequestTakeover(usize),
    RequestEnd {
        publisher: usize,
        buffered_count: u32,
    },
    EndSource(usize),
}

/// The actions of one run, each with the seconds that follow it.
#[derive(Debug, Clone)]
pub struct Schedule {
    pub seed: u64,
    /// The numbers of publishers, origins and viewers.
    pub counts: [usize; 3],
    /// Whether every node that runs reaches every other.
    pub is_connected: bool,
    pub actions: Vec<(Action, f64)>,
}

/// An end that a publisher has accepted or signed.
#[derive(Debug)]
pub struct End {
    pub requested_at: Instant,
    /// The publisher, and when its process started.
    pub process: (usize, Instant),
    pub is_confirmed: bool,
    /// The origins that have reported the end, and have not restarted since.
    pub holders: BTreeSet<usize>,
    pub has_lost_origin: bool,
}

pub struct Run {
    pub network: Network<SimulatedSuite>,
    pub ends: Vec<End>,
    /// The publishers whose sources have ended or were asked to, and when each process started.
    pub ending_processes: Vec<(usize, Instant)>,
    /// The epochs that were being signed when the faults were repaired.
    pub epochs_at_repair: Vec<u64>,
    random: Rng,
}

impl Schedule {
    pub fn generate(seed: u64) -> Self {
        let mut random = Rng::with_seed(seed);
        let counts = [(); 3].map(|()| random.usize(2..=3));
        let (is_connected, has_ends) = (random.u8(..4) == 0, random.u8(..3) == 0);
        let node_count: usize = counts.iter().sum();
        let mut actions = Vec::new();
        for _ in 0..random.usize(1..=12) {
            let (node, publisher) = (random.usize(..node_count), random.usize(..counts[0]));
            let server = random.usize(..counts[0] + counts[1]);
            let action = match random.u8(..22) {
                0..3 => Action::Restart(server),
                3..5 => Action::Kill(server),
                5 => Action::KillServers,
                6 => Action::ToggleFeed(publisher),
                7 => Action::ToggleFreeze(publisher),
                8 => Action::RequestTakeover(publisher),
                9..11 if has_ends => {
                    Action::RequestEnd { publisher, buffered_count: random.u32(..6) }
                }
                11 if has_ends => Action::EndSource(publisher),
                9..12 => Action::Restart(server),
                _ if is_connected => Action::Restart(server),
                12 => Action::Restart(node),
                13 => Action::Pause(node),
                14 => Action::Resume(node),
                15..18 => {
                    Action::Split { side_mask: random.u16(..), is_one_way: random.u8(..3) == 0 }
                }
                18 => Action::Cut(node, server),
                19..21 => Action::RestartApart {
                    publisher,
                    origin: counts[0] + random.usize(..counts[1]),
                },
                _ => Action::Heal,
            };
            // Most faults overlap the recovery from the previous one, and some outlast every timeout.
            let max_gap_s = [0.0, 0.3, 1.2, 1.2, 3.0, 7.0][random.usize(..6)];
            actions.push((action, (max_gap_s * random.f64() * 100.0).round() / 100.0));
        }
        Self { seed, counts, is_connected, actions }
    }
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
            epochs_at_repair: Vec::new(),
            random: Rng::with_seed(!schedule.seed),
        };
        run.network.noise = [(0.0, 0), (0.0, 0), (0.01, 2)][run.random.usize(..3)];
        [0].into_iter()
            .chain(publisher_count..server_count)
            .for_each(|index| run.start_node(index));
        run.run_for(WARM_UP_S - 1.0);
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
        let publishers = self.network.nodes.range(..self.network.topology.origins.start);
        self.epochs_at_repair =
            publishers.filter_map(|(i, _)| self.network.get_status(*i).feed?.epoch).collect();
        for index in 0..self.network.topology.viewers.end {
            match self.network.nodes.get_mut(&index) {
                Some(node) => node.source.has_chunk = true,
                None => self.start_node(index),
            }
            self.apply_action(&Action::Resume(index));
        }
    }

    /// Runs the network, and records what becomes of the ends.
    pub fn run_for(&mut self, duration_s: f64) {
        if self.ending_processes.is_empty() {
            return self.network.run_for(duration_s);
        }
        for _ in 0..(duration_s / 0.02).ceil() as usize {
            self.network.run_for(0.02);
            self.observe_ends();
        }
    }

    fn observe_ends(&mut self) {
        let Self { network, ends, .. } = self;
        for &process in &self.ending_processes {
            let Some(node) =
                network.nodes.get(&process.0).filter(|node| node.started_at == process.1)
            else {
                continue;
            };
            match ends.iter_mut().find(|end| end.process == process) {
                Some(end) => end.is_confirmed |= node.has_ended,
                None if network.last_chunk_times.contains_key(&process) => {
                    ends.push(End::new(network.now, process))
                }
                None => {}
            }
        }
        // An origin's phase tells of an end only while there is just one.
        if let [end] = &mut ends[..] {
            let origins =
                network.topology.origins.clone().filter(|i| network.nodes.contains_key(i));
            let unknown: Vec<_> = origins.filter(|index| !end.holders.contains(index)).collect();
            end.holders
                .extend(unknown.into_iter().filter(|&i| network.get_phase(i) == Phase::Ended));
        }
    }

    fn apply_action(&mut self, action: &Action) {
        let (now, node_count) = (self.network.now, self.network.topology.viewers.end);
        match *action {
            Action::Restart(index) => self.start_node(index),
            Action::Kill(index) => self.kill_node(index),
            Action::KillServers => {
                (0..self.network.topology.origins.end).for_each(|i| self.kill_node(i))
            }
            Action::Resume(index) if self.network.nodes.contains_key(&index) => {
                self.network.resume_node(index);
            }
            Action::Split { side_mask, is_one_way } => {
                let is_inside = |index: &usize| side_mask >> index & 1 == 1;
                for inside in (0..node_count).filter(is_inside) {
                    for outside in (0..node_count).filter(|index| !is_inside(index)) {
                        self.network.one_way_cuts.insert((inside, outside));
                        self.network
                            .one_way_cuts
                            .extend((!is_one_way).then_some((outside, inside)));
                    }
                }
            }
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
                        _ = node.peer.request_takeover(read_clock(node.clock, now))
                    }
                    _ if has_ended || self.ending_processes.contains(&process) => {}
                    Action::RequestEnd { buffered_count, .. } => {
                        if node.request_end(now, buffered_count).is_ok() {
                            self.ending_processes.push(process);
                            self.ends.push(End::new(now, process));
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

    fn kill_node(&mut self, index: usize) {
        self.network.nodes.remove(&index);
        for end in self.ends.iter_mut().filter(|_| self.network.topology.origins.contains(&index)) {
            end.has_lost_origin = true;
            end.holders.remove(&index);
        }
    }

    /// Starts a process on a host with any uptime, a drifting clock, and a wrong or missing state.
    fn start_node(&mut self, index: usize) {
        self.kill_node(index);
        let Self { network, random, .. } = self;
        let uptime = Duration::from_secs([0, 5, DAY_S][random.usize(..3)]);
        network.next_clock = (uptime, (random.f64() - 0.5) * 200e-6);
        if network.topology.viewers.contains(&index) {
            network.start_viewer(index);
        } else if network.topology.origins.contains(&index) {
            network.start_origin(index);
        } else {
            let correct_s = DAY_S + network.get_time_s() as u64;
            let times_s = [correct_s, correct_s, correct_s + 3, 0, correct_s - 3_600, 365 * DAY_S];
            network.start_publisher(index, times_s[random.usize(..times_s.len())]);
            network.get_node(index).source.priority = [0, 100, 100, 200][random.usize(..4)];
        }
    }
}

impl End {
    fn new(requested_at: Instant, process: (usize, Instant)) -> Self {
        Self {
            requested_at,
            process,
            is_confirmed: false,
            holders: BTreeSet::new(),
            has_lost_origin: false,
        }
    }
}

//! Random schedules of two feeds and a slate, in which one source ends during a split.
//!
//! The end of a source must not stop a match that a feed of higher standing may carry on the other
//! side. The owner's end applies at once, and any other waits until the heal.

use fastrand::Rng;
use tollbridge_proto::Duration;
use tollbridge_proto::Phase;
use tollbridge_proto::stream::Layout;
use tollbridge_sim::SimulatedSuite;

use crate::invariants::{Verdict, check_seeds};
use crate::network::{Network, Topology};
use crate::source_ends::{run_until_exit, split_nodes};

const FEEDS: [usize; 2] = [0, 1];
const SLATE: usize = 2;
const PUBLISHER_COUNT: usize = 3;
/// Every takeover completes within this time.
const TAKEOVER_S: f64 = 5.0;

struct SplitRun {
    network: Network<SimulatedSuite>,
    random: Rng,
    /// The actions so far, for the message of a failure.
    history: Vec<String>,
}

#[test]
fn random_source_ends_in_a_split_stop_only_their_own_broadcast() {
    check_seeds(|seed| {
        let mut run = SplitRun::new(seed);
        run.check_source_end().map_err(|error| format!("{error}\n  seed {seed}: {:?}", run.history))
    });
}

impl SplitRun {
    fn new(seed: u64) -> Self {
        let mut random = Rng::with_seed(seed);
        let server_count = PUBLISHER_COUNT + random.usize(2..=4);
        let topology = Topology {
            origins: PUBLISHER_COUNT..server_count,
            viewers: server_count..server_count + 2,
            layout: Layout::new([20, 30, 40, 50, 60]).expect("the rates increase"),
            origin_upload: None,
            max_layer_count: 1,
            step: Duration::from_millis(20),
        };
        let mut network = Network::new(topology, seed);
        network.noise = [(0.0, 0), (0.01, 2)][random.usize(..2)];
        network.start_origins();
        network.start_viewers();
        Self { network, random, history: Vec::new() }
    }

    fn check_source_end(&mut self) -> Verdict {
        let owner = self.run_before_split();
        let origins = self.network.topology.origins.clone();
        let node_count = self.network.topology.viewers.end;
        let mut side: Vec<_> = (origins.start..self.random.usize(origins.start + 1..origins.end))
            .chain([origins.end])
            .collect();
        side.extend((0..PUBLISHER_COUNT).filter(|_| self.random.bool()));
        self.history.push(format!("split {side:?} of {node_count} nodes"));
        split_nodes(&mut self.network, &side, node_count);
        let is_same_side = |own: usize, other: usize| side.contains(&own) == side.contains(&other);
        let has_origin_restarted = self.run_in_split(is_same_side);

        let live = self.list_live_publishers();
        let Some(&publisher) = self.random.choice(&live) else { return Ok(()) };
        self.history.push(format!("end {publisher} of {live:?}, with owner {owner:?}"));
        let own_origin_count = origins.clone().filter(|&i| is_same_side(publisher, i)).count();
        let has_standing = publisher != SLATE
            && owner.map_or(own_origin_count * 2 > origins.len(), |i| is_same_side(publisher, i));
        run_until_exit(&mut self.network, publisher, TAKEOVER_S);
        let has_ended_in_split = !self.network.last_chunk_times.is_empty();
        match has_ended_in_split {
            true if !has_standing => return Err("a false end in the split".into()),
            false if owner == Some(publisher) && !has_origin_restarted => {
                return Err("the end of the owner waits".into());
            }
            _ => {}
        }

        self.network.cuts.clear();
        run_until_exit(&mut self.network, publisher, 15.0);
        let is_other_feed = |index: &usize| *index != publisher && FEEDS.contains(index);
        let must_continue = !has_ended_in_split && live.iter().any(is_other_feed);
        let must_end = has_ended_in_split || !self.network.nodes.keys().any(is_other_feed);
        for viewer in self.network.topology.viewers.clone() {
            match self.network.nodes[&viewer].has_ended {
                true if must_continue => return Err("a false end after the heal".into()),
                false if must_end => return Err("the end is lost".into()),
                _ => {}
            }
        }
        Ok(())
    }

    /// Starts and interrupts publishers until one is live. Returns the last feed that was.
    fn run_before_split(&mut self) -> Option<usize> {
        let (mut owner, mut step_count) = (None, self.random.usize(1..=5));
        while step_count > 0 || self.list_live_publishers().is_empty() {
            let publisher =
                if step_count > 0 { self.random.usize(..PUBLISHER_COUNT) } else { SLATE };
            if !self.enable_publisher(publisher) {
                self.interrupt_publisher(publisher);
            }
            self.network.run_for(TAKEOVER_S);
            owner = self.list_live_publishers().into_iter().find(|&index| index != SLATE).or(owner);
            step_count = step_count.saturating_sub(1);
        }
        owner
    }

    /// Enables publishers, and may restart an origin beside one that has run since before the split.
    /// Returns whether it did.
    fn run_in_split(&mut self, is_same_side: impl Fn(usize, usize) -> bool) -> bool {
        let origin = self.random.usize(self.network.topology.origins.clone());
        let pauses: Vec<_> = (self.network.nodes.range(..PUBLISHER_COUNT))
            .filter(|(index, _)| is_same_side(**index, origin))
            .map(|(_, node)| node.socket_buffer.is_some())
            .collect();
        // A publisher that was paused or is new has only the origin's evidence: a known issue.
        let can_restart = !pauses.is_empty() && !pauses.contains(&true);
        let mut has_origin_restarted = false;
        for _ in 0..self.random.usize(..=4) {
            let gap_s = self.random.f64() * TAKEOVER_S;
            self.history.push(format!("{gap_s:.2} s"));
            self.network.run_for(gap_s);
            let publisher = self.random.usize(..PUBLISHER_COUNT);
            if !self.enable_publisher(publisher) && can_restart {
                self.history.push(format!("restart {origin}"));
                self.network.start_origin(origin);
                has_origin_restarted = true;
            }
        }
        self.network.run_for(2.0 * TAKEOVER_S);
        has_origin_restarted
    }

    /// Starts or resumes the publisher `index`, or gives it a feed. Returns false if it has one.
    fn enable_publisher(&mut self, index: usize) -> bool {
        match self.network.nodes.get_mut(&index) {
            None => {
                self.network.start_publisher(index, 0);
                self.network.get_node(index).source.priority = if index == SLATE { 0 } else { 100 };
            }
            Some(node) if node.socket_buffer.is_some() => self.network.resume_node(index),
            Some(node) if !node.source.has_chunk => node.source.has_chunk = true,
            Some(_) => return false,
        }
        self.history.push(format!("enable {index}"));
        true
    }

    fn interrupt_publisher(&mut self, index: usize) {
        let action = ["kill", "pause", "disconnect"][self.random.usize(..3)];
        self.history.push(format!("{action} {index}"));
        match action {
            "kill" => _ = self.network.nodes.remove(&index),
            "pause" => self.network.get_node(index).socket_buffer = Some(Vec::new()),
            _ => self.network.get_node(index).source.has_chunk = false,
        }
    }

    fn list_live_publishers(&self) -> Vec<usize> {
        let indices = self.network.nodes.range(..PUBLISHER_COUNT).map(|(&index, _)| index);
        indices.filter(|&index| self.network.get_phase(index) == Phase::Live).collect()
    }
}

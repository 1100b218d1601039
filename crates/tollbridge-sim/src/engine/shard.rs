//! A set of nodes that one thread runs at a time.

use tollbridge_netem::records::RunRecords;
use tollbridge_proto::{Duration, Instant};

use super::node::{Command, Context, Node};
use super::packet::{Envelope, Router, ShardMap, prefetch_bytes};
use crate::SimulatedPeer;

/// One step of all shards.
///
/// A node whose access delay exceeds the smallest one by `slack` cannot affect others until `slack`
/// later, and knows its input `slack` further ahead. It therefore waits until it has an event
/// before `frontier - slack`, and then runs to `frontier + slack`. A slow link thus handles tens of
/// packets per visit while its state is in cache.
#[derive(Debug, Clone, Copy)]
pub struct Window {
    /// The time up to which the nodes with the smallest delay run.
    pub frontier: Instant,
    /// No node runs beyond this time. Once `frontier` reaches it, every node runs up to it.
    pub end: Instant,
}

pub struct Shard<P> {
    shard_map: ShardMap,
    min_delay: Duration,
    /// What each window scans, apart from the nodes so that the scan stays in cache.
    schedules: Vec<Schedule>,
    /// Scratch space for the nodes that run in one window.
    due_indices: Vec<usize>,
    pub nodes: Vec<Option<Node<P>>>,
    /// Swapped with the shard's mailbox, so that both keep their allocations.
    pub arrivals: Vec<Envelope>,
    pub records: RunRecords,
}

struct Schedule {
    next_event: Instant,
    slack: Duration,
    inbox: Vec<Envelope>,
}

impl<P: SimulatedPeer> Shard<P> {
    pub fn new(shard_map: ShardMap, min_delay: Duration, records: RunRecords) -> Self {
        let (schedules, nodes, arrivals) = (Vec::new(), Vec::new(), Vec::new());
        Self { shard_map, min_delay, schedules, due_indices: Vec::new(), nodes, arrivals, records }
    }

    /// Queues `command` for the node at `index`, which `create_node` makes if it is absent.
    pub fn push_command(
        &mut self,
        index: usize,
        time: Instant,
        command: Command,
        create_node: impl FnOnce() -> Node<P>,
    ) {
        while self.nodes.len() <= index {
            self.nodes.push(None);
            let (next_event, slack) = (Instant::NEVER, Duration::ZERO);
            self.schedules.push(Schedule { next_event, slack, inbox: Vec::new() });
        }
        let node = self.nodes[index].get_or_insert_with(create_node);
        node.push_command(time, command);
        let schedule = &mut self.schedules[index];
        schedule.next_event = schedule.next_event.min(time);
        schedule.slack = node.delay - self.min_delay;
    }

    pub fn run_window(&mut self, window: Window, router: &mut Router) {
        for mut envelope in self.arrivals.drain(..) {
            let (_, index) = self.shard_map.locate_link(envelope.destination);
            if let Some(schedule) = self.schedules.get_mut(index) {
                envelope.time += self.min_delay + schedule.slack;
                schedule.next_event = schedule.next_event.min(envelope.time);
                schedule.inbox.push(envelope);
            }
        }
        let is_last = window.frontier >= window.end;
        let mut due_indices = std::mem::take(&mut self.due_indices);
        due_indices.extend(self.schedules.iter().enumerate().filter_map(|(index, schedule)| {
            let threshold = if is_last { window.end } else { window.frontier - schedule.slack };
            (schedule.next_event < threshold).then_some(index)
        }));
        // A software pipeline: each node is loaded in two stages while those before it run.
        for position in 0..due_indices.len() + 2 {
            let get_index = |lag| due_indices.get(position.checked_sub(lag)?).copied();
            if let Some(index) = get_index(0) {
                prefetch_bytes(&self.nodes[index], size_of::<Node<P>>());
            }
            if let Some(index) = get_index(1) {
                self.schedules[index].inbox.iter().for_each(|entry| entry.packet.prefetch_start());
                self.nodes[index].iter().for_each(Node::prefetch_state);
            }
            if let Some(index) = get_index(2) {
                self.run_node(index, window, router);
            }
        }
        due_indices.clear();
        self.due_indices = due_indices;
    }

    fn run_node(&mut self, index: usize, window: Window, router: &mut Router) {
        let schedule = &mut self.schedules[index];
        let end = window.end.min(window.frontier + schedule.slack);
        let mut context = Context { router, records: &mut self.records };
        schedule.next_event = match &mut self.nodes[index] {
            Some(node) => node.run_until(end, &mut schedule.inbox, &mut context),
            None => {
                schedule.inbox.clear();
                Instant::NEVER
            }
        };
    }
}

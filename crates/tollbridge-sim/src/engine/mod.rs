//! Conservative parallel discrete-event simulation of peers on access links.
//!
//! No packet crosses the network faster than the lookahead, so within a window of that length the
//! nodes are independent. Each node handles its own events in an order that is fixed by their times
//! and sources, which makes the result independent of shards, threads and windows.

mod clock;
mod late_reader;
mod node;
mod packet;
mod process;
mod runtime;
mod schedule;
mod shard;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use rayon_core::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use tollbridge_netem::records::{RunInfo, RunRecords};
use tollbridge_netem::{CoreNetwork, LinkId, LinkProfile, Scenario};
use tollbridge_proto::{Duration, Instant};

pub use clock::Clock;
pub use late_reader::ReadTiming;
pub use node::{Command, Node, TICK};
use packet::{Envelope, Router, ShardMap};
pub use runtime::RuntimeSetup;
use schedule::WindowSchedule;
use shard::{Shard, Window};

use crate::SimulatedPeer;

/// The core delay is raised if a scenario allows a packet to cross the network faster than this.
const MIN_LOOKAHEAD: Duration = Duration::from_micros(250);
/// More shards balance the load better, and cost more mailbox locks per window.
const SHARDS_PER_THREAD: usize = 8;
/// Below this, a thread spends more time on synchronization than on its peers.
const MIN_VIEWERS_PER_THREAD: usize = 16;

pub struct Engine<P> {
    shard_map: ShardMap,
    lookahead: Duration,
    shards: Vec<CachePadded<Mutex<Shard<P>>>>,
    /// The packets on their way to each shard.
    mailboxes: Vec<CachePadded<Mutex<Vec<Envelope>>>>,
    routers: Vec<CachePadded<Mutex<Router>>>,
    /// `None` runs everything on the caller's thread.
    pool: Option<ThreadPool>,
}

impl<P: SimulatedPeer> Engine<P> {
    pub fn new(
        scenario: &Scenario,
        run: &RunInfo,
        thread_count: usize,
    ) -> Result<Self, ThreadPoolBuildError> {
        let thread_count =
            thread_count.min(scenario.viewers as usize / MIN_VIEWERS_PER_THREAD).max(1);
        let shard_count = if thread_count == 1 {
            1
        } else {
            (thread_count * SHARDS_PER_THREAD).next_power_of_two()
        };
        let shard_map = ShardMap { shard_bits: shard_count.ilog2() };
        let core = CoreNetwork::new(scenario);
        let min_delay = LinkProfile::get_min_delay(scenario);
        let min_latency = min_delay * 2 + core.get_min_delay();
        let create_shard = || Shard::new(shard_map, min_delay, RunRecords::new(run.clone()));
        let create_router = || Router::new(scenario, MIN_LOOKAHEAD - min_latency, shard_map);
        let create_pool = || ThreadPoolBuilder::new().num_threads(thread_count).build();
        Ok(Self {
            shard_map,
            lookahead: min_latency.max(MIN_LOOKAHEAD),
            shards: create_locks(shard_count, create_shard),
            mailboxes: create_locks(shard_count, Vec::new),
            routers: create_locks(thread_count, create_router),
            pool: (thread_count > 1).then(create_pool).transpose()?,
        })
    }

    /// Queues `command` for `link`. `time` must not precede the end of the last run.
    pub fn push_command(
        &mut self,
        scenario: &Scenario,
        time: Instant,
        link: LinkId,
        command: Command,
    ) {
        let (shard_index, index) = self.shard_map.locate_link(link);
        self.shards[shard_index]
            .get_mut()
            .push_command(index, time, command, || Node::new(time, link, scenario));
    }

    /// Returns `inspect` of the node on `link`, if the link was ever used.
    pub fn inspect_node<T>(&self, link: LinkId, inspect: impl FnOnce(&Node<P>) -> T) -> Option<T> {
        let (shard_index, index) = self.shard_map.locate_link(link);
        self.shards[shard_index].lock().nodes.get(index)?.as_ref().map(inspect)
    }

    /// Returns the number of packets sent so far.
    pub fn count_packets(&self) -> u64 {
        let count_sent = |node: &Node<P>| node.uplink.get_counters().offered_packet_count;
        let count_shard =
            |shard: &Shard<P>| shard.nodes.iter().flatten().map(count_sent).sum::<u64>();
        self.shards.iter().map(|shard| count_shard(&shard.lock())).sum()
    }

    /// Runs every node from `start`, where all of them are, up to but excluding `end`.
    pub fn run_interval(&mut self, start: Instant, end: Instant) {
        let schedule = WindowSchedule::new(self.shards.len(), self.routers.len());
        let run_thread = |thread_index| {
            let run = AssertUnwindSafe(|| self.run_windows(&schedule, thread_index, start, end));
            if let Err(panic) = catch_unwind(run) {
                schedule.abort_windows();
                resume_unwind(panic);
            }
        };
        match &self.pool {
            Some(pool) => drop(pool.broadcast(|context| run_thread(context.index()))),
            None => run_thread(0),
        }
    }

    /// Ends every process at `now`, and adds all rows to `records`.
    pub fn collect_records(mut self, now: Instant, records: &mut RunRecords) {
        let finish_shard = |shard: &mut Shard<P>| {
            for mut node in shard.nodes.drain(..).flatten() {
                node.stop_process(now, &mut shard.records);
            }
        };
        let shards = self.shards.iter_mut().map(|shard| shard.get_mut());
        match &self.pool {
            Some(pool) => pool.scope(|scope| shards.for_each(|s| scope.spawn(|_| finish_shard(s)))),
            None => shards.for_each(finish_shard),
        }
        for shard in self.shards {
            records.merge(shard.into_inner().into_inner().records);
        }
    }

    fn run_windows(
        &self,
        schedule: &WindowSchedule,
        thread_index: usize,
        start: Instant,
        end: Instant,
    ) {
        let window_count = (end - start).as_micros().div_ceil(self.lookahead.as_micros()) as usize;
        let mut router = self.routers[thread_index].lock();
        let mut window_index = 0;
        while window_index < window_count {
            let window =
                Window { frontier: start + self.lookahead * (window_index as u64 + 1), end };
            let mut shard_count = 0;
            for shard_index in schedule.claim_shards(window_index, thread_index) {
                let mut shard = self.shards[shard_index].lock();
                std::mem::swap(&mut shard.arrivals, &mut self.mailboxes[shard_index].lock());
                shard.run_window(window, &mut router);
                shard_count += 1;
            }
            self.flush_outboxes(&mut router, thread_index);
            window_index = schedule.finish_shards(window_index, shard_count);
        }
    }

    /// A shard that is still to run in this window may see these packets early, which is harmless:
    /// none is due before the next window.
    fn flush_outboxes(&self, router: &mut Router, thread_index: usize) {
        // Threads start at different mailboxes, so that they do not queue for the same locks.
        let first_index = thread_index * self.mailboxes.len() / self.routers.len();
        for index in (first_index..self.mailboxes.len()).chain(0..first_index) {
            if !router.outboxes[index].is_empty() {
                self.mailboxes[index].lock().append(&mut router.outboxes[index]);
            }
        }
    }
}

fn create_locks<T>(count: usize, create_value: impl Fn() -> T) -> Vec<CachePadded<Mutex<T>>> {
    (0..count).map(|_| CachePadded::new(Mutex::new(create_value()))).collect()
}

//! Thousands of viewers of the base layer in one process. Each is a real node with its own key and
//! address.

use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tollbridge_proto::StreamDescriptor;

use crate::joins::{Client, create_polled_viewer};

const THREAD_COUNT: u32 = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(16);
const TALLY_INTERVAL: Duration = Duration::from_millis(500);
const JOIN_DURATION: Duration = Duration::from_secs(10);
const FIRST_IP: Ipv4Addr = Ipv4Addr::new(127, 2, 0, 1);

/// The chunks of all viewers so far.
#[derive(Default)]
pub struct ChunkCounts {
    pub played_count: AtomicU64,
    pub skipped_count: AtomicU64,
}

/// Runs `viewer_count` viewers, which join over [`JOIN_DURATION`], until `measure` returns.
pub fn run_crowd(
    descriptor: &StreamDescriptor,
    select_client: impl Fn(u32) -> Client + Sync,
    viewer_count: u32,
    measure: impl FnOnce(&ChunkCounts) + Send,
) {
    let counts = ChunkCounts::default();
    let started_at = Instant::now();
    let run_thread = |first_index, is_done: &dyn Fn() -> bool| {
        let mut indices = (first_index..viewer_count).step_by(THREAD_COUNT as usize).peekable();
        let (mut nodes, mut tallied_at) = (Vec::new(), started_at);
        while !is_done() {
            let now = Instant::now();
            let is_due = |index: &u32| started_at + JOIN_DURATION * *index / viewer_count <= now;
            while let Some(index) = indices.next_if(is_due) {
                let ip = Ipv4Addr::from_bits(FIRST_IP.to_bits() + index);
                nodes.push((create_polled_viewer(descriptor, select_client(index), ip), (0, 0)));
            }
            nodes.iter_mut().for_each(|(node, _)| assert!(node.run_once().unwrap()));
            if now - tallied_at >= TALLY_INTERVAL {
                tallied_at = now;
                for (node, tallied) in &mut nodes {
                    let counters = node.get_status().counters;
                    let totals = (counters.played_chunk_count, counters.skipped_chunk_count);
                    counts.played_count.fetch_add(totals.0 - tallied.0, Ordering::Relaxed);
                    counts.skipped_count.fetch_add(totals.1 - tallied.1, Ordering::Relaxed);
                    *tallied = totals;
                }
            }
            std::thread::sleep(POLL_INTERVAL.saturating_sub(now.elapsed()));
        }
    };
    std::thread::scope(|scope| {
        let measurement = scope.spawn(|| measure(&counts));
        let is_done = || measurement.is_finished();
        std::thread::scope(|scope| {
            for first_index in 0..THREAD_COUNT {
                scope.spawn(move || run_thread(first_index, &is_done));
            }
        });
    });
}

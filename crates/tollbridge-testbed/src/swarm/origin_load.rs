//! An origin process's measurement of its own load.

use rustix::time::{ClockId, clock_gettime};
use tollbridge_netem::records::OriginLoadRow;
use tollbridge_node::read_clock;
use tollbridge_proto::{Instant, Load};

use crate::emulator::EmulatorHealth;

/// The totals at one moment. It must be taken on the event loop's thread.
#[derive(Debug, Clone, Copy)]
pub struct LoadSample {
    taken_at: Instant,
    /// CPU time, unlike the loop's busy time, does not grow while a busy host withholds the core.
    thread_cpu_s: f64,
    load: Load,
}

impl LoadSample {
    pub fn take(load: Load) -> Self {
        Self {
            taken_at: read_clock(),
            thread_cpu_s: read_cpu_seconds(ClockId::ThreadCPUTime),
            load,
        }
    }

    /// Returns the interval since `previous`, without its time and peer.
    pub fn build_row(&self, previous: &Self, health: &EmulatorHealth) -> OriginLoadRow {
        let (load, previous_load) = (self.load, previous.load);
        // The sample before an exit may follow the previous one at once.
        let interval_s = (self.taken_at - previous.taken_at).as_secs_f64().max(0.5);
        let worker_s = (load.worker_busy_us - previous_load.worker_busy_us) as f64 / 1e6;
        let shard_s = (load.shard_busy_us - previous_load.shard_busy_us) as f64 / 1e6;
        let compute_share = |busy_s: f64| (busy_s / interval_s * 1e3).round().min(1e3) as f32 / 1e3;
        OriginLoadRow {
            loop_cpu_share: compute_share(self.thread_cpu_s - previous.thread_cpu_s),
            sender_cpu_share: compute_share(shard_s / f64::from(load.shard_count.max(1))),
            worker_cpu_share: compute_share(worker_s / f64::from(load.worker_count.max(1))),
            datagram_count: health.lateness_ms.get_sample_count() + health.dropped_packet_count,
            socket_drop_count: health.dropped_packet_count,
            max_wait_ms: health.lateness_ms.get_percentile(100.0).unwrap_or(0).into(),
            handshake_count: load.handshakes.key_exchange_count
                - previous_load.handshakes.key_exchange_count,
            ..OriginLoadRow::default()
        }
    }
}

pub fn read_cpu_seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

//! Whether the hosts of a swarm, and not the emulated links, were the limit.

use std::collections::BTreeMap;

use serde::Serialize;
use tollbridge_netem::records::HostRow;

use super::metrics::{divide, get_percentile, round_to};

/// A host is overloaded during an interval above this CPU share or this lateness.
const MAX_CPU_SHARE: f32 = 0.95;
const MAX_LATENESS_P99_MS: f32 = 12.0;
/// A host is a limit if it is overloaded in over this share of its intervals,
const MAX_OVERLOADED_SHARE: f64 = 0.05;
/// or if its sockets drop over this share of its packets.
const MAX_DROP_SHARE: f64 = 0.001;

/// A summary of `hosts.csv`. Percentiles are over the sampling intervals of all hosts.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct HostHealth {
    /// Whether any host was a limit, so that the metrics understate the protocol.
    pub is_host_limited: bool,
    /// Number of hosts.
    pub host_count: usize,
    /// Of those, the hosts that were a limit.
    pub limited_host_count: usize,
    /// The median CPU share.
    pub cpu_share_p50: Option<f64>,
    /// The 95th percentile of the CPU share.
    pub cpu_share_p95: Option<f64>,
    /// The 95th percentile of each interval's 99th percentile of emulator lateness.
    pub lateness_p99_ms: Option<f64>,
    /// The largest lateness.
    pub lateness_max_ms: Option<f64>,
    /// Packets dropped at full socket buffers.
    pub socket_drop_count: u64,
    /// The same over all packets.
    pub socket_drop_share: Option<f64>,
}

/// Summarizes `rows`, or returns `None` if there are none.
pub fn assess_hosts(rows: &[HostRow]) -> Option<HostHealth> {
    let mut hosts = BTreeMap::<_, Vec<_>>::new();
    for row in rows {
        hosts.entry(row.host).or_default().push(*row);
    }
    let limited_host_count = hosts.values().filter(|rows| is_limited(rows)).count();
    let get_row_percentile = |get_value: fn(&HostRow) -> f32, percent| {
        let values = rows.iter().map(|row| get_value(row).into());
        get_percentile(values, percent).map(|value| round_to(value, 3))
    };
    (!rows.is_empty()).then(|| HostHealth {
        is_host_limited: limited_host_count > 0,
        host_count: hosts.len(),
        limited_host_count,
        cpu_share_p50: get_row_percentile(|row| row.cpu_share, 50.0),
        cpu_share_p95: get_row_percentile(|row| row.cpu_share, 95.0),
        lateness_p99_ms: get_row_percentile(|row| row.lateness_p99_ms, 95.0),
        lateness_max_ms: get_row_percentile(|row| row.lateness_max_ms, 100.0),
        socket_drop_count: rows.iter().map(|row| row.socket_drop_count).sum(),
        socket_drop_share: get_drop_share(rows),
    })
}

fn is_limited(rows: &[HostRow]) -> bool {
    let is_overloaded =
        |row: &&HostRow| row.cpu_share > MAX_CPU_SHARE || row.lateness_p99_ms > MAX_LATENESS_P99_MS;
    let overloaded_share = rows.iter().filter(is_overloaded).count() as f64 / rows.len() as f64;
    overloaded_share > MAX_OVERLOADED_SHARE || get_drop_share(rows) > Some(MAX_DROP_SHARE)
}

fn get_drop_share(rows: &[HostRow]) -> Option<f64> {
    let drop_count = rows.iter().map(|row| row.socket_drop_count as f64).sum();
    divide(drop_count, rows.iter().map(|row| row.packet_count as f64).sum())
}

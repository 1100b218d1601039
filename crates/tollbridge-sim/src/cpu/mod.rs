//! The processor time of an origin: what each operation costs, and the threads that pay it.
//!
//! An origin with `cpu_factor` below 1 stands for a full-size one whose audience is larger by the
//! inverse of that factor. Work for viewers is slower, and buffers and budgets are smaller, in that
//! proportion. The feed is the same at any audience, and keeps its cost.

mod costs;
mod event_loop;
mod shards;
mod socket;
mod thread;
mod workers;

use std::net::{IpAddr, SocketAddr};

pub use costs::CpuCosts;
pub use event_loop::EventLoop;
use tollbridge_netem::LinkId;

/// The processor of an origin.
#[derive(Debug, Clone, Copy)]
pub struct OriginCpu {
    pub costs: CpuCosts,
    /// The scenario's `origins.cpu_factor`.
    pub factor: f64,
    /// The scenario's `origins.handshake_workers`. It has as many shards.
    pub worker_count: u32,
}

impl OriginCpu {
    /// Returns the number of datagrams of a full-size origin that one to or from `address` stands
    /// for.
    fn get_weight(&self, address: SocketAddr) -> f64 {
        let is_feed = matches!(address.ip(), IpAddr::V4(ip) if LinkId::from_ip(ip).is_some_and(LinkId::is_publisher));
        if is_feed { 1.0 } else { 1.0 / self.factor }
    }
}

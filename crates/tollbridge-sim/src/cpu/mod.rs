//! The processor time of an origin: what each operation costs, and the event loop that pays it.
//!
//! An origin with `cpu_factor` below 1 stands for a full-size one whose audience is larger by the
//! inverse of that factor. Work for viewers is slower, and buffers are smaller, in that proportion.
//! The feed is the same at any audience, and keeps its cost.

mod costs;
mod event_loop;
mod thread;

pub use costs::CpuCosts;
pub use event_loop::{EventLoop, OriginCpu};

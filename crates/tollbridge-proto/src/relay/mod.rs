//! The data plane's queues: what waits to be sent, and what is being asked for again.

mod repair;
mod send_queue;

pub use repair::{Repair, Repairs};
pub use send_queue::{SendQueue, Transfer};

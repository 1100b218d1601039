//! The data plane's queues: what waits to be sent, and what is being asked for again.

mod loss_meter;
mod repair;
mod send_queue;

pub use loss_meter::LossMeter;
pub use repair::{Repair, Repairs};
pub use send_queue::{SendQueue, Transfer};

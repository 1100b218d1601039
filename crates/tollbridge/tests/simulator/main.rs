//! The commands that run the simulator, and the metrics that the protocol must keep in it.

mod audiences;
mod evaluate;
mod regression;
mod simulate;
mod support;
mod timing;

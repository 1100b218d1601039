//! Tests of the stream's data structures through their public interface.

mod fixture;
mod format;
mod playout;
mod store;
mod synthetic;

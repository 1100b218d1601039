//! Tests of the stream's data structures through their public interface.

mod epochs;
mod fixture;
mod format;
mod playout;
mod store;
mod synthetic;

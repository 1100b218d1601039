//! Whole peers on paths that are dead, slow or narrow, and with origins that change their address.
#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

mod addresses;
mod dormancy;
mod limits;
mod network;
mod round_trips;
mod states;
mod still_picture;

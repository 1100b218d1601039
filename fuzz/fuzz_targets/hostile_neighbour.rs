//! A neighbour with valid sessions sends arbitrary plaintext to a live origin and its viewers.
#![no_main]

#[path = "../../crates/tollbridge-proto/tests/overlay/common/mod.rs"]
mod common;

type TestSuite = tollbridge_sim::SimulatedSuite;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    common::script::run_script(bytes);
});

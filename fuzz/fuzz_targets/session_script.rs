//! Drives three session layers through loss, replay, spoofing, mutation and restarts.
#![no_main]

#[path = "../../crates/tollbridge-proto/tests/sessions/common/script.rs"]
mod script;

/// Far faster than real cryptography, and it lets mutated control messages reach their parser.
type TestSuite = tollbridge_sim::SimulatedSuite;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| script::run_script(bytes));

//! Cheap cryptography with the wire sizes of the real one.

mod session;
mod stream;

pub use session::count_key_exchanges;

/// Detects accidental and injected corruption, but offers no security.
#[derive(Debug, Clone, Copy)]
pub struct SimulatedSuite;

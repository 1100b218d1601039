//! The session layer with real cryptography. `tollbridge-sim` runs `common` with its own suite.

mod common;
mod cryptography;

type TestSuite = tollbridge_proto::StandardSuite;

//! Parallel, deterministic, packet-level simulator of Tollbridge peers.

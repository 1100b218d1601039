//! Scenarios and the link and NAT model of the Tollbridge testbed.

pub mod records;

//! Tests of each component.

mod advertiser;
mod discovery;
mod introducer;
mod neighbours;
mod origin_selector;
mod signalling;

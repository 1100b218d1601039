//! Tests of each component.

mod discovery;
mod neighbours;
mod origin_selector;
mod reachability;

//! Tests of each component.

mod address_monitor;
mod advertiser;
mod detachment;
mod discovery;
mod introducer;
mod neighbours;
mod origin_selector;
mod relay_table;
mod signalling;
mod update_exchange;

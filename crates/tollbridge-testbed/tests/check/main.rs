//! Tests of the checker and the report on generated records.

mod agreement;
mod files;
mod fixtures;
mod groups;
mod peer_metrics;
mod phases;
mod planning;
mod promises;
mod report;

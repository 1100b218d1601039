//! Writes an `[[event]]` table.

use serde::ser::{Serialize, SerializeMap, Serializer};

use super::run_info::build_marker;
use super::{Amount, Event, EventKind, MISBEHAVIOUR_MODES, Operation, Selector};

impl Serialize for Event {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut table = serializer.serialize_map(None)?;
        table.serialize_entry("at_s", &self.at_s)?;
        table.serialize_entry("action", &build_marker(self).action)?;
        match &self.kind {
            EventKind::Join { fraction, over_s } => {
                table.serialize_entry("fraction", fraction)?;
                table.serialize_entry("over_s", over_s)?;
            }
            EventKind::Churn { duration_s, fraction_per_minute, crash_share } => {
                table.serialize_entry("duration_s", duration_s)?;
                table.serialize_entry("fraction_per_minute", fraction_per_minute)?;
                table.serialize_entry("crash_share", crash_share)?;
            }
            EventKind::Steady { duration_s } => table.serialize_entry("duration_s", duration_s)?,
            EventKind::CrashHost { count } => table.serialize_entry("count", count)?,
            EventKind::CrashPublisher => {}
            EventKind::AddRelays { count, uplink_kbps } => {
                table.serialize_entry("count", count)?;
                table.serialize_entry("uplink_kbps", uplink_kbps)?;
            }
            EventKind::Apply { selector, operation } => {
                write_selector(&mut table, selector)?;
                write_operation(&mut table, operation)?;
            }
        }
        table.end()
    }
}

/// TOML omits an entry whose value is `None`.
fn write_selector<M: SerializeMap>(table: &mut M, selector: &Selector) -> Result<(), M::Error> {
    table.serialize_entry("select", &selector.select)?;
    table.serialize_entry("class", &selector.class)?;
    match &selector.amount {
        Amount::Fraction(fraction) => table.serialize_entry("fraction", fraction)?,
        Amount::Count(count) => table.serialize_entry("count", count)?,
    }
    table.serialize_entry("over_s", &(selector.over_s > 0.0).then_some(selector.over_s))
}

fn write_operation<M: SerializeMap>(table: &mut M, operation: &Operation) -> Result<(), M::Error> {
    let duration_s = match operation {
        Operation::Leave | Operation::Crash | Operation::Rebind => return Ok(()),
        Operation::Restart { duration_s } | Operation::Pause { duration_s } => duration_s,
        Operation::Partition { duration_s, origin_count } => {
            table.serialize_entry("origin_count", origin_count)?;
            duration_s
        }
        Operation::ScaleLink { duration_s, uplink_factor, downlink_factor } => {
            table.serialize_entry("uplink_factor", uplink_factor)?;
            table.serialize_entry("downlink_factor", downlink_factor)?;
            duration_s
        }
        Operation::SetLink { duration_s, uplink_kbps, downlink_kbps } => {
            table.serialize_entry("uplink_kbps", uplink_kbps)?;
            table.serialize_entry("downlink_kbps", downlink_kbps)?;
            duration_s
        }
        Operation::CrossTraffic { duration_s, direction } => {
            table.serialize_entry("direction", direction)?;
            duration_s
        }
        Operation::Misbehave { duration_s, fault } => {
            let mode = MISBEHAVIOUR_MODES.iter().find(|(_, other)| other == fault);
            table.serialize_entry("mode", &mode.map(|(name, _)| name))?;
            duration_s
        }
    };
    table.serialize_entry("duration_s", duration_s)
}

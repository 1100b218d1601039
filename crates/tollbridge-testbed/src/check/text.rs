//! The result of a check as text for a terminal.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use serde::Serialize;
use serde_json::Value;

use super::{CheckResult, LossBreakdown, Offender, Verdict};

const NAME_WIDTH: usize = 34;
const COLUMN_WIDTH: usize = 9;
/// The efficiency over time is printed in at most this many intervals.
const MAX_INTERVAL_COUNT: usize = 15;

/// What each promise says, in a few words.
pub(crate) const PROMISE_TITLES: [&str; 4] = [
    "Played bytes are the published bytes",
    "Gaps are explicit skips",
    "The base layer is back within 3 s",
    "Steady viewers are within one layer",
];

impl Display for CheckResult {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        write_fields(output, "Metrics", &self.metrics)?;
        write_fields(output, "From the peers' counters", &self.peer_metrics)?;
        write_columns(output, "By link class", &self.peer_metrics.classes, |value| {
            value.to_string()
        })?;
        if let Some(hosts) = &self.hosts {
            write_fields(output, "Hosts", hosts)?;
        }
        self.write_efficiency_over_time(output)?;
        write_loss(output, "Whole run", &self.loss)?;
        if let Some(loss) = &self.steady_loss {
            write_loss(output, "Steady periods", loss)?;
        }
        for ((number, verdict), title) in self.verdicts.iter().zip(PROMISE_TITLES) {
            let label = verdict.get_label();
            writeln!(
                output,
                "Promise {number}, {}: {label}. {}",
                title.to_lowercase(),
                verdict.reason
            )?;
            verdict.offenders.iter().try_for_each(|offender| writeln!(output, "  {offender}"))?;
        }
        if self.hosts.as_ref().is_some_and(|hosts| hosts.is_host_limited) {
            writeln!(output, "The hosts, not the links, were a limit in this run.")?;
        }
        Ok(())
    }
}

impl CheckResult {
    fn write_efficiency_over_time(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let second_count = self.series.seconds.len();
        let width = second_count.div_ceil(MAX_INTERVAL_COUNT).next_multiple_of(5).max(5);
        let mut rows = ["  from second", "  efficiency", "  chunks without picture"]
            .map(|name| format!("{name:<24}"));
        for start in (0..second_count).step_by(width) {
            let sums = self.series.sum_seconds(start..start + width);
            let efficiency =
                sums.get_efficiency().map_or("-".into(), |value| format!("{value:.3}"));
            let cells = [start.to_string(), efficiency, sums.skip_count.to_string()];
            rows.iter_mut().zip(cells).for_each(|(row, cell)| *row += &format!(" {cell:>6}"));
        }
        writeln!(output, "Over time\n{}\n", rows.join("\n"))
    }
}

impl Verdict {
    /// Returns `holds`, `BROKEN` or `not checked`.
    pub fn get_label(&self) -> &'static str {
        self.holds.map_or("not checked", |holds| if holds { "holds" } else { "BROKEN" })
    }
}

impl Display for Offender {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let Self { peer, time_s, violation, start_s, state } = self;
        let nat = format!("{:?}", state.nat).to_lowercase();
        write!(
            output,
            "Peer {peer} at {time_s} s: {violation} ({}, {nat}, {:.0} kbit/s down, {:.0} up, started at {start_s} s)",
            state.class, state.downlink_kbps, state.uplink_kbps
        )
    }
}

fn write_loss(output: &mut Formatter<'_>, period: &str, loss: &LossBreakdown) -> fmt::Result {
    let format_percent = |share: f64| format!("{:.2}", share * 100.0);
    let [played, capped, demand, payload] =
        [loss.played_ratio, loss.capped_ratio, loss.fair_demand_share, loss.payload_share]
            .map(|share| share.map_or("-".into(), format_percent));
    let title = format!(
        "{period}: lost % of the fair rate (played {played} %; capped at the fair layer, {capped} %)"
    );
    write_columns(output, &title, &loss.quality, format_percent)?;
    let title = format!(
        "{period}: % of the true uplink (fair rates need {demand} %; played payload is {payload} %)"
    );
    write_columns(output, &title, &loss.uplink, format_percent)
}

/// Returns the names and values of the fields of `record` that are not themselves records.
pub(crate) fn list_fields(record: &impl Serialize) -> Vec<(String, Value)> {
    match serde_json::to_value(record) {
        Ok(Value::Object(fields)) => {
            fields.into_iter().filter(|(_, value)| !value.is_object()).collect()
        }
        _ => Vec::new(),
    }
}

fn write_fields(output: &mut Formatter<'_>, title: &str, record: &impl Serialize) -> fmt::Result {
    writeln!(output, "{title}")?;
    for (name, value) in list_fields(record) {
        let text = value.as_f64().map_or_else(|| value.to_string(), |number| number.to_string());
        writeln!(output, "  {name:<NAME_WIDTH$} {}", if value.is_null() { "-" } else { &text })?;
    }
    writeln!(output)
}

/// Writes one column per entry of `columns` and one row per field that is not always null.
fn write_columns(
    output: &mut Formatter<'_>,
    title: &str,
    columns: &BTreeMap<String, impl Serialize>,
    format_number: impl Fn(f64) -> String,
) -> fmt::Result {
    let fields: Vec<_> = columns.values().map(list_fields).collect();
    let mut rows = Vec::new();
    for (index, (name, _)) in fields.first().into_iter().flatten().enumerate() {
        let numbers = || fields.iter().map(|column| column[index].1.as_f64());
        if numbers().any(|number| number.is_some()) {
            let cells = numbers().map(|number| number.map_or("-".into(), &format_number));
            rows.push((name.as_str(), cells.collect::<Vec<_>>()));
        }
    }
    if rows.is_empty() {
        return Ok(());
    }
    write!(output, "{title}")?;
    for (name, cells) in [("", columns.keys().cloned().collect())].into_iter().chain(rows) {
        write!(output, "\n  {name:<NAME_WIDTH$}")?;
        cells.iter().try_for_each(|cell| write!(output, " {cell:>COLUMN_WIDTH$}"))?;
    }
    writeln!(output, "\n")
}

//! The result of a check as text for a terminal.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use serde::Serialize;
use serde_json::Value;

use super::{CheckResult, LossBreakdown, Offender, OriginLoad, Verdict};

const MISSING: &str = "-";
const NAME_WIDTH: usize = 34;
const COLUMN_WIDTH: usize = 11;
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
        self.list_metric_tables().iter().try_for_each(|table| table.fmt(output))?;
        self.write_efficiency_over_time(output)?;
        self.list_loss_tables().iter().try_for_each(|table| table.fmt(output))?;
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
        if let Some(count) = self.steady_violator_count_without_allowance
            && self.metrics.steady_stalled_share > Some(0.0)
        {
            writeln!(output, "Steady violators without the allowance for frozen hosts: {count}.")?;
        }
        if let Some(warning) = self.origins.as_ref().and_then(OriginLoad::format_warning) {
            writeln!(output, "{warning}")?;
        }
        if self.hosts.as_ref().is_some_and(|hosts| hosts.is_host_limited) {
            writeln!(output, "The hosts, not the links, were a limit in this run.")?;
        }
        Ok(())
    }
}

impl CheckResult {
    pub(crate) fn list_metric_tables(&self) -> [Table; 10] {
        let classes = &self.peer_metrics.classes;
        [
            Table::from_record("All viewers, eligible or not", &self.all_viewers),
            Table::from_record("Metrics", &self.metrics),
            Table::from_record("CDN", &self.cdn),
            Table::from_rows("Phases", self.phases.iter_durations()),
            Table::from_record("Viewers that waited for the first chunk", &self.waiting),
            Table::from_record("Viewers behind symmetric NATs", &self.symmetric_nats),
            Table::from_record("From the peers' counters", &self.peer_metrics),
            Table::from_columns("By link class".into(), classes, |number| number.to_string()),
            Table::from_record("Origins' CPU", &self.origins),
            Table::from_record("Hosts", &self.hosts),
        ]
    }

    pub(crate) fn list_loss_tables(&self) -> Vec<Table> {
        let steady_tables =
            self.steady_loss.iter().flat_map(|loss| loss.to_tables("Steady periods"));
        self.loss.to_tables("Whole run").into_iter().chain(steady_tables).collect()
    }

    fn write_efficiency_over_time(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let second_count = self.series.seconds.len();
        let width = second_count.div_ceil(MAX_INTERVAL_COUNT).next_multiple_of(5).max(5);
        let mut rows = ["  from second", "  efficiency", "  chunks without picture"]
            .map(|name| format!("{name:<24}"));
        for start in (0..second_count).step_by(width) {
            let sums = self.series.sum_seconds(start..start + width);
            let efficiency =
                sums.get_efficiency().map_or(MISSING.into(), |value| format!("{value:.3}"));
            let cells = [start.to_string(), efficiency, sums.no_picture_count.to_string()];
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

impl LossBreakdown {
    /// Returns the quality and the uplink table of `period`, in percent.
    fn to_tables(&self, period: &str) -> [Table; 2] {
        let [played, capped, demand, payload] =
            [self.played_ratio, self.capped_ratio, self.fair_demand_share, self.payload_share]
                .map(|share| share.map_or(MISSING.into(), format_percent));
        let quality_title = format!(
            "{period}: lost % of the fair rate (played {played} %; capped at the fair layer, {capped} %)"
        );
        let uplink_title = format!(
            "{period}: % of the true uplink (fair rates need {demand} %; played payload is {payload} %)"
        );
        [
            Table::from_columns(quality_title, &self.quality, format_percent),
            Table::from_columns(uplink_title, &self.uplink, format_percent),
        ]
    }
}

/// Named rows of formatted numbers, for the terminal and the report. One without rows is not shown.
pub(crate) struct Table {
    pub title: String,
    /// Empty if there is one column.
    pub column_names: Vec<String>,
    pub rows: Vec<(String, Vec<String>)>,
}

impl Table {
    /// Returns one row per field of `record`.
    fn from_record(title: &str, record: &impl Serialize) -> Self {
        let fields = list_fields(record).into_iter();
        let rows = fields.map(|(name, value)| (name, vec![format_value(value)]));
        Self { title: title.into(), column_names: Vec::new(), rows: rows.collect() }
    }

    /// Returns one row per entry of `records`, and one column per field.
    fn from_rows(title: &str, records: impl Iterator<Item = (String, impl Serialize)>) -> Self {
        let mut table = Self { title: title.into(), column_names: Vec::new(), rows: Vec::new() };
        for (name, record) in records {
            let (names, values): (_, Vec<_>) = list_fields(&record).into_iter().unzip();
            table.column_names = names;
            table.rows.push((name, values.into_iter().map(format_value).collect()));
        }
        table
    }

    /// Returns one column per entry of `columns`, and one row per field that is not always null.
    fn from_columns(
        title: String,
        columns: &BTreeMap<String, impl Serialize>,
        format_number: fn(f64) -> String,
    ) -> Self {
        let fields: Vec<_> = columns.values().map(list_fields).collect();
        let names = fields.first().into_iter().flatten().map(|(name, _)| name);
        let rows = names.enumerate().filter_map(|(index, name)| {
            let numbers = || fields.iter().map(|column| column[index].1.as_f64());
            let cells = numbers().map(|number| number.map_or(MISSING.into(), format_number));
            numbers().any(|number| number.is_some()).then(|| (name.clone(), cells.collect()))
        });
        Self { title, column_names: columns.keys().cloned().collect(), rows: rows.collect() }
    }
}

impl Display for Table {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        if self.rows.is_empty() {
            return Ok(());
        }
        write!(output, "{}", self.title)?;
        let header =
            (!self.column_names.is_empty()).then(|| (String::new(), self.column_names.clone()));
        for (name, cells) in header.iter().chain(&self.rows) {
            write!(output, "\n  {name:<NAME_WIDTH$}")?;
            cells.iter().try_for_each(|cell| write!(output, " {cell:>COLUMN_WIDTH$}"))?;
        }
        writeln!(output, "\n")
    }
}

fn format_value(value: Value) -> String {
    let text = if value.is_null() { MISSING.into() } else { value.to_string() };
    value.as_f64().map_or(text, |number| number.to_string())
}

fn format_percent(share: f64) -> String {
    format!("{:.2}", share * 100.0)
}

/// Returns the names and values of the fields of `record` that are not themselves records.
fn list_fields(record: &impl Serialize) -> Vec<(String, Value)> {
    match serde_json::to_value(record) {
        Ok(Value::Object(fields)) => {
            fields.into_iter().filter(|(_, value)| !value.is_object()).collect()
        }
        _ => Vec::new(),
    }
}

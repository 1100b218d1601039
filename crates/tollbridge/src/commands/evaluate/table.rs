//! The text output of an evaluation. Column widths are fixed in advance, so rows print one by one.

use tollbridge_netem::Scenario;

use super::report::{COLUMNS, Column, Report, RunReport};

const NAME_TITLE: &str = "scenario";
const SEED_TITLE: &str = "seed";
/// A value has at most about this many characters besides its decimals.
const INTEGER_WIDTH: usize = 3;

pub struct Table {
    name_width: usize,
    seed_width: usize,
}

impl Table {
    pub fn new(scenarios: &[Scenario]) -> Self {
        let name_widths = scenarios.iter().map(|scenario| scenario.name.chars().count());
        let seed_widths = scenarios.iter().map(|scenario| scenario.seed.to_string().len());
        Self {
            name_width: name_widths.fold(NAME_TITLE.len(), usize::max),
            seed_width: seed_widths.fold(SEED_TITLE.len(), usize::max),
        }
    }

    pub fn format_header(&self) -> String {
        self.format_row(NAME_TITLE, SEED_TITLE, |column| column.title.to_owned())
    }

    pub fn format_run(&self, run: &RunReport) -> String {
        let row =
            self.format_values(&run.scenario, &run.seed.to_string(), |key| run.get_metric(key));
        if run.broken_gates.is_empty() { row } else { row + "  BROKEN" }
    }

    /// Returns the mean, the worst, and every broken gate.
    pub fn format_summary(&self, report: &Report) -> String {
        let mut lines =
            Vec::from([("mean", &report.mean), ("worst", &report.worst)].map(|(name, summary)| {
                self.format_values(name, "", |key| summary.get(key).copied())
            }));
        lines.push(format!(
            "\n{} of {} runs break a gate",
            report.failed_run_count,
            report.runs.len()
        ));
        for run in &report.runs {
            let describe_gate = |gate| format!("{}, seed {}: {gate}", run.scenario, run.seed);
            lines.extend(run.broken_gates.iter().map(describe_gate));
        }
        lines.join("\n")
    }

    fn format_values(
        &self,
        name: &str,
        seed: &str,
        get_value: impl Fn(&str) -> Option<f64>,
    ) -> String {
        self.format_row(name, seed, |column| match get_value(column.key) {
            Some(value) => format!("{value:.*}", column.decimal_count),
            None => "-".to_owned(),
        })
    }

    fn format_row(
        &self,
        name: &str,
        seed: &str,
        format_cell: impl Fn(&Column) -> String,
    ) -> String {
        let cells = COLUMNS.each_ref().map(|column| {
            let width = column.title.len().max(column.decimal_count + INTEGER_WIDTH);
            format!("{:>width$}", format_cell(column))
        });
        let Self { name_width, seed_width } = self;
        format!("{name:name_width$} {seed:>seed_width$} {}", cells.join(" "))
    }
}

//! The table of the faults' effects.

use maud::{Markup, html};
use tollbridge_netem::records::RunInfo;

use super::labels::{MISSING, describe_event, format_rate};
use crate::check::{CheckResult, FaultImpact, RateDip};

const COLUMN_NAMES: [&str; 6] = [
    "Fault",
    "Viewers hit",
    "Lost the picture",
    "Rate of those hit",
    "Rate of all",
    "Time to recover",
];

pub(super) fn render_faults(run: &RunInfo, result: &CheckResult, faults: &[FaultImpact]) -> Markup {
    html! { @if !faults.is_empty() {
        p {
            "A viewer is hit if it falls below its lowest layer of the 5 s before the fault, during the fault or "
            "the next 10 s. A drop that its own downlink explains counts only if the fault changes links. "
            "The rates are means per viewer: before the fault, and in the worst second. Recovery "
            "lasts from the start of the fault until those hit are back at 95 % of their rate. "
            "A row includes whatever else happened at that time, such as churn."
        }
        figure { table.faults {
            thead { tr { @for name in COLUMN_NAMES { th scope="col" { (name) } } } }
            tbody { @for impact in faults { (render_row(run, &result.series.classes, impact)) } }
        } }
    } }
}

fn render_row(run: &RunInfo, classes: &[String], impact: &FaultImpact) -> Markup {
    let list_counts = |counts: &[usize]| {
        let present = counts.iter().zip(classes).filter(|(count, _)| **count > 0);
        present
            .map(|(count, class)| format!("{count}\u{a0}×\u{a0}{class}"))
            .collect::<Vec<_>>()
            .join(", ")
    };
    let format_dip = |dip: Option<RateDip>| {
        dip.map_or(MISSING.into(), |dip| {
            format!("{} → {}", format_rate(dip.before_kbps), format_rate(dip.lowest_kbps))
        })
    };
    let recovery = impact.hit_dip.map_or(MISSING.into(), |dip| {
        dip.recovery_s
            .map_or("not within the run".into(), |seconds| format!("{:.0} s", seconds.max(1.0)))
    });
    let failed_peers = list_counts(&impact.failed_counts);
    html! { tr {
        th scope="row" {
            (impact.event_index + 1) ". " (describe_event(&run.events[impact.event_index]))
            @if !failed_peers.is_empty() { small { "Stopped, faulty or cut off: " (failed_peers) } }
        }
        td {
            (impact.hit_counts.iter().sum::<usize>()) " of " (impact.viewer_count)
            small { (list_counts(&impact.hit_counts)) }
        }
        td {
            (impact.no_picture_count)
            @if impact.no_picture_count > 0 { small { (format!("for up to {:.1} s", impact.max_no_picture_s)) } }
        }
        td { (format_dip(impact.hit_dip)) }
        td { (format_dip(impact.audience_dip)) }
        td { (recovery) }
    } }
}

//! The answers for a capacity plan: the origins' bandwidth, and the played rate of each class.

use std::collections::{BTreeMap, BTreeSet};

use maud::{Markup, html};
use tollbridge_netem::records::{ClassSample, PeerRole, RunRecords, TraceRow};
use tollbridge_proto::LAYER_COUNT;

use super::labels::{MISSING, format_rate, format_share, name_layer};
use super::summary::{render_table, render_tiles};
use super::timeline::Timeline;
use crate::check::{CheckResult, QualitySums, Table, sum_all};

pub(super) fn render_origin_bandwidth(timeline: &Timeline) -> Markup {
    let records = timeline.records;
    let origin_rows = || records.timeline.iter().filter(|row| row.role == PeerRole::Origin);
    let origins: BTreeSet<_> = origin_rows().map(|row| row.peer).collect();
    let Some(class) = origin_rows().next().map(|row| row.class.as_str()) else {
        return html! {};
    };
    let traffic = records.traffic.iter().filter(|row| origins.contains(&row.peer));
    let sent_bytes: f64 = traffic.map(|row| row.sent_bytes as f64).sum();
    let duration_s = records.run.duration_s;
    let traces =
        records.status.traces.iter().filter(|row| origins.contains(&row.peer) && row.time_s >= 0.0);
    let carried_bytes = sent_bytes * compute_carried_share(traces.clone());
    let mean_kbps = (duration_s > 0.0).then(|| carried_bytes / 125.0 / duration_s);
    let mut traces_by_second = BTreeMap::<usize, Vec<_>>::new();
    for row in traces.clone() {
        traces_by_second.entry(row.time_s as usize).or_default().push(row);
    }
    let get_kbps = |second| {
        let rows = traces_by_second.get(&second).into_iter().flatten().copied();
        Some(get_sent_kbps(records, class, second)? * compute_carried_share(rows))
    };
    let peak = (0..duration_s.ceil() as usize)
        .filter_map(|second| Some((second, get_kbps(second)?)))
        .max_by(|a, b| a.1.total_cmp(&b.1));
    let single_peak_kbps = traces.map(get_carried_kbps).reduce(f64::max);
    let tiles = [
        ("Mean, all origins", mean_kbps.map(format_rate)),
        ("Peak, all origins", peak.map(|(_, kbps)| format_rate(kbps))),
        ("Peak of one origin", single_peak_kbps.map(format_rate)),
        (
            "Data per hour, at the mean",
            mean_kbps.map(|kbps| format!("{:.1} GB", kbps * 125.0 * 3_600.0 / 1e9)),
        ),
    ];
    let points = timeline.plot(|interval| {
        interval.seconds.clone().filter_map(get_kbps).reduce(f64::max).map(|kbps| kbps / 1e3)
    });
    let chart = timeline.create_chart("Sent by all origins", "Mbit/s");
    html! {
        p {
            "Whole IP packets, for this run's audience."
            @if let Some((second, _)) = peak { " The busiest second is at " (second) " s." }
        }
        (render_tiles(&tiles))
        .charts { (chart.add_line("sent", "color-0", points)) }
    }
}

/// An origin also counts the bytes that its full uplink drops.
fn get_carried_kbps(row: &TraceRow) -> f64 {
    row.sent_kbps.min(row.uplink_kbps) as f64
}

/// Returns the share of the bytes sent in `rows` that the uplinks carried.
fn compute_carried_share<'a>(rows: impl Iterator<Item = &'a TraceRow> + Clone) -> f64 {
    let sent_kbps: f64 = rows.clone().map(|row| row.sent_kbps as f64).sum();
    if sent_kbps > 0.0 { rows.map(get_carried_kbps).sum::<f64>() / sent_kbps } else { 1.0 }
}

/// Returns the sum of the rates at which the peers of `class` sent. Each has one sample a second.
fn get_sent_kbps(records: &RunRecords, class: &str, second: usize) -> Option<f64> {
    let sums: &ClassSample = records.status.samples.get(&(second as u32, class.into()))?;
    let bytes = sums.media_bytes + sums.repair_bytes + sums.control_bytes + sums.probe_bytes;
    let mean_interval_ms = sums.interval_ms as f64 / sums.sample_count as f64;
    (mean_interval_ms > 0.0).then(|| 8.0 * bytes as f64 / mean_interval_ms)
}

pub(super) fn render_class_rates(timeline: &Timeline, result: &CheckResult) -> Markup {
    let seconds = &result.series.seconds;
    let build_row = |name: &str, indices: &[usize]| {
        let cells = seconds.iter().flat_map(|classes| indices.iter().map(|&index| &classes[index]));
        (name.to_owned(), format_class_cells(&sum_all(cells), timeline.records.run.duration_s))
    };
    let classes = &timeline.viewer_classes;
    let rows = classes.iter().map(|&index| build_row(&timeline.classes[index], &[index]));
    let column_names =
        ["Viewers, mean", "Played rate", "Fair rate", "Most played", "Time without picture"];
    let table = Table {
        title: "Whole run".into(),
        column_names: column_names.map(Into::into).into(),
        rows: rows.chain([build_row("(all)", classes)]).collect(),
    };
    let chart = timeline.add_class_lines(
        timeline.create_chart("Played rate by class", "Mbit/s per eligible viewer"),
        |sums| Some(sums.quality.played_kbps / 1e3 / sums.quality.get_chunk_count() as f64),
    );
    html! {
        p { "Rates and layers cover eligible viewers. The time without picture covers all." }
        .charts { (render_table(&table)) (chart) }
    }
}

fn format_class_cells(sums: &QualitySums, duration_s: f64) -> Vec<String> {
    let chunk_count = sums.get_chunk_count();
    let format_mean = |kbps: f64| (chunk_count > 0).then(|| format_rate(kbps / chunk_count as f64));
    let usual_count = (0..=LAYER_COUNT).max_by_key(|&count| sums.layer_counts[count]);
    let cells = [
        (duration_s > 0.0).then(|| format!("{:.0}", sums.running_s / duration_s)),
        format_mean(sums.played_kbps),
        format_mean(sums.optimum_kbps),
        usual_count.filter(|_| chunk_count > 0).map(name_layer),
        (sums.due_count > 0)
            .then(|| format_share(sums.no_picture_count as f64 / sums.due_count as f64)),
    ];
    cells.map(|cell| cell.unwrap_or(MISSING.into())).into()
}

//! Charts of the peers' own state: estimates, allocation, traffic and hosts.

use std::collections::BTreeMap;

use maud::{Markup, html};
use tollbridge_netem::records::{ClassSample, Histogram, HostRow, TraceRow, UplinkSums};

use super::chart::{Chart, Points};
use super::timeline::Timeline;

/// A trace is thinned to about this many points.
const MAX_TRACE_POINT_COUNT: usize = 600;

pub(super) fn render_estimates(timeline: &Timeline) -> Markup {
    if timeline.records.status.samples.is_empty() {
        return html! {};
    }
    let uplinks = timeline.create_chart("Uplinks in demand", "estimate in % of true capacity");
    let downlinks =
        timeline.create_chart("Downlinks below the top layer", "estimate in % of true capacity");
    html! {
           p { "Estimates are cut off at twice the true capacity. The percentiles count from 2 s after a change. "
               "Below them, for each class, is the traced viewer whose uplink was in demand longest."
    }
           .charts {
               (add_percentiles(timeline, uplinks, [5.0, 50.0, 95.0], |sums| &sums.uplink_estimate_percent))
               (add_percentiles(timeline, downlinks, [5.0, 50.0, 95.0], |sums| &sums.downlink_estimate_percent))
               @for (class, trace) in choose_traces(timeline) { (render_trace(timeline, class, &trace)) }
           }
       }
}

fn add_percentiles<'a>(
    timeline: &Timeline,
    chart: Chart<'a>,
    percents: [f64; 3],
    get_histogram: fn(&ClassSample) -> &Histogram,
) -> Chart<'a> {
    percents.into_iter().zip(["color-2", "color-0", "color-1"]).fold(
        chart,
        |chart, (percent, style)| {
            let points = timeline.plot(|interval| {
                get_histogram(&interval.viewers.status).get_percentile(percent).map(f64::from)
            });
            chart.add_line(&format!("percentile {percent}"), style, points)
        },
    )
}

fn choose_traces<'a>(timeline: &Timeline<'a>) -> Vec<(&'a str, Vec<&'a TraceRow>)> {
    let mut traces = BTreeMap::<_, Vec<_>>::new();
    for row in &timeline.records.status.traces {
        traces.entry(row.peer).or_default().push(row);
    }
    let rows = timeline.records.timeline.iter().filter(|row| traces.contains_key(&row.peer));
    let peer_classes: BTreeMap<_, _> = rows.map(|row| (row.peer, row.class.as_str())).collect();
    let chosen = timeline.viewer_classes.iter().filter_map(|&index| {
        let class = timeline.classes[index].as_str();
        let candidates = traces.iter().filter(|(peer, _)| peer_classes.get(peer) == Some(&class));
        let (_, trace) = candidates.max_by_key(|(_, rows)| {
            (rows.iter().filter(|row| row.is_in_demand).count(), rows.len())
        })?;
        Some((class, trace.clone()))
    });
    chosen.collect()
}

fn render_trace(timeline: &Timeline, class: &str, trace: &[&TraceRow]) -> Markup {
    let plot = |get_kbps: fn(&TraceRow) -> u64| -> Points {
        let rows = trace.iter().step_by(trace.len().div_ceil(MAX_TRACE_POINT_COUNT));
        rows.filter(|row| row.time_s >= 0.0).map(|row| (row.time_s, get_kbps(row) as f64)).collect()
    };
    let create_chart = |link: &str| {
        timeline.create_chart(format!("{link} of peer {}, {class}", trace[0].peer), "kbit/s")
    };
    let uplink = create_chart("Uplink")
        .add_line("true capacity", "truth", plot(|row| row.uplink_kbps))
        .add_line(
            "estimate",
            "color-0",
            plot(|row| row.uplink_estimate_kbps.min(2 * row.uplink_kbps)),
        )
        .add_line("granted", "color-1", plot(|row| row.granted_kbps));
    let downlink = create_chart("Downlink")
        .add_line("true capacity", "truth", plot(|row| row.downlink_kbps))
        .add_line(
            "estimate",
            "color-0",
            plot(|row| row.downlink_estimate_kbps.min(2 * row.downlink_kbps)),
        );
    html! { (uplink) (downlink) }
}

/// Returns the sum of a field over all relays, in demand or not.
pub(super) fn sum_uplinks(sums: &ClassSample, get_sum: fn(&UplinkSums) -> u64) -> f64 {
    (get_sum(&sums.uplinks_in_demand) + get_sum(&sums.uplinks_not_in_demand)) as f64
}

pub(super) fn render_allocation(timeline: &Timeline) -> Markup {
    if timeline.records.status.samples.is_empty() {
        return html! {};
    }
    let prices = timeline.add_class_lines(
        timeline.create_chart("Uplink prices", "mean per relay"),
        |sums| {
            Some(
                sum_uplinks(&sums.status, |sums| sums.price)
                    / sum_uplinks(&sums.status, |sums| sums.sample_count),
            )
        },
    );
    let grants = timeline.add_class_lines(
        timeline.create_chart("Granted uplink", "% of true capacity"),
        |sums| {
            let capacity_kbps = sum_uplinks(&sums.status, |sums| sums.capacity_kbps);
            Some(100.0 * sum_uplinks(&sums.status, |sums| sums.granted_kbps) / capacity_kbps)
        },
    );
    let plot_per_minute = |get_count: fn(&ClassSample) -> u64| {
        timeline.plot(|interval| {
            let sums = &interval.viewers.status;
            Some(60_000.0 * get_count(sums) as f64 / sums.interval_ms as f64)
        })
    };
    let changes = timeline
        .create_chart("Parent changes", "per viewer-minute")
        .add_line("all stripes", "color-0", plot_per_minute(|sums| sums.parent_change_count))
        .add_line("base layer", "color-1", plot_per_minute(|sums| sums.base_parent_change_count));
    let plot_tail = |title, unit, get_histogram| {
        add_percentiles(
            timeline,
            timeline.create_chart(title, unit),
            [50.0, 95.0, 99.9],
            get_histogram,
        )
    };
    html! { .charts {
        (prices) (grants) (changes)
        (plot_tail("Depth of the base tree", "hops from an origin", |sums| &sums.base_depth))
        (plot_tail("Lag of the slowest stripe", "ms after publication", |sums| &sums.lag_ms))
        (plot_tail("Queueing on uplinks in demand", "ms", |sums| &sums.uplink_queue_ms))
    } }
}

pub(super) fn render_traffic(timeline: &Timeline) -> Markup {
    if timeline.records.status.samples.is_empty() {
        return html! {};
    }
    let list_bytes = |sums: &ClassSample| {
        [sums.probe_bytes, sums.control_bytes, sums.repair_bytes, sums.media_bytes]
    };
    let kinds =
        [("probe", "color-3"), ("control", "color-1"), ("repair", "color-2"), ("media", "color-0")];
    let mut rates = timeline.create_chart("Bytes by kind", "kbit/s that a viewer sends");
    let mut shares = timeline.create_chart("Bytes other than media", "% of all bytes sent");
    for (index, (name, style)) in kinds.into_iter().enumerate() {
        rates = rates.add_area(
            name,
            style,
            timeline.plot(|interval| {
                let sums = &interval.viewers.status;
                Some(8.0 * list_bytes(sums)[index] as f64 / sums.interval_ms as f64)
            }),
        );
        shares = shares.add_line(
            name,
            style,
            timeline.plot(|interval| {
                let bytes = || interval.classes.iter().map(|sums| list_bytes(&sums.status));
                let kind_bytes: u64 = bytes().map(|bytes| bytes[index]).sum();
                (name != "media")
                    .then(|| 100.0 * kind_bytes as f64 / bytes().flatten().sum::<u64>() as f64)
            }),
        );
    }
    html! { .charts { (rates) (shares) } }
}

pub(super) fn render_hosts(timeline: &Timeline) -> Markup {
    let rows = &timeline.records.hosts;
    if rows.is_empty() {
        return html! {};
    }
    let plot_worst =
        |get_value: fn(&HostRow) -> f32| timeline.plot_max(rows, |row| row.time_s, get_value);
    let cpu = timeline.create_chart("CPU", "% of all cores").add_line(
        "busiest host",
        "color-0",
        plot_worst(|row| 100.0 * row.cpu_share),
    );
    let lateness = timeline
        .create_chart("Emulator lateness on the worst host", "ms")
        .add_line("percentile 99", "color-0", plot_worst(|row| row.lateness_p99_ms))
        .add_line("maximum", "color-1", plot_worst(|row| row.lateness_max_ms));
    let drops = timeline.create_chart("Socket drops", "packets per sample").add_line(
        "worst host",
        "color-0",
        plot_worst(|row| row.socket_drop_count as f32),
    );
    let memory = timeline
        .add_class_lines(timeline.create_chart("Resident memory", "MiB per process"), |sums| {
            Some(sums.status.memory_kib as f64 / 1_024.0 / sums.status.sample_count as f64)
        });
    html! { .charts { (cpu) (lateness) (drops) (memory) } }
}

//! Words and units for the keys and values that `tollbridge check` prints.

use tollbridge_netem::records::EventMarker;

use crate::check::Table;

pub(super) const MISSING: &str = "–";

#[derive(Clone, Copy)]
enum Unit {
    /// A count, a ratio, or a number whose unit is in the table's title.
    Plain,
    Share,
    Kbps,
    Suffix(&'static str),
}

use Unit::{Kbps, Plain, Share, Suffix};

#[rustfmt::skip]
const LABELS: &[(&str, &str, Unit)] = &[
    ("no_picture_ratio", "Chunks without picture", Share),
    ("no_picture_viewer_count", "Viewers that never had a picture", Plain),
    ("viewer_count", "Viewer processes", Plain),
    ("eligible_share", "Running time in which viewers were eligible", Share),
    ("quality_efficiency", "Quality efficiency", Plain),
    ("within_one_layer_share", "Chunks within one layer of the fair layer", Share),
    ("layer_switches_per_minute", "Layer changes of a viewer", Suffix("per minute")),
    ("base_skip_ratio", "Eligible chunks without picture", Share),
    ("base_skip_ratio_p99", "The same, 99th percentile of viewers", Share),
    ("first_picture_p50_s", "Time to the first picture, median", Suffix("s")),
    ("first_picture_p95_s", "Time to the first picture, 95th percentile", Suffix("s")),
    ("first_picture_p99_s", "Time to the first picture, 99th percentile", Suffix("s")),
    ("first_picture_max_s", "Time to the first picture, maximum", Suffix("s")),
    ("early_efficiency", "Efficiency in the first 10 s", Plain),
    ("supplied_no_picture_ratio", "The same, while they had supply", Share),
    ("steady_efficiency", "Efficiency in the worst steady period", Plain),
    ("steady_convergence_s", "Time to converge in a steady period", Suffix("s")),
    ("steady_violator_count", "Steady viewers more than one layer too low", Plain),
    ("steady_stalled_share", "Steady chunks excluded for frozen hosts", Share),
    ("is_steady_valid", "The steady metrics are valid", Plain),
    ("base_gap_p99_s", "Longest base-layer gap, 99th percentile of viewers", Suffix("s")),
    ("base_gap_max_s", "Longest base-layer gap", Suffix("s")),
    ("base_gap_violation_count", "Viewers without the base layer for over 3 s", Plain),
    ("origin_share", "Bytes sent by origins", Share),
    ("wire_overhead", "Bytes sent beyond the played payload", Share),
    ("mean_played_kbps", "Played rate, mean", Kbps),
    ("mean_fair_kbps", "Fair rate, mean", Kbps),
    ("control_share", "Control bytes", Share),
    ("probe_share", "Probe bytes", Share),
    ("repair_share", "Repair bytes", Share),
    ("parent_changes_per_minute", "Parent changes of a viewer", Suffix("per minute")),
    ("steady_parent_changes_per_minute", "Parent changes in steady periods", Suffix("per minute")),
    ("uplink_estimate_accuracy", "Uplink estimates within 15 % of the capacity", Share),
    ("uplink_estimate_ratio_p50", "Uplink estimate over capacity, median", Share),
    ("downlink_estimate_accuracy", "Downlink estimates within 15 % of the capacity", Share),
    ("downlink_estimate_ratio_p50", "Downlink estimate over capacity, median", Share),
    ("uplink_queue_p95_ms", "Uplink queueing, 95th percentile", Suffix("ms")),
    ("tree_depth_p50", "Hops from an origin, median", Plain),
    ("tree_depth_max", "Hops from an origin, maximum", Plain),
    ("lag_p99_ms", "Lag of the slowest stripe, 99th percentile", Suffix("ms")),
    ("cpu_share_mean", "Use of one core by a process, mean", Share),
    ("cpu_share_p99", "Use of one core by a process, 99th percentile", Share),
    ("memory_p50_mib", "Peak memory of a process, median", Suffix("MiB")),
    ("memory_max_mib", "Peak memory of a process, maximum", Suffix("MiB")),
    ("cpu_headroom", "Idle time of the busiest thread in its busiest second", Share),
    ("loop_cpu_share_p50", "Event loop load, median", Share),
    ("loop_cpu_share_max", "Event loop load, maximum", Share),
    ("sender_cpu_share_max", "Send thread load, maximum", Share),
    ("worker_cpu_share_max", "Handshake worker load, maximum", Share),
    ("saturated_loop_sample_count", "Time with a saturated event loop or send threads", Suffix("s")),
    ("saturated_worker_sample_count", "Time with saturated handshake workers", Suffix("s")),
    ("dropped_datagram_count", "Dropped datagrams", Plain),
    ("datagram_wait_max_ms", "Longest wait of a datagram", Suffix("ms")),
    ("is_host_limited", "A host was a limit", Plain),
    ("host_count", "Hosts", Plain),
    ("limited_host_count", "Hosts that were a limit", Plain),
    ("cpu_share_p50", "CPU load, median", Share),
    ("cpu_share_p95", "CPU load, 95th percentile", Share),
    ("lateness_p99_ms", "Emulator lateness, 99th percentile", Suffix("ms")),
    ("lateness_max_ms", "Emulator lateness, maximum", Suffix("ms")),
    ("socket_drop_count", "Packets dropped at full sockets", Plain),
    ("socket_drop_share", "The same, of all packets", Share),
    ("total", "Total", Plain),
    ("skipped", "Skipped or late", Plain),
    ("undecodable", "Undecodable until a keyframe", Plain),
    ("downlink_estimate", "Above the downlink estimate", Plain),
    ("not_requested", "Not requested", Plain),
    ("not_delivered", "Requested, but not delivered", Plain),
    ("unattributed", "Cause not recorded", Plain),
    ("rounding", "Fair rate between two layers", Plain),
    ("underestimated", "Above the estimate, on uplinks in demand", Plain),
    ("unmeasured", "Above the estimate, on other uplinks", Plain),
    ("headroom", "Headroom below the estimate", Plain),
    ("fragmented", "Not granted, on uplinks in demand", Plain),
    ("idle", "Idle", Plain),
    ("granted_unsent", "Granted, but not sent", Plain),
    ("control", "Control messages and probes", Plain),
    ("repair", "Repairs", Plain),
    ("media", "Media", Plain),
];

/// Replaces the key of each row of `table` with words, and adds the unit to its cells.
pub(super) fn label_table(mut table: Table) -> Table {
    for (name, cells) in &mut table.rows {
        if let Some(&(_, label, unit)) = LABELS.iter().find(|(key, ..)| key == name) {
            *name = label.into();
            cells.iter_mut().for_each(|cell| *cell = format_cell(cell, unit));
        }
    }
    table
}

fn format_cell(cell: &str, unit: Unit) -> String {
    match (cell, cell.parse(), unit) {
        ("true", ..) => "yes".into(),
        ("false", ..) => "no".into(),
        (_, Err(_), _) => MISSING.into(),
        (_, Ok(_), Plain) => cell.into(),
        (_, Ok(share), Share) => format_share(share),
        (_, Ok(kbps), Kbps) => format_rate(kbps),
        (_, Ok(number), Suffix(suffix)) => format!("{} {suffix}", format_number(number)),
    }
}

pub(super) fn format_rate(kbps: f64) -> String {
    match kbps {
        ..999.5 => format!("{kbps:.0} kbit/s"),
        ..999.5e3 => format!("{} Mbit/s", format_number(kbps / 1e3)),
        _ => format!("{} Gbit/s", format_number(kbps / 1e6)),
    }
}

pub(super) fn format_share(share: f64) -> String {
    format!("{} %", format_number(100.0 * share))
}

/// Keeps the decimals that three significant digits need.
fn format_number(number: f64) -> String {
    let decimal_count =
        if number == 0.0 { 0 } else { (2.0 - number.abs().log10().floor()) as usize };
    format!("{number:.decimal_count$}")
}

/// Names the highest of `layer_count` layers. The base layer is layer 0, as on the dashboard.
pub(super) fn name_layer(layer_count: usize) -> String {
    match layer_count {
        0 => "no picture".into(),
        1 => "layer 0 (base)".into(),
        _ => format!("layer {}", layer_count - 1),
    }
}

pub(super) fn describe_event(event: &EventMarker) -> String {
    let action = match event.action.as_str() {
        "crash_host" => "host crash",
        "crash_publisher" => "publisher crash",
        "scale_link" | "set_link" => "link change",
        "rebind" => "address change",
        "corrupt" => "corrupt relays",
        "misbehave" => "misbehaving relays",
        "leave" => "departure",
        action => &action.replace('_', " "),
    };
    let [at_s, duration_s] =
        [event.at_s, event.duration_s].map(|time_s| (time_s * 10.0).round() / 10.0);
    let duration = if duration_s > 0.0 { format!(" for {duration_s} s") } else { String::new() };
    format!("{action} at {at_s} s{duration}")
}

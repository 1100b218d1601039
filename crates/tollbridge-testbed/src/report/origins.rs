//! Charts of the origins' processors.

use maud::{Markup, html};
use tollbridge_netem::records::OriginLoadRow;

use super::timeline::Timeline;

pub(super) fn render_load(timeline: &Timeline) -> Markup {
    let rows = &timeline.records.origin_loads;
    if rows.is_empty() {
        return html! {};
    }
    let plot_worst =
        |get_value: fn(&OriginLoadRow) -> f32| timeline.plot_max(rows, |row| row.time_s, get_value);
    let cpu = timeline
        .create_chart("CPU of the busiest origin", "% of a core")
        .add_line("event loop", "color-0", plot_worst(|row| 100.0 * row.loop_cpu_share))
        .add_line("send threads", "color-2", plot_worst(|row| 100.0 * row.sender_cpu_share))
        .add_line("handshake workers", "color-1", plot_worst(|row| 100.0 * row.worker_cpu_share));
    let datagrams = timeline
        .create_chart("Load of the busiest origin", "per second")
        .add_line("datagrams", "color-0", plot_worst(|row| row.datagram_count as f32))
        .add_line("handshakes", "color-1", plot_worst(|row| row.handshake_count as f32))
        .add_line(
            "drops",
            "color-3",
            plot_worst(|row| (row.socket_drop_count + row.inbox_drop_count) as f32),
        );
    let wait = timeline.create_chart("Longest wait of a datagram", "ms").add_line(
        "worst origin",
        "color-0",
        plot_worst(|row| row.max_wait_ms as f32),
    );
    html! { .charts { (cpu) (datagrams) (wait) } }
}

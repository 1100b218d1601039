//! Charts of what the viewers played.

use maud::{Markup, html};
use tollbridge_proto::LAYER_COUNT;

use super::chart::Chart;
use super::labels::name_layer;
use super::overlay::sum_uplinks;
use super::timeline::{Sums, Timeline};
use crate::check::QualitySums;

pub(super) fn render_rates(timeline: &Timeline) -> Markup {
    let plot_mean = |get_sum: fn(&QualitySums) -> f64| {
        timeline.plot(|interval| {
            let quality = &interval.viewers.quality;
            Some(get_sum(quality) / quality.get_chunk_count() as f64)
        })
    };
    let rates = timeline
        .create_chart("Played against fair rate", "kbit/s per eligible viewer")
        .add_line("fair rate", "truth", plot_mean(|sums| sums.optimum_kbps))
        .add_line("fair layer", "truth dashed", plot_mean(|sums| sums.fair_kbps))
        .add_line("played", "color-0", plot_mean(|sums| sums.played_kbps));
    let efficiency = timeline
        .add_class_lines(timeline.create_chart("Quality efficiency by class", ""), |sums| {
            sums.quality.get_efficiency()
        });
    let running = timeline
        .plot(|interval| Some(interval.viewers.quality.running_s / interval.seconds.len() as f64));
    let audience = timeline
        .create_chart("Audience", "running viewers")
        .add_area("viewers", "color-0", running);
    html! {
        p { "The fair rate is the max-min share of the true uplinks. A viewer counts from 10 s after it has a live path." }
        .charts { (rates) (efficiency) (audience) (plot_supply(timeline)) (plot_layouts(timeline)) }
    }
}

fn plot_supply<'a>(timeline: &Timeline<'a>) -> Chart<'a> {
    let plot_total = |get_kbit: fn(&Sums) -> f64| {
        timeline.plot(|interval| {
            let running = interval.classes.iter().filter(|sums| sums.quality.running_s > 0.0);
            Some(running.map(get_kbit).sum::<f64>() / 1e3 / interval.seconds.len() as f64)
        })
    };
    let capacity = plot_total(|Sums { quality, status }| {
        quality.running_s * sum_uplinks(status, |sums| sums.capacity_kbps)
            / status.sample_count as f64
    });
    timeline
        .create_chart("Uplink supply and demand", "Mbit/s")
        .add_line("true uplink", "truth", capacity)
        .add_line(
            "cost of the fair rates",
            "color-1",
            plot_total(|sums| sums.quality.fair_cost_kbit),
        )
        .add_line("played payload", "color-0", plot_total(|sums| sums.quality.payload_kbit))
}

fn plot_layouts<'a>(timeline: &Timeline<'a>) -> Chart<'a> {
    let records = timeline.records;
    (0..LAYER_COUNT).fold(timeline.create_chart("Adapted layer rates", "kbit/s"), |chart, layer| {
        let points = timeline.plot(|interval| {
            let chunk = (interval.seconds.start as f64 / records.run.get_chunk_s()) as usize;
            (!records.layouts.is_empty()).then(|| records.get_layer_kbps(chunk)[layer])
        });
        chart.add_line(&name_layer(layer + 1), &format!("layers-{}", layer + 1), points)
    })
}

pub(super) fn render_layers(timeline: &Timeline) -> Markup {
    let plot_class = |index: usize| {
        let chart = timeline.create_chart(&timeline.classes[index], "% of eligible viewers");
        (0..=LAYER_COUNT).fold(chart, |chart, layer_count| {
            let points = timeline.plot(|interval| {
                let quality = &interval.classes[index].quality;
                Some(
                    100.0 * quality.layer_counts[layer_count] as f64
                        / quality.get_chunk_count() as f64,
                )
            });
            chart.add_area(&name_layer(layer_count), &format!("layers-{layer_count}"), points)
        })
    };
    html! { .charts { @for &index in &timeline.viewer_classes { (plot_class(index)) } } }
}

pub(super) fn render_base_gaps(timeline: &Timeline) -> Markup {
    let lengths = [("0.5 to 1 s", "layers-2"), ("1 to 3 s", "color-1"), ("over 3 s", "layers-0")];
    let chart = timeline.create_chart(
        "Gaps in base-layer arrivals",
        "gaps of eligible viewers that start, per second",
    );
    let gaps = lengths.into_iter().enumerate().fold(chart, |chart, (index, (name, style))| {
        let points = timeline.plot(|interval| {
            Some(interval.viewers.quality.gap_counts[index] as f64 / interval.seconds.len() as f64)
        });
        chart.add_area(name, style, points)
    });
    let skips = timeline.add_class_lines(
        timeline.create_chart("Chunks without a picture", "% of all viewers' chunks"),
        |sums| Some(100.0 * sums.quality.no_picture_count as f64 / sums.quality.due_count as f64),
    );
    html! {
        p { "A gap that is repaired within the playout delay is invisible to the viewer." }
        .charts { (gaps) (skips) }
    }
}

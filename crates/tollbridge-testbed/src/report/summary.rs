//! The parts of the page that are text: the header, the verdicts and the tables.

use maud::{Markup, html};
use tollbridge_netem::records::{RunInfo, Runner};

use super::labels::{describe_event, label_table};
use crate::check::{CheckResult, OriginLoad, PROMISE_TITLES, Table};

pub(super) fn render_header(run: &RunInfo, result: &CheckResult) -> Markup {
    let runner = run.runner.map_or("Run", |runner| match runner {
        Runner::Simulator => "Simulation",
        Runner::Swarm => "Swarm of real processes",
    });
    html! { header {
        p.product { "Tollbridge run report" }
        h1 { (run.scenario) }
        p {
            (runner) " · " (result.metrics.viewer_count) " viewers · " (run.duration_s) " s · seed " (run.seed)
            " · " (run.playout_delay_ms) " ms of playout delay"
        }
        @if result.hosts.as_ref().is_some_and(|hosts| hosts.is_host_limited) {
            p.warning { "The hosts, not the links, were a limit in this run. See Hosts." }
        }
        @if let Some(warning) = result.origins.as_ref().and_then(OriginLoad::format_warning) {
            p.warning { (warning) " See Origins." }
        }
        (render_headline_metrics(result))
        .verdicts { @for ((number, verdict), title) in result.verdicts.iter().zip(PROMISE_TITLES) {
            article.holds[verdict.holds == Some(true)].broken[verdict.holds == Some(false)] {
                p.label { "Promise " (number) " " (verdict.get_label()) }
                h3 { (title) }
                p { (verdict.reason) }
                @if !verdict.offenders.is_empty() {
                    details { summary { "First viewers" } @for offender in &verdict.offenders { p { (offender) } } }
                }
            }
        } }
        ol.events { @for (index, event) in run.events.iter().enumerate() { li {
            b { (index + 1) } (describe_event(event))
        } } }
    } }
}

fn render_headline_metrics(result: &CheckResult) -> Markup {
    let metrics = &result.metrics;
    let format_ratio = |ratio: Option<f64>| ratio.map(|ratio| format!("{ratio:.3}"));
    let format_seconds = |seconds: Option<f64>| seconds.map(|seconds| format!("{seconds:.2} s"));
    let format_share = |share: Option<f64>, digit_count: usize| {
        share.map(|share| format!("{:.digit_count$} %", share * 100.0))
    };
    let all_viewers = &result.all_viewers;
    let all_tiles = [
        ("Chunks without picture", format_share(all_viewers.no_picture_ratio, 3)),
        ("Viewers that never had a picture", Some(all_viewers.no_picture_viewer_count.to_string())),
        ("Sent by origins", format_share(metrics.origin_share, 1)),
        ("Wire overhead", format_share(metrics.wire_overhead, 1)),
    ];
    let eligible_tiles = [
        ("Quality efficiency", format_ratio(metrics.quality_efficiency)),
        ("Steady efficiency", format_ratio(metrics.steady_efficiency)),
        ("Eligible chunks without picture", format_share(metrics.base_skip_ratio, 3)),
        ("Median first picture", format_seconds(metrics.first_picture_p50_s)),
    ];
    html! {
        (render_tiles(&all_tiles))
        p.scope {
            "Viewers were eligible, with a downlink and a fair share that cover the base layer, for "
            b { (format_share(metrics.eligible_share, 1).as_deref().unwrap_or("none")) }
            " of their running time. The efficiencies and promises 3 and 4 cover only that time, "
            "and the median first picture omits a viewer that was never eligible and never played."
        }
        (render_tiles(&eligible_tiles))
    }
}

pub(super) fn render_tiles(tiles: &[(&str, Option<String>)]) -> Markup {
    html! { dl.tiles { @for (name, value) in tiles { div { dt { (name) } dd { (value.as_deref().unwrap_or("none")) } } } } }
}

pub(super) fn render_losses(result: &CheckResult) -> Markup {
    html! {
        p { "The first table of a period divides the rate that was not played by cause. The second divides the true uplink of origins and relays by use." }
        (render_tables(result.list_loss_tables()))
    }
}

pub(super) fn render_metrics(result: &CheckResult) -> Markup {
    render_tables(result.list_metric_tables())
}

fn render_tables(tables: impl IntoIterator<Item = Table>) -> Markup {
    let tables = tables.into_iter().filter(|table| !table.rows.is_empty());
    html! { .charts { @for table in tables { (render_table(&label_table(table))) } } }
}

pub(super) fn render_table(table: &Table) -> Markup {
    html! { figure {
        figcaption { (table.title) }
        table {
            @if !table.column_names.is_empty() {
                thead { tr { td {} @for name in &table.column_names { th scope="col" { (name) } } } }
            }
            tbody { @for (name, cells) in &table.rows {
                tr { th scope="row" { (name) } @for cell in cells { td { (cell) } } }
            } }
        }
    } }
}

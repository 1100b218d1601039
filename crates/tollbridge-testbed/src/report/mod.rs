//! One self-contained HTML page about a run. It has no script and loads nothing.

mod chart;
mod faults;
mod labels;
mod origins;
mod overlay;
mod planning;
mod quality;
mod summary;
mod timeline;

use maud::{DOCTYPE, Markup, PreEscaped, html};
use tollbridge_netem::records::RunRecords;

use crate::check::{CheckError, check_run_with_faults};
use timeline::Timeline;

/// Returns the page for `records`, which it checks.
pub fn render_report(records: &RunRecords) -> Result<String, CheckError> {
    let (result, faults) = &check_run_with_faults(records)?;
    let timeline = Timeline::new(records, &result.series);
    let sections = [
        ("Origin bandwidth", planning::render_origin_bandwidth(&timeline)),
        ("Played rate", planning::render_class_rates(&timeline, result)),
        ("Faults", faults::render_faults(&records.run, result, faults)),
        ("Quality", quality::render_rates(&timeline)),
        ("Layers by class", quality::render_layers(&timeline)),
        ("Base layer", quality::render_base_gaps(&timeline)),
        ("Losses", summary::render_losses(result)),
        ("Estimates", overlay::render_estimates(&timeline)),
        ("Allocation", overlay::render_allocation(&timeline)),
        ("Traffic", overlay::render_traffic(&timeline)),
        ("Origins", origins::render_load(&timeline)),
        ("Hosts", overlay::render_hosts(&timeline)),
        ("All metrics", summary::render_metrics(result)),
    ];
    let sections: Vec<_> = sections.iter().filter(|(_, content)| !content.0.is_empty()).collect();
    let page: Markup = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Tollbridge run: " (records.run.scenario) }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                (summary::render_header(&records.run, result))
                nav { @for (index, (title, _)) in sections.iter().enumerate() {
                    a href={ "#section-" (index) } { (title) }
                } }
                main { @for (index, (title, content)) in sections.iter().enumerate() {
                    section id={ "section-" (index) } { h2 { (title) } (content) }
                } }
            }
        }
    };
    Ok(page.into_string())
}

//! Line and stacked-area charts over the time of a run, as inline SVG.

use maud::{Markup, Render, html};
use tollbridge_netem::records::RunInfo;

use super::labels::describe_event;

const WIDTH: f64 = 520.0;
const HEIGHT: f64 = 220.0;
/// The edges of the plot area.
const LEFT: f64 = 44.0;
const RIGHT: f64 = WIDTH - 14.0;
const TOP: f64 = 20.0;
const BOTTOM: f64 = HEIGHT - 22.0;
/// An event that starts closer than this to the previous label has none of its own.
const MIN_LABEL_DISTANCE: f64 = 12.0;

/// Times in seconds, with their values.
pub(super) type Points = Vec<(f64, f64)>;

struct Series {
    name: String,
    /// The CSS classes that set the colour and the stroke.
    style: String,
    /// For an area, its upper edge.
    points: Points,
    /// For an area, its lower edge.
    baseline: Option<Points>,
}

/// A chart with the scenario's events marked. One without points renders as nothing.
pub(super) struct Chart<'a> {
    run: &'a RunInfo,
    title: String,
    unit: &'static str,
    series: Vec<Series>,
}

impl<'a> Chart<'a> {
    pub fn new(run: &'a RunInfo, title: String, unit: &'static str) -> Self {
        Self { run, title, unit, series: Vec::new() }
    }

    pub fn add_line(self, name: &str, style: &str, points: Points) -> Self {
        self.add_series(Series { name: name.into(), style: style.into(), points, baseline: None })
    }

    /// Stacks an area on the previous one, which must have points at the same times.
    pub fn add_area(self, name: &str, style: &str, mut points: Points) -> Self {
        let baseline = match self.series.last() {
            Some(previous) => previous.points.clone(),
            None => points.iter().map(|&(time_s, _)| (time_s, 0.0)).collect(),
        };
        points.iter_mut().zip(&baseline).for_each(|(point, base)| point.1 += base.1);
        self.add_series(Series {
            name: name.into(),
            style: style.into(),
            points,
            baseline: Some(baseline),
        })
    }

    fn add_series(mut self, series: Series) -> Self {
        self.series.extend((!series.points.is_empty()).then_some(series));
        self
    }

    fn get_x(&self, time_s: f64) -> f64 {
        round_coordinate(LEFT + (RIGHT - LEFT) * (time_s / self.run.duration_s).clamp(0.0, 1.0))
    }

    fn render_events(&self) -> Markup {
        let mut last_label_x = f64::NEG_INFINITY;
        html! { @for (index, event) in self.run.events.iter().enumerate() {
            @let (x, end_x) = (self.get_x(event.at_s), self.get_x(event.at_s + event.duration_s));
            g.event {
                title { (describe_event(event)) }
                line x1=(x) x2=(x) y1=(TOP - 6.0) y2=(BOTTOM) {}
                rect x=(x) y=(TOP - 6.0) width=(round_coordinate(end_x - x)) height="3" {}
                @if (x - last_label_x).abs() >= MIN_LABEL_DISTANCE {
                    @let () = last_label_x = x;
                    text x=(x) y=(TOP - 10.0) { (index + 1) }
                }
            }
        } }
    }
}

impl Render for Chart<'_> {
    fn render(&self) -> Markup {
        let values = self.series.iter().flat_map(|series| &series.points).map(|&(_, value)| value);
        let Some(max_value) = values.reduce(f64::max) else {
            return html! {};
        };
        let value_step = choose_step(max_value, 5.0);
        let tick_count = (max_value / value_step - 1e-6).ceil().max(1.0);
        let get_y = |value: f64| {
            round_coordinate(BOTTOM - (BOTTOM - TOP) * value / (value_step * tick_count))
        };
        let time_step = choose_step(self.run.duration_s, 8.0);
        html! { figure {
            figcaption { (self.title) " " span.unit { (self.unit) } }
            svg viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } role="img" aria-label=(self.title) {
                @for value in (0..=tick_count as usize).map(|tick| tick as f64 * value_step) {
                    line.grid x1=(LEFT) x2=(RIGHT) y1=(get_y(value)) y2=(get_y(value)) {}
                    text.value x=(LEFT - 6.0) y=(get_y(value) + 4.0) { (format_tick(value, value_step)) }
                }
                @for time_s in (0..=(self.run.duration_s / time_step) as usize).map(|tick| tick as f64 * time_step) {
                    text x=(self.get_x(time_s)) y=(HEIGHT - 5.0) { (format_tick(time_s, time_step)) " s" }
                }
                @for series in &self.series {
                    @let outline = series.points.iter().chain(series.baseline.iter().flatten().rev());
                    polyline class={ (series.style) @if series.baseline.is_some() { " area" } }
                        points={ @for &(time_s, value) in outline { (self.get_x(time_s)) "," (get_y(value)) " " } }
                        { title { (series.name) } }
                }
                (self.render_events())
            }
            ul.legend { @for series in &self.series { li { i class=(series.style) {} (series.name) } } }
        } }
    }
}

/// Returns the smallest 1, 2 or 5 times a power of ten that covers `range` in `max_count` steps.
fn choose_step(range: f64, max_count: f64) -> f64 {
    let min_step = if range > 0.0 { range / max_count * (1.0 - 1e-6) } else { 1.0 };
    let power = 10_f64.powf(min_step.log10().floor());
    [1.0, 2.0, 5.0]
        .into_iter()
        .map(|factor| factor * power)
        .find(|&step| step >= min_step)
        .unwrap_or(10.0 * power)
}

fn round_coordinate(coordinate: f64) -> f64 {
    (coordinate * 10.0).round() / 10.0
}

fn format_tick(value: f64, step: f64) -> String {
    let (scaled, suffix) =
        if step >= 2_000.0 && value > 0.0 { (value / 1e3, "k") } else { (value, "") };
    format!("{}{suffix}", (scaled * 1e6).round() / 1e6)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_are_round_and_cover_the_range() {
        for (range, expected) in
            [(0.0, 1.0), (1.0, 0.2), (100.000_001, 20.0), (4_500.0, 1e3), (6.0, 2.0)]
        {
            assert_eq!(choose_step(range, 5.0), expected, "range {range}");
        }
    }
}

//! The report page.

use tollbridge_netem::records::{EventMarker, HostRow, LayoutRow, RunInfo, RunRecords};
use tollbridge_testbed::check::check_run;
use tollbridge_testbed::report::render_report;

use crate::fixtures::{EDITED_PEER, Line, build_run, create_origin_row, create_records};
use crate::peer_metrics::build_sampled_run;

pub fn render_page(records: &RunRecords) -> String {
    let page = render_report(records).expect("the records are consistent");
    for forbidden in ["NaN", "<script", "src=", "url(", "://"] {
        assert!(!page.contains(forbidden), "the page contains {forbidden}");
    }
    page
}

#[test]
fn page_has_each_chart_with_the_events_marked() {
    let mut records = build_sampled_run();
    records.run.events.push(EventMarker { at_s: 10.0, duration_s: 50.0, action: "steady".into() });
    records.hosts.push(HostRow { time_s: 1.0, cpu_share: 1.0, ..HostRow::default() });
    records.layouts.push(LayoutRow::new(100, records.run.layer_kbps));
    let page = render_page(&records);
    for title in [
        "Played against fair rate",
        "Adapted layer rates",
        "cable",
        "Gaps in base-layer arrivals",
        "Uplinks in demand",
        "Uplink of peer 4, cable",
        "Uplink prices",
        "Parent changes",
        "Bytes by kind",
        "CPU",
    ] {
        assert!(page.contains(&format!("aria-label=\"{title}\"")), "no chart {title}");
    }
    assert_eq!(page.matches("<title>steady at 10 s").count(), page.matches("<svg").count());
    assert!(page.contains("Promise 4 BROKEN") && page.contains("The hosts, not the links"));
}

#[test]
fn chunks_played_after_the_end_count_in_the_totals_but_not_in_the_last_point() {
    let records = build_run(|_| {});
    let extended_records =
        build_run(|lines| lines.extend([285, 286].map(|chunk| Line::new(chunk, 5))));
    let [points, extended_points] = [&records, &extended_records].map(|records| {
        let page = render_page(records);
        let (before, _) = page.split_once("<title>played payload").expect("the series exists");
        before.rsplit_once("points=").expect("the series has points").1.to_owned()
    });
    assert_eq!(extended_points, points);
    let [overhead, extended_overhead] = [&records, &extended_records].map(|records| {
        check_run(records).expect("the records are consistent").metrics.wire_overhead
    });
    assert!(extended_overhead < overhead, "{extended_overhead:?} against {overhead:?}");
}

#[test]
fn headline_counts_the_chunks_of_viewers_that_are_not_eligible() {
    let mut records = build_run(|lines| lines.iter_mut().for_each(|line| line.digests = None));
    let row = records.timeline.iter_mut().find(|row| row.peer == EDITED_PEER);
    row.expect("the viewer has a row").downlink_kbps = 200.0;
    let page = render_page(&records);
    for expected in [
        "<dt>Chunks without picture</dt><dd>25.000 %</dd>",
        "<dt>Viewers that never had a picture</dt><dd>1</dd>",
        "<dt>Eligible chunks without picture</dt><dd>0.000 %</dd>",
        "<b>75.0 %</b> of their running time",
    ] {
        assert!(page.contains(expected), "the page lacks {expected}");
    }
}

#[test]
fn names_from_the_scenario_stay_text() {
    let name = "\"><script>alert(1)</script>";
    let mut records = build_sampled_run();
    records.run.scenario = name.into();
    records.run.events.push(EventMarker { at_s: 0.0, duration_s: 0.0, action: name.into() });
    records.timeline[1].class = name.into();
    assert!(render_page(&records).contains("<h1>&quot;&gt;&lt;script&gt;"));
}

#[test]
fn run_without_viewers_or_time_has_a_page() {
    for duration_s in [0.0, 60.0] {
        let mut records = create_records(RunInfo { duration_s, ..RunInfo::default() });
        records.timeline.push(create_origin_row(0));
        assert!(render_page(&records).contains("0 viewers"));
    }
}

//! The report's answers for a planner.

use tollbridge_netem::records::{
    ClassSample, EventMarker, HostRow, OriginLoadRow, PeerState, TimelineRow, TraceRow,
};
use tollbridge_testbed::check::{FaultImpact, RateDip, check_run_with_faults};

use crate::fixtures::{EDITED_PEER, Line, build_run, create_viewer_row};
use crate::peer_metrics::build_sampled_run;
use crate::report::render_page;

fn create_event(action: &str, at_s: f64) -> EventMarker {
    EventMarker { at_s, duration_s: 0.0, action: action.into() }
}

#[test]
fn fault_has_its_viewers_dip_and_recovery_and_an_earlier_one_has_none() {
    let mut records = build_run(|lines| {
        for chunk in 150..175 {
            lines[chunk as usize] = Line::new(chunk, if chunk < 160 { 0 } else { 2 });
        }
    });
    let stop_row = TimelineRow { time_s: 30.0, state: PeerState::Stopped, ..create_viewer_row(1) };
    records.timeline.push(stop_row);
    records.run.events =
        vec![create_event("join", 0.0), create_event("rebind", 25.0), create_event("crash", 30.0)];
    let (_, faults) = check_run_with_faults(&records).expect("the records are consistent");
    let create_dip =
        |lowest_kbps| RateDip { before_kbps: 4_500.0, lowest_kbps, recovery_s: Some(5.0) };
    let expected = FaultImpact {
        event_index: 2,
        failed_counts: vec![1, 0],
        viewer_count: 3,
        hit_counts: vec![1, 0],
        no_picture_count: 1,
        max_no_picture_s: 2.0,
        audience_dip: Some(create_dip(3_000.0)),
        hit_dip: Some(create_dip(0.0)),
    };
    assert_eq!(faults[1..], [expected]);
    assert_eq!((faults[0].viewer_count, faults[0].hit_dip), (4, None));
    let page = render_page(&records);
    for expected in
        ["3. crash at 30 s", "1 of 3<small>1\u{a0}×\u{a0}cable", "4.50 Mbit/s → 0 kbit/s"]
    {
        assert!(page.contains(expected), "the page lacks {expected}");
    }
}

#[test]
fn lasting_drop_of_a_downlink_counts_only_for_a_link_fault() {
    let mut records = build_run(|lines| {
        lines[150..].iter_mut().for_each(|line| *line = Line::new(line.chunk, 1))
    });
    records.timeline.push(TimelineRow {
        time_s: 30.0,
        downlink_kbps: 500.0,
        ..create_viewer_row(EDITED_PEER)
    });
    records.run.events = vec![create_event("scale_link", 30.0), create_event("rebind", 30.0)];
    let (_, faults) = check_run_with_faults(&records).expect("the records are consistent");
    assert_eq!([faults[0].hit_counts[0], faults[1].hit_counts[0]], [1, 0]);
    assert!(render_page(&records).contains("<td>not within the run</td>"));
}

#[test]
fn page_gives_the_origin_bandwidth_and_the_rate_of_each_class() {
    let mut records = build_run(|_| {});
    for (second, interval_ms, media_bytes) in [(10, 1_000, 1_000_000), (12, 2_000, 1_500_000)] {
        let sums =
            ClassSample { sample_count: 1, interval_ms, media_bytes, ..ClassSample::default() };
        records.status.samples.insert((second, "origin".into()), sums);
    }
    let page = render_page(&records);
    for expected in [
        "Mean, all origins</dt><dd>5.33 Mbit/s",
        "Peak, all origins</dt><dd>8.00 Mbit/s",
        "<dd>2.4 GB",
        "cable</th><td>4</td><td>4.50 Mbit/s</td><td>4.50 Mbit/s</td><td>layer 4</td><td>0 %",
    ] {
        assert!(page.contains(expected), "the page lacks {expected}");
    }
}

#[test]
fn origin_bandwidth_omits_what_a_full_uplink_drops() {
    let mut records = build_run(|_| {});
    let sums = ClassSample {
        sample_count: 1,
        interval_ms: 1_000,
        media_bytes: 1_000_000,
        ..ClassSample::default()
    };
    records.status.samples.insert((10, "origin".into()), sums);
    let trace =
        TraceRow { time_s: 10.5, sent_kbps: 8_000, uplink_kbps: 3_000, ..TraceRow::default() };
    records.status.traces.push(trace);
    let page = render_page(&records);
    for expected in
        ["Mean, all origins</dt><dd>2.00 Mbit/s", "Peak, all origins</dt><dd>3.00 Mbit/s"]
    {
        assert!(page.contains(expected), "the page lacks {expected}");
    }
}

#[test]
fn outage_counts_in_full_despite_an_earlier_skip_and_a_later_fault() {
    let mut records = build_run(|lines| {
        (130..135).chain(150..225).for_each(|chunk| lines[chunk].digests = None);
    });
    records.run.events = vec![create_event("crash", 30.0), create_event("leave", 35.0)];
    let (_, faults) = check_run_with_faults(&records).expect("the records are consistent");
    let outages = faults.iter().map(|fault| (fault.no_picture_count, fault.max_no_picture_s));
    assert_eq!(Vec::from_iter(outages), [(1, 15.0), (0, 0.0)]);
}

#[test]
fn page_has_no_raw_key_and_numbers_layers_from_zero() {
    let mut records = build_sampled_run();
    records.hosts.push(HostRow::default());
    records.origin_loads.push(OriginLoadRow::default());
    records.run.events.push(create_event("cross_traffic", 30.0));
    let page = render_page(&records);
    let keys: Vec<_> = page.split(['<', '>']).filter(|text| text.contains('_')).collect();
    assert!(keys.is_empty(), "report/labels.rs lacks {keys:?}");
    assert!(page.contains("layer 0 (base)") && !page.contains("layer 5"));
}

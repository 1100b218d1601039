//! Each kind of fault breaks its promise and no other, and is named with its viewer.

use tollbridge_netem::Scenario;
use tollbridge_netem::records::{
    EventMarker, HostStallRow, LayerDigest, PeerState, RunRecords, TimelineRow,
};
use tollbridge_netem::scenario::{Event, EventKind};
use tollbridge_sim::{Options, Simulation};
use tollbridge_testbed::check::{Violation, check_run};

use crate::agreement::assert_agreement;
use crate::fixtures::{
    EDITED_PEER, Line, build_run, create_origin_row, create_viewer_row, get_digests,
};

#[track_caller]
fn assert_broken(records: &RunRecords, promises: &[u8], expected: Violation) {
    let result = check_run(records).expect("the records are consistent");
    assert!(result.has_broken_promise());
    for (number, verdict) in &result.verdicts {
        let found: Vec<_> =
            verdict.offenders.iter().map(|found| (found.peer, found.violation)).collect();
        let is_broken = promises.contains(number);
        assert_eq!(
            found,
            Vec::from_iter(is_broken.then_some((EDITED_PEER, expected))),
            "promise {number}"
        );
        assert_eq!(result.promises[number], Some(!is_broken));
    }
}

#[track_caller]
fn assert_all_hold(records: &RunRecords) {
    let result = check_run(records).expect("the records are consistent");
    assert!(result.promises.values().all(|&holds| holds == Some(true)), "{result}");
}

fn get_layers(line: &mut Line) -> &mut Vec<LayerDigest> {
    line.digests.as_mut().expect("the line is not a skip")
}

fn skip_lines(lines: &mut [Line]) {
    lines.iter_mut().for_each(|line| line.digests = None);
}

#[test]
fn perfect_run_keeps_every_promise() {
    let records = build_run(|_| {});
    assert_all_hold(&records);
    let metrics = check_run(&records).unwrap().metrics;
    assert_eq!((metrics.quality_efficiency, metrics.steady_efficiency), (Some(1.0), Some(1.0)));
}

#[test]
fn explicit_skips_and_lower_layers_keep_every_promise() {
    assert_all_hold(&build_run(|lines| {
        skip_lines(&mut lines[100..110]);
        lines[200] = Line::new(200, 4);
    }));
}

#[test]
fn flipped_byte_breaks_promise_1() {
    for chunk in [0, 128, 284] {
        let records = build_run(|lines| get_layers(&mut lines[chunk as usize])[3].0 ^= 0xff);
        assert_broken(&records, &[1], Violation::WrongBytes { chunk, layer: 3 });
    }
}

#[test]
fn swapped_contents_break_promise_1() {
    let records = build_run(|lines| {
        (lines[50].digests, lines[60].digests) = (Some(get_digests(60)), Some(get_digests(50)));
    });
    assert_broken(&records, &[1], Violation::WrongBytesInSeveralChunks { layer: 0 });
}

#[test]
fn wrong_bytes_in_a_late_chunk_break_promise_1() {
    let records = build_run(|lines| {
        lines[50].lateness_s = 1.0;
        get_layers(&mut lines[50])[0].0 ^= 1;
    });
    assert_broken(&records, &[1], Violation::WrongBytes { chunk: 50, layer: 0 });
}

#[test]
fn missing_lower_layer_breaks_promise_1() {
    let records = build_run(|lines| _ = get_layers(&mut lines[90]).remove(1));
    assert_broken(&records, &[1], Violation::MissingLowerLayer { chunk: 90, layer: 1 });
}

#[test]
fn repeated_chunk_breaks_promise_1() {
    let records = build_run(|lines| lines.insert(91, Line::new(90, 5)));
    assert_broken(&records, &[1], Violation::RepeatedChunk { chunk: 90 });
}

#[test]
fn misordered_chunk_breaks_promise_1() {
    let records = build_run(|lines| lines.swap(0, 1));
    assert_broken(&records, &[1], Violation::MisorderedChunk { chunk: 0 });
}

#[test]
fn unpublished_chunk_breaks_promise_1() {
    let records = build_run(|lines| lines.extend((285..=300).map(|chunk| Line::new(chunk, 1))));
    assert_broken(&records, &[1], Violation::UnpublishedChunk { chunk: 300 });
}

#[test]
fn chunk_published_with_two_contents_breaks_promise_1() {
    let mut records = build_run(|lines| lines.push(Line::new(285, 5)));
    let mut second_row = records.published[285].clone();
    second_row.digests[4].0 ^= 1;
    records.published.push(second_row);
    assert_broken(&records, &[1], Violation::UnpublishedChunk { chunk: 285 });
}

#[test]
fn silent_gap_breaks_promise_2() {
    let records = build_run(|lines| _ = lines.drain(90..92));
    assert_broken(&records, &[2], Violation::SilentGap { chunk: 90, count: 2 });
}

#[test]
fn gap_filled_with_an_earlier_chunk_breaks_promises_1_and_2() {
    let records = build_run(|lines| lines[90].digests = Some(get_digests(89)));
    assert_broken(
        &records,
        &[1, 2],
        Violation::SilentFill { chunk: 90, layer: 0, source_chunk: 89 },
    );
}

#[test]
fn line_without_layers_breaks_promise_2() {
    let records = build_run(|lines| get_layers(&mut lines[90]).clear());
    assert_broken(&records, &[2], Violation::EmptyLine { chunk: 90 });
}

#[test]
fn silence_breaks_promise_2_unless_the_viewer_stopped() {
    let mut records = build_run(|lines| lines.truncate(100));
    let result = check_run(&records).unwrap();
    assert_eq!(result.verdicts[&2].offenders[0].violation, Violation::SilentEnd { chunk: 100 });

    let state = PeerState::Stopped;
    records.timeline.push(TimelineRow { time_s: 23.0, state, ..create_viewer_row(EDITED_PEER) });
    assert_all_hold(&records);
}

#[test]
fn viewer_without_any_line_breaks_promise_2_unless_it_has_no_live_path() {
    let mut records = build_run(Vec::clear);
    assert_eq!(check_run(&records).unwrap().promises[&2], Some(false));

    records.timeline[EDITED_PEER as usize].side = 1;
    assert_all_hold(&records);
}

#[test]
fn viewer_is_eligible_only_while_an_origin_runs_on_its_side_of_a_partition() {
    for (state, expected) in
        [(PeerState::Running, false), (PeerState::Paused, true), (PeerState::Stopped, true)]
    {
        let mut records = build_run(|lines| skip_lines(&mut lines[100..150]));
        let origin = TimelineRow { state, ..create_origin_row(9) };
        for (time_s, side) in [(20.0, 1), (30.0, 0)] {
            let rows = [create_viewer_row(1), create_viewer_row(EDITED_PEER), origin.clone()];
            records.timeline.extend(rows.map(|row| TimelineRow { time_s, side, ..row }));
        }
        assert_eq!(check_run(&records).unwrap().promises[&3], Some(expected), "{state:?}");
    }
}

#[test]
fn publisher_crash_ends_a_steady_period_and_hides_no_earlier_violator() {
    for (at_s, expected) in [(40.0, 0), (50.0, 1)] {
        let mut records = build_run(|lines| skip_lines(&mut lines[200..210]));
        let action = "crash_publisher".into();
        records.run.events.push(EventMarker { at_s, duration_s: 0.0, action });
        let directory = tempfile::tempdir().unwrap();
        records.write(directory.path()).unwrap();
        assert_eq!(assert_agreement(directory.path()).steady_violator_count, Some(expected));
    }
}

#[test]
fn playback_without_evidence_breaks_promises_1_and_2() {
    let mut records = build_run(|_| {});
    records.deliveries.retain(|row| row.peer != EDITED_PEER);
    assert_broken(&records, &[1, 2], Violation::UnverifiedPlayback);
}

#[test]
fn records_of_another_tool_leave_promises_1_and_2_unchecked() {
    let mut records = build_run(|_| {});
    records.run.runner = None;
    records.deliveries.clear();
    let result = check_run(&records).unwrap();
    assert_eq!(Vec::from_iter(result.promises.into_values()), [None, None, Some(true), Some(true)]);
}

#[test]
fn long_gap_breaks_promise_3() {
    let records = build_run(|lines| skip_lines(&mut lines[50..67]));
    assert_broken(&records, &[3], Violation::BaseGap { length_s: 3.6 });
}

#[test]
fn frequent_late_chunks_break_promise_3() {
    let records = build_run(|lines| {
        lines[50..82].iter_mut().step_by(2).for_each(|line| line.lateness_s = 0.4)
    });
    assert_broken(&records, &[3], Violation::Skips { skipped_s: 3.2 });
}

#[test]
fn steady_viewer_two_layers_low_breaks_promise_4() {
    let records =
        build_run(|lines| lines[200..220].iter_mut().for_each(|line| get_layers(line).truncate(3)));
    let expected = Violation::BelowFairLayer {
        layer_count: 3,
        fair_layer_count: 5,
        miss_count: 20,
        chunk_count: 150,
    };
    assert_broken(&records, &[4], expected);
}

#[test]
fn frozen_host_excuses_only_its_own_viewers_from_promise_4() {
    // Chunks 200 to 219 are due from 43 to 46.8 s. The allowance lasts 2 s beyond a freeze.
    for (peer, start_s, end_s, expected) in [
        (EDITED_PEER, 43.0, 45.0, None),
        (EDITED_PEER, 43.0, 43.2, Some(false)),
        (EDITED_PEER + 1, 43.0, 45.0, Some(false)),
    ] {
        let mut records = build_run(|lines| {
            lines[200..220].iter_mut().for_each(|line| get_layers(line).truncate(3));
        });
        records.host_stalls.push(HostStallRow { peer, start_s, end_s });
        let result = check_run(&records).unwrap();
        assert_eq!(result.promises[&4], expected, "peer {peer}, end_s {end_s}");
        assert_eq!(result.metrics.steady_violator_count, Some(expected.is_some().into()));
        assert_eq!(result.steady_violator_count_without_allowance, Some(1));
    }
}

#[test]
fn frozen_host_does_not_excuse_promise_3() {
    let mut records = build_run(|lines| skip_lines(&mut lines[50..67]));
    records.host_stalls.push(HostStallRow { peer: EDITED_PEER, start_s: 9.0, end_s: 17.0 });
    assert_broken(&records, &[3], Violation::BaseGap { length_s: 3.6 });
}

#[test]
fn viewer_needs_50_kbps_of_uplink_to_be_eligible() {
    for (uplink_kbps, expected) in [(49.0, true), (50.0, false)] {
        let mut records = build_run(|lines| skip_lines(&mut lines[50..67]));
        records.timeline[EDITED_PEER as usize].uplink_kbps = uplink_kbps;
        assert_eq!(check_run(&records).unwrap().promises[&3], Some(expected), "{uplink_kbps}");
    }
}

#[test]
fn promise_4_needs_a_steady_period_only_if_the_scenario_has_one() {
    let mut records = build_run(|_| {});
    records.timeline.push(TimelineRow { time_s: 30.0, ..create_viewer_row(1) });
    assert_all_hold(&records);

    records.run.events.push(EventMarker { at_s: 10.0, duration_s: 50.0, action: "steady".into() });
    let result = check_run(&records).unwrap();
    assert_eq!((result.metrics.steady_efficiency, result.promises[&4]), (None, Some(false)));
}

#[test]
fn takeover_after_a_change_of_the_layer_rates_records_the_return_to_the_first_ones() {
    let text = include_str!("../../../../scenarios/rate-mismatch.toml");
    let mut scenario = Scenario { duration_s: 80.0, ..Scenario::parse_text(text).unwrap() };
    scenario.events.retain(|event| matches!(event.kind, EventKind::Join { .. }));
    scenario.events.push(Event { at_s: 70.0, kind: EventKind::CrashPublisher });
    scenario.rescale_viewers(20).unwrap();
    let options = Options { adapt_layer_rates: true, ..Options::default() };
    let records = Simulation::new(&scenario, options).unwrap().run_to_end().unwrap();

    let is_adapted = |chunk| records.get_layer_kbps(chunk) != records.run.layer_kbps;
    assert_eq!([250, 345, 360].map(is_adapted), [false, true, false]);
    assert!(records.published.iter().any(|row| row.chunk == 360), "the standby publishes");
    let result = check_run(&records).unwrap();
    assert!(!result.has_broken_promise(), "{result}");
}

//! The metrics of the waiting viewers and of those behind symmetric NATs.

use tollbridge_netem::records::{NatKind, RunInfo, RunRecords, TimelineRow};
use tollbridge_testbed::check::check_run;

use crate::fixtures::{Line, create_origin_row, create_records, create_viewer_row, record_lines};

/// Adds the viewer of `row`, which plays `get_layer_count` of each chunk from `first_chunk` on.
fn add_viewer(
    records: &mut RunRecords,
    row: TimelineRow,
    first_chunk: u32,
    get_layer_count: impl Fn(u32) -> usize,
) {
    let chunks = first_chunk..records.run.get_chunk_count() as u32;
    let lines: Vec<_> = chunks.map(|chunk| Line::new(chunk, get_layer_count(chunk))).collect();
    record_lines(records, row.peer, &lines, records.run.duration_s);
    records.timeline.push(row);
}

#[test]
fn first_pictures_of_waiting_viewers_count_from_when_chunk_0_is_due() {
    let mut records = create_records(RunInfo { wait_s: 20, ..RunInfo::default() });
    records.timeline.push(TimelineRow { time_s: -20.0, ..create_origin_row(0) });
    for (peer, time_s, first_chunk) in [(1, -20.0, 0), (2, -9.0, 0), (3, -1.0, 10), (4, 0.0, 40)] {
        let row = TimelineRow { time_s, ..create_viewer_row(peer) };
        add_viewer(&mut records, row, first_chunk, |_| 5);
    }
    let result = check_run(&records).unwrap();
    let waiting = result.waiting.unwrap();
    assert_eq!(waiting.viewer_count, 3);
    assert_eq!((waiting.first_picture_p50_s, waiting.first_picture_p99_s), (Some(0.0), Some(2.0)));
    assert_eq!(waiting.early_efficiency, Some(0.933_333));
    assert_eq!(result.symmetric_nats, None);
}

#[test]
fn symmetric_nats_are_scored_apart_and_again_while_they_have_supply() {
    let mut records = create_records(RunInfo::default());
    // From 30 s on, the origin carries little more than one base layer.
    let scarce_row = TimelineRow { time_s: 30.0, uplink_kbps: 400.0, ..create_origin_row(0) };
    records.timeline.extend([create_origin_row(0), scarce_row]);
    let cone_row = TimelineRow { nat: NatKind::Cone, ..create_viewer_row(1) };
    add_viewer(&mut records, cone_row, 0, |_| 5);
    let row = TimelineRow { nat: NatKind::Symmetric, relay: false, ..create_viewer_row(2) };
    add_viewer(&mut records, row, 0, |chunk| if chunk < 150 { 2 } else { 0 });
    let result = check_run(&records).unwrap();
    let symmetric = result.symmetric_nats.unwrap();
    assert_eq!((symmetric.viewer_count, symmetric.supplied_no_picture_ratio), (1, Some(0.0)));
    assert!((0.48..0.5).contains(&symmetric.no_picture_ratio.unwrap()), "{symmetric:?}");
    assert!((0.13..0.16).contains(&symmetric.quality_efficiency.unwrap()), "{symmetric:?}");
    assert_eq!(result.waiting, None);
}

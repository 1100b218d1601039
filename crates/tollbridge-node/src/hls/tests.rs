//! The window, its playlists and the pacer.

use std::ops::Range;

use tollbridge_proto::stream::{ChunkHeader, Layout, SigningKey, SyntheticSource, sign_chunk};
use tollbridge_proto::{Bitrate, Duration, Instant, StandardSuite};

use super::pacer::{MAX_SEGMENT_DELAY, Pacer};
use super::playlist::format_media_playlist;
use super::window::{LISTED_SEGMENT_COUNT, SegmentWindow};

fn create_source() -> SyntheticSource<StandardSuite> {
    SyntheticSource::new(1, Duration::from_secs(1), 1.0)
}

/// Pushes `chunks` of `epoch`, with a keyframe at every fifth, or else lost ones.
pub(super) fn push_chunks(window: &mut SegmentWindow, chunks: Range<u32>, epoch: Option<u64>) {
    let source = create_source();
    for number in chunks {
        let segments = epoch.map(|epoch| {
            let mut header =
                source.build_header(number, Layout::new([10, 20, 30, 40, 50]).unwrap());
            header.epoch.number = epoch;
            source.generate_segments(&SigningKey([1; 32]), &header).unwrap()
        });
        window.push_chunk(number, segments.unwrap_or_default());
    }
}

/// Pushes a last chunk without a payload.
fn push_end_marker(window: &mut SegmentWindow, last_chunk: u32) {
    let header = ChunkHeader {
        is_last: true,
        ..create_source().build_header(last_chunk, Layout::default())
    };
    let payloads = [(); 5].map(|()| Vec::new());
    window.push_chunk(
        last_chunk,
        sign_chunk::<StandardSuite>(&SigningKey([1; 32]), &header, &payloads).unwrap(),
    );
}

/// Returns the playlist's segment numbers, and those tags that vary.
fn summarize_playlist(window: &SegmentWindow) -> String {
    let text = format_media_playlist(&window.list_segments(), window.is_ended());
    let lines =
        text.lines().skip(4).filter(|line| !line.contains("DATE") && *line != "#EXTINF:2.0,");
    let entries =
        lines.map(|line| line.strip_prefix("#EXT-X-").or(line.split('-').next()).unwrap());
    entries.collect::<Vec<_>>().join(" ")
}

#[test]
fn lost_chunks_are_gaps_and_a_new_epoch_is_a_discontinuity() {
    let mut window = SegmentWindow::default();
    push_chunks(&mut window, 93..120, Some(1));
    push_chunks(&mut window, 120..131, None);
    push_chunks(&mut window, 131..155, Some(2));
    push_chunks(&mut window, 155..163, Some(3));
    window.end_playlist();
    push_chunks(&mut window, 163..200, None);
    let expected = "MEDIA-SEQUENCE:10 DISCONTINUITY-SEQUENCE:0 10 11 GAP 12 GAP 13 DISCONTINUITY 14 \
                    DISCONTINUITY 15 #EXTINF:0.6, 16 ENDLIST";
    assert_eq!(summarize_playlist(&window), expected);
    assert!(window.find_segment("12-gap.ts").is_none());

    push_chunks(&mut window, 200..241, Some(4));
    assert_eq!(summarize_playlist(&window), "MEDIA-SEQUENCE:20 DISCONTINUITY-SEQUENCE:0 20 21 22");
}

#[test]
fn epoch_change_between_keyframes_is_a_gap() {
    let mut window = SegmentWindow::default();
    push_chunks(&mut window, 0..12, Some(1));
    push_chunks(&mut window, 12..41, Some(2));
    let expected = "MEDIA-SEQUENCE:0 DISCONTINUITY-SEQUENCE:0 0 GAP 1 DISCONTINUITY 2";
    assert_eq!(summarize_playlist(&window), expected);
}

#[test]
fn signed_end_after_an_announced_end_keeps_the_playlist() {
    let mut window = SegmentWindow::default();
    push_chunks(&mut window, 0..20, Some(1));
    window.end_playlist();
    push_chunks(&mut window, 20..35, None);
    push_end_marker(&mut window, 35);
    push_chunks(&mut window, 36..2_000, None);
    assert_eq!(window.list_segments().len(), 2);
    assert!(summarize_playlist(&window).ends_with(" 0 1 ENDLIST"));
    assert!(window.find_segment(&window.list_segments()[0].name).is_some());
}

#[test]
fn ended_playlist_lasts_until_the_next_one_plays_and_its_segments_for_its_duration() {
    let mut window = SegmentWindow::default();
    push_chunks(&mut window, 0..1_000, Some(1));
    window.end_playlist();
    let (expected, segments) = (summarize_playlist(&window), window.list_segments());
    push_chunks(&mut window, 1_000..1_040, Some(2));
    assert_eq!(summarize_playlist(&window), expected);
    push_chunks(&mut window, 1_040..1_051, Some(2));
    assert!(!window.is_ended());
    // RFC 8216, section 6.2.2: the duration of the playlist and of the segment.
    push_chunks(&mut window, 1_051..1_051 + 460, Some(2));
    assert!(segments.iter().all(|segment| window.find_segment(&segment.name).is_some()));
}

#[test]
fn segments_with_one_name_have_the_same_chunks() {
    let [mut complete, mut late, mut interrupted] = [(); 3].map(|()| SegmentWindow::default());
    push_chunks(&mut complete, 0..80, Some(1));
    push_chunks(&mut late, 20..80, Some(1));
    push_chunks(&mut interrupted, 0..20, Some(1));
    push_chunks(&mut interrupted, 20..30, None);
    push_chunks(&mut interrupted, 30..80, Some(1));
    assert!(late.list_segments().iter().all(|own| complete.find_segment(&own.name).is_some()));
    for segment in [late, interrupted].iter().flat_map(SegmentWindow::list_segments) {
        let other = complete.find_segment(&segment.name);
        assert!(other.is_none_or(|other| other.input == segment.input), "{}", segment.name);
    }
}

#[test]
fn last_chunk_without_a_payload_ends_the_playlist_and_is_in_no_segment() {
    for (last_chunk, expected) in [(20, " 0 1 ENDLIST"), (21, " 0 1 #EXTINF:0.2, 2 ENDLIST")] {
        let mut window = SegmentWindow::default();
        push_chunks(&mut window, 0..last_chunk, Some(0));
        push_end_marker(&mut window, last_chunk);
        assert!(summarize_playlist(&window).ends_with(expected), "{last_chunk}");
        for segment in window.list_segments() {
            assert!(segment.input.iter().all(|chunk| chunk[0].get_chunk() < last_chunk));
        }
    }
}

#[test]
fn window_slides_and_an_origin_that_starts_later_has_the_same_segments() {
    let [mut early, mut late] = [(); 2].map(|()| SegmentWindow::default());
    push_chunks(&mut early, 0..30, Some(1));
    let first_name = early.list_segments()[0].name.clone();
    push_chunks(&mut early, 30..900, Some(2));
    assert!(
        summarize_playlist(&early).starts_with("MEDIA-SEQUENCE:43 DISCONTINUITY-SEQUENCE:1 43")
    );
    assert_eq!(early.list_segments().len(), LISTED_SEGMENT_COUNT);
    assert!(early.find_segment(&first_name).is_some());
    push_chunks(&mut early, 900..1_000, Some(2));
    assert!(early.find_segment(&first_name).is_none());

    push_chunks(&mut late, 953..1_000, Some(2));
    assert_eq!(late.list_segments().len(), 2);
    for segment in late.list_segments() {
        assert_eq!(early.find_segment(&segment.name).unwrap().input.len(), segment.input.len());
    }
}

/// Pushes `chunks` of `epoch` to both windows, which exchange their reports after each.
fn push_shared_chunks(windows: &mut [SegmentWindow; 2], chunks: Range<u32>, epoch: u64) {
    for chunk in chunks {
        let reports = windows.each_ref().map(SegmentWindow::build_report);
        for (window, report) in windows.iter_mut().zip(reports.into_iter().rev()) {
            report.inspect(|&report| window.adopt_discontinuity_sequence(report));
            push_chunks(window, chunk..chunk + 1, Some(epoch));
        }
    }
}

#[test]
fn origin_that_starts_after_a_takeover_has_the_same_discontinuity_sequence() {
    let mut windows = [(); 2].map(|()| SegmentWindow::default());
    push_chunks(&mut windows[0], 0..30, Some(1));
    push_chunks(&mut windows[0], 30..53, Some(2));
    push_shared_chunks(&mut windows, 53..101, 2);
    let expected = "MEDIA-SEQUENCE:6 DISCONTINUITY-SEQUENCE:1 6 7 8";
    assert_eq!(summarize_playlist(&windows[1]), expected, "the discontinuity sequences differ");
    assert!(summarize_playlist(&windows[0]).ends_with(":0 0 1 2 DISCONTINUITY 3 4 5 6 7 8"));
}

#[test]
fn origin_that_starts_at_a_takeover_has_the_same_discontinuity_sequence() {
    let mut windows = [(); 2].map(|()| SegmentWindow::default());
    push_chunks(&mut windows[0], 0..30, Some(1));
    push_shared_chunks(&mut windows, 30..100, 2);
    let [expected, actual] =
        windows.map(|window| window.list_segments().last().unwrap().discontinuity_sequence);
    assert_eq!(actual, expected);
}

#[test]
fn origin_that_missed_an_epoch_catches_up_without_renumbering_its_segments() {
    let mut windows = [(); 2].map(|()| SegmentWindow::default());
    push_shared_chunks(&mut windows, 0..50, 1);
    push_chunks(&mut windows[0], 50..70, Some(2));
    push_chunks(&mut windows[1], 50..70, None);
    push_shared_chunks(&mut windows, 70..121, 3);
    let [first, second] = windows.each_ref().map(summarize_playlist);
    assert!(first.ends_with(":0 0 1 2 3 4 DISCONTINUITY 5 6 DISCONTINUITY 7 8 9 10"), "{first}");
    let expected = ":0 0 1 2 3 4 GAP 5 GAP 6 DISCONTINUITY 7 DISCONTINUITY 8 9 10";
    assert!(second.ends_with(expected), "{second}");
}

#[test]
fn pacer_reports_a_burst_at_the_allowance_for_as_long_as_it_is_sent() {
    let (mut pacer, allowance) = (Pacer::default(), Bitrate::from_kbps(8_400));
    pacer.set_allowance(allowance);
    pacer.schedule_part(Instant::ZERO, 1_000_000);
    for step in 1..=6 {
        let egress = pacer.measure_egress(Instant::ZERO + Duration::from_millis(200 * step));
        assert_eq!(egress.current_rate, if step <= 5 { allowance } else { Bitrate::ZERO });
    }
}

#[test]
fn pacer_without_requests_is_in_demand_only_until_a_player_fits() {
    for (allowance_kbps, expected) in [(0, true), (5_000, true), (50_000, false)] {
        let mut pacer = Pacer::default();
        pacer.set_allowance(Bitrate::from_kbps(allowance_kbps));
        assert_eq!(pacer.measure_egress(Instant::ZERO).is_in_demand, expected);
    }
}

#[test]
fn pacer_sends_within_the_allowance_and_stops_when_the_overlay_takes_it_back() {
    let (mut pacer, allowance) = (Pacer::default(), Bitrate::from_kbps(8_000));
    pacer.set_allowance(allowance);
    let mut now = Instant::ZERO;
    for _ in 0..6_000 {
        if pacer.admit_response(now, 100_000, MAX_SEGMENT_DELAY) {
            let sent_byte_count = pacer.get_sent_byte_count();
            let delay = pacer.schedule_part(now, 100_000).unwrap();
            assert!(delay <= MAX_SEGMENT_DELAY);
            assert!(sent_byte_count <= allowance.get_transfer_bytes(now + delay - Instant::ZERO));
        }
        now += Duration::from_millis(10);
        pacer.measure_egress(now);
    }
    let egress = pacer.measure_egress(now);
    assert!(egress.is_in_demand && egress.rate > allowance.scale_by(0.95), "{egress:?}");
    pacer.set_allowance(Bitrate::ZERO);
    assert_eq!(pacer.schedule_part(now, 1), None);
}

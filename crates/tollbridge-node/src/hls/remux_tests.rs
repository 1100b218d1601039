//! The parts and the playlists of H.264 layers.

use std::ops::Range;

use tollbridge_media::h264::{LayerPayload, build_blank_payload};
use tollbridge_proto::stream::{ChunkHeader, Layout, SigningKey, SyntheticSource, sign_chunk};
use tollbridge_proto::{Duration, StandardSuite};

use super::remux_playlist::{format_media_playlist, format_multivariant_playlist};
use super::window::{Chunk, SegmentWindow};

const HEIGHTS: [u16; 5] = [540, 540, 720, 720, 1080];

/// Returns a chunk with a keyframe at every fifth, and with repeated pictures otherwise.
fn build_chunk(number: u32, epoch: u64, is_last: bool) -> Chunk {
    let source = SyntheticSource::<StandardSuite>::new(1, Duration::from_secs(1), 1.0);
    let mut header = ChunkHeader { is_last, ..source.build_header(number, Layout::default()) };
    header.epoch.number = epoch;
    let blank = build_blank_payload(number);
    let payloads = HEIGHTS.map(|height| {
        let mut payload = LayerPayload { height, ..LayerPayload::parse(&blank).unwrap() };
        payload.frames.retain(|_| header.is_keyframe());
        if is_last { Vec::new() } else { payload.to_bytes() }
    });
    sign_chunk::<StandardSuite>(&SigningKey([1; 32]), &header, &payloads).unwrap()
}

fn push_chunks(window: &mut SegmentWindow, chunks: Range<u32>, epoch: Option<u64>) {
    for number in chunks {
        let chunk = epoch.map(|epoch| build_chunk(number, epoch, false));
        window.push_chunk(number, chunk.unwrap_or_default());
    }
}

/// Returns the entries of the playlist of `layer`, without digests and durations of whole units.
fn summarize_playlist(window: &SegmentWindow, layer: usize) -> String {
    let text = format_media_playlist(&window.build_listing(), layer, "");
    let lines = (text.lines().skip(7))
        .filter(|line| *line != "#EXTINF:2.0," && !line.contains("RENDITION-REPORT"));
    let shorten_line = |line: &str| {
        let line = line.replace("#EXT-X-", "").replace("PART:DURATION=1.0,", "");
        let line = line.replace("URI=", "").replace('"', "").replace(",INDEPENDENT=YES", "");
        match line.split_once(".m4s") {
            Some((name, rest)) => format!("{}{rest}", name.rsplit_once('-').unwrap().0),
            None => line,
        }
    };
    lines.map(shorten_line).collect::<Vec<_>>().join(" ")
}

#[test]
fn newest_segments_have_parts_and_the_announced_part_gets_its_name() {
    let mut window = SegmentWindow::default();
    push_chunks(&mut window, 95..147, Some(1));
    let expected = "MAP:init720.mp4 10 part22 part23 11 part24 part25 12 part26 part27 13 part28 \
                    PRELOAD-HINT:TYPE=PART,part29";
    assert_eq!(summarize_playlist(&window, 2), expected);
    assert_eq!(window.get_live_ends(), Some([140, 145]));
    let text = format_media_playlist(&window.build_listing(), 2, "?token=T");
    assert!(text.contains("URI=\"../layer4/index.m3u8?token=T\",LAST-MSN=14,LAST-PART=0\n"));

    let name = window.get_next_part_name().unwrap();
    assert!(text.contains(&name) && window.find_part(&name).is_none());
    push_chunks(&mut window, 147..150, Some(1));
    assert!(window.find_part(&name).is_some());
}

#[test]
fn lost_chunk_makes_the_rest_of_its_segment_a_gap_and_keeps_the_listed_part() {
    let mut window = SegmentWindow::default();
    push_chunks(&mut window, 0..17, Some(1));
    push_chunks(&mut window, 17..22, None);
    push_chunks(&mut window, 22..41, Some(2));
    let expected = "MAP:init540.mp4 0 part2 part3,GAP=YES GAP 1 MAP:init360.mp4 part4,GAP=YES \
                    part5,GAP=YES GAP 2 MAP:init540.mp4 part6 part7 3 PRELOAD-HINT:TYPE=PART,part8";
    assert_eq!(summarize_playlist(&window, 0), expected);
    assert!(window.find_remuxed_segment("1-gap.m4s").is_some_and(|own| !own.has_parts()));
    assert!(window.find_part("part4-gap.m4s").is_none());
}

#[test]
fn parts_fill_the_last_segment_wherever_the_broadcast_ends() {
    for marker in 40..52 {
        let mut window = SegmentWindow::default();
        push_chunks(&mut window, 0..marker, Some(1));
        window.push_chunk(marker, build_chunk(marker, 1, true));
        let listing = window.build_listing();
        let chunks: Vec<_> = listing.iter_parts().flat_map(|part| part.chunks.clone()).collect();
        assert_eq!(chunks, (0..marker).collect::<Vec<_>>());
        assert!(listing.segments.iter().all(|segment| segment.has_parts()), "chunk {marker}");
        let summary = summarize_playlist(&window, 0);
        assert!(summary.ends_with("ENDLIST") && !summary.contains("part"), "{summary}");
    }
}

#[test]
fn origins_give_a_part_the_same_name_and_bytes_whenever_they_started() {
    let [early_part, late_part] = [0, 27].map(|first_chunk| {
        let mut window = SegmentWindow::default();
        push_chunks(&mut window, first_chunk..56, Some(1));
        window.build_listing().open_parts.remove(0)
    });
    assert_eq!(early_part.name, late_part.name);
    let media = [0, 4].map(|layer| early_part.get_media(layer));
    assert_eq!(media, [0, 4].map(|layer| late_part.get_media(layer)));
    assert_ne!(media[0], media[1]);
}

#[test]
fn each_variant_has_the_size_and_the_rate_of_its_own_layer() {
    let mut window = SegmentWindow::default();
    push_chunks(&mut window, 0..5, Some(1));
    let text = format_multivariant_playlist(&window.build_listing().open_parts[0], "?token=T");
    let top = "BANDWIDTH=2500000,RESOLUTION=1920x1080,FRAME-RATE=25.000,\
               CODECS=\"avc1.64002a,mp4a.40.2\"\nlayer4/index.m3u8?token=T\n";
    assert!(text.contains(top) && text.contains("BANDWIDTH=500000,RESOLUTION=960x540"), "{text}");
}

//! The text of the playlists of H.264 layers, with the low-latency tags of RFC 8216's second edition.
//!
//! Timestamps are the stream time and each epoch starts with a keyframe, so no segment is a
//! discontinuity, and every origin gives a segment the same numbers.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use tollbridge_media::h264::{get_level, get_width};
use tollbridge_proto::stream::get_chunk_time;
use tollbridge_proto::{CHUNK_DURATION, LAYER_COUNT};

use super::part::{PART_CHUNK_COUNT, Part, PictureFormat};
use super::window::{MediaSegment, SEGMENT_CHUNK_COUNT, START_SEGMENT_COUNT};

const HEADER: &str = "#EXTM3U\n#EXT-X-VERSION:6\n";
/// A player stays this many parts behind the newest, as the specification recommends. That time
/// covers the 2 s for which an origin waits for repairs.
const HOLD_BACK_PART_COUNT: u32 = 3;
/// The peak bit/s of a segment per kbit/s of its layer.
const PEAK_BITS_PER_KILOBIT: u32 = 1_250;
/// An upper bound of the stereo sound and of the boxes.
const OTHER_BITS_PER_SECOND: u32 = 125_000;

/// The entries of the media playlists.
pub(super) struct Listing {
    pub segments: Vec<Arc<MediaSegment>>,
    /// The parts of the segment after them.
    pub open_parts: Vec<Arc<Part>>,
    pub is_ended: bool,
}

impl Listing {
    pub fn iter_parts(&self) -> impl DoubleEndedIterator<Item = &Arc<Part>> {
        self.segments.iter().flat_map(|segment| &segment.parts).chain(&self.open_parts)
    }
}

pub(super) fn format_variant_name(layer: usize) -> String {
    format!("layer{layer}")
}

/// Returns the multivariant playlist for the layers of `part`, with `query` after each URI.
///
/// A layer is a stream of its own, so its variant has only that layer's rate.
pub(super) fn format_multivariant_playlist(part: &Part, query: &str) -> String {
    let kbps = part.get_layout().unwrap_or_default().get_cumulative_kbps();
    let format_variant = |layer: usize| {
        let own_kbps = kbps[layer] - layer.checked_sub(1).map_or(0, |lower| kbps[lower]);
        let PictureFormat { height, picture_count } = part.formats[layer];
        format!(
            "#EXT-X-STREAM-INF:BANDWIDTH={},RESOLUTION={}x{height},FRAME-RATE={}.000,\
             CODECS=\"avc1.6400{:02x},mp4a.40.2\"\n{}/index.m3u8{query}\n",
            own_kbps * PEAK_BITS_PER_KILOBIT + OTHER_BITS_PER_SECOND,
            get_width(height),
            u64::from(picture_count) * 1_000 / CHUNK_DURATION.as_millis(),
            get_level(height),
            format_variant_name(layer),
        )
    };
    (0..LAYER_COUNT).rev().map(format_variant).fold(HEADER.to_owned(), |text, line| text + &line)
}

/// Returns the media playlist of `layer`. `query` follows the URIs of
/// the other playlists.
pub(super) fn format_media_playlist(listing: &Listing, layer: usize, query: &str) -> String {
    let Listing { segments, open_parts, is_ended } = listing;
    let Some(first_segment) = segments.first() else { return HEADER.into() };
    let time = UNIX_EPOCH + std::time::Duration::from_millis(first_segment.unix_time.as_millis());
    let mut text = format!(
        "{HEADER}#EXT-X-TARGETDURATION:{}\n\
         #EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK={:.1}\n\
         #EXT-X-PART-INF:PART-TARGET={:.1}\n#EXT-X-MEDIA-SEQUENCE:{}\n\
         #EXT-X-PROGRAM-DATE-TIME:{}\n",
        get_seconds(SEGMENT_CHUNK_COUNT),
        get_seconds(HOLD_BACK_PART_COUNT * PART_CHUNK_COUNT),
        get_seconds(PART_CHUNK_COUNT),
        first_segment.chunks.start / SEGMENT_CHUNK_COUNT,
        humantime::format_rfc3339_millis(time),
    );
    let mut height = None;
    let mut format_map = |parts: &[Arc<Part>]| match parts.first() {
        Some(part) if height.replace(part.formats[layer].height) != height => {
            format!("#EXT-X-MAP:URI=\"init{}.mp4\"\n", part.formats[layer].height)
        }
        _ => String::new(),
    };
    for (index, segment) in segments.iter().enumerate() {
        text += &format_map(&segment.parts);
        if !is_ended && index + START_SEGMENT_COUNT >= segments.len() {
            text += &format_parts(&segment.parts);
        }
        let gap_tag = if segment.has_parts() { "" } else { "#EXT-X-GAP\n" };
        let seconds = get_seconds(segment.chunks.len() as u32);
        text += &format!("{gap_tag}#EXTINF:{seconds:.1},\n{}\n", segment.get_remux_name());
    }
    if *is_ended {
        return text + "#EXT-X-ENDLIST\n";
    }
    text = text + &format_map(open_parts) + &format_parts(open_parts);
    let last_part = listing.iter_parts().next_back();
    text + &last_part.map_or_else(String::new, |part| format_live_edge(part, layer, query))
}

/// Announces the part after `last_part`, and reports that the other variants end with it too.
fn format_live_edge(last_part: &Part, layer: usize, query: &str) -> String {
    let hint = (last_part.get_next_name())
        .map(|name| format!("#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"{name}\"\n"));
    let first_chunk = last_part.chunks.start;
    let reports = (0..LAYER_COUNT).filter(|&other| other != layer).map(|other| {
        format!(
            "#EXT-X-RENDITION-REPORT:URI=\"../{}/index.m3u8{query}\",LAST-MSN={},LAST-PART={}\n",
            format_variant_name(other),
            first_chunk / SEGMENT_CHUNK_COUNT,
            first_chunk % SEGMENT_CHUNK_COUNT / PART_CHUNK_COUNT,
        )
    });
    hint.into_iter().chain(reports).collect()
}

fn format_parts(parts: &[Arc<Part>]) -> String {
    let format_part = |part: &Arc<Part>| {
        let attribute = match (part.is_gap(), part.is_independent()) {
            (true, _) => ",GAP=YES",
            (false, true) => ",INDEPENDENT=YES",
            (false, false) => "",
        };
        let seconds = get_seconds(part.chunks.len() as u32);
        format!("#EXT-X-PART:DURATION={seconds:.1},URI=\"{}\"{attribute}\n", part.name)
    };
    parts.iter().map(format_part).collect()
}

fn get_seconds(chunk_count: u32) -> f64 {
    get_chunk_time(chunk_count).as_millis() as f64 / 1e3
}

//! The text of the playlists (RFC 8216, and `EXT-X-GAP` of its second edition).

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use tollbridge_media::transcode_protocol::{AUDIO_KBPS, CODECS, VideoFormat};
use tollbridge_proto::stream::get_chunk_time;

use super::RENDITIONS;
use super::window::{MediaSegment, SEGMENT_CHUNK_COUNT};

const HEADER: &str = "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-INDEPENDENT-SEGMENTS\n";
const END_TAG: &str = "#EXT-X-ENDLIST\n";
/// The peak bit/s of a segment per kbit/s of its tracks, with the decoder's buffer and MPEG-TS.
const PEAK_BITS_PER_KILOBIT: u32 = 1_300;

/// Returns the multivariant playlist, with `query` after each URI.
pub(super) fn format_multivariant_playlist(query: &str) -> String {
    RENDITIONS.iter().fold(HEADER.to_owned(), |text, rendition| {
        let VideoFormat { width, height, max_kbps } = rendition.format;
        let (name, bandwidth) = (rendition.name, (max_kbps + AUDIO_KBPS) * PEAK_BITS_PER_KILOBIT);
        format!(
            "{text}#EXT-X-STREAM-INF:BANDWIDTH={bandwidth},RESOLUTION={width}x{height},\
             CODECS=\"{CODECS}\"\n{name}/index.m3u8{query}\n"
        )
    })
}

/// Returns a media playlist without its segments.
pub(super) fn format_playlist_state(is_ended: bool) -> String {
    HEADER.to_owned() + if is_ended { END_TAG } else { "" }
}

/// Returns the media playlist of any rendition. `segments` must not be empty.
pub(super) fn format_media_playlist(segments: &[Arc<MediaSegment>], is_ended: bool) -> String {
    let mut sequence = segments[0].discontinuity_sequence;
    let mut text = format!(
        "{HEADER}#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:{}\n\
         #EXT-X-DISCONTINUITY-SEQUENCE:{sequence}\n",
        get_chunk_time(SEGMENT_CHUNK_COUNT).as_millis() / 1_000,
        segments[0].chunks.start / SEGMENT_CHUNK_COUNT,
    );
    for segment in segments {
        if std::mem::replace(&mut sequence, segment.discontinuity_sequence) != sequence {
            text += "#EXT-X-DISCONTINUITY\n";
        }
        if segment.input.is_empty() {
            text += "#EXT-X-GAP\n";
        }
        let time = UNIX_EPOCH + std::time::Duration::from_millis(segment.unix_time.as_millis());
        text += &format!(
            "#EXT-X-PROGRAM-DATE-TIME:{}\n#EXTINF:{:.1},\n{}\n",
            humantime::format_rfc3339_millis(time),
            get_chunk_time(segment.chunks.len() as u32).as_millis() as f64 / 1e3,
            segment.name,
        );
    }
    text + if is_ended { END_TAG } else { "" }
}

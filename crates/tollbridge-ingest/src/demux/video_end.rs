//! Finds the end of a file's video while its sound continues.
//!
//! The demultiplexer reads ahead only as far as the audio queue allows, so it cannot tell that end
//! from a pause.

use std::path::{Path, PathBuf};

use ffmpeg_next::{Error, Packet};
use tollbridge_media::ingest_protocol::TrackKind;

use crate::decode::StreamFormat;
use crate::libav;
use crate::router::FILE_QUEUE_LENGTHS;

/// The file is searched after this many audio packets without video, before they fill their queue.
const SEARCH_PACKET_COUNT: usize = FILE_QUEUE_LENGTHS[TrackKind::Audio as usize] / 2;
/// A seek target after the end of any file, which leaves room for the conversion to a time base.
const DISTANT_TIME_US: i64 = 1 << 52;

pub(super) struct VideoEndDetector {
    path: PathBuf,
    /// The stream id and the file offset of the last video packet that has played.
    last_video: Option<(u32, isize)>,
    /// The audio packets since that one.
    audio_packet_count: usize,
}

impl VideoEndDetector {
    /// Returns `None` unless `path` is a regular file, which can be read twice.
    pub(super) fn new(path: &Path) -> Option<Self> {
        path.is_file().then(|| Self { path: path.into(), last_video: None, audio_packet_count: 0 })
    }

    /// Records a playing packet at `offset` of the file. Returns `true` once after the last video packet.
    pub(super) fn record_packet(&mut self, format: &StreamFormat, offset: isize) -> bool {
        if format.kind == TrackKind::Video {
            (self.last_video, self.audio_packet_count) = (Some((format.id, offset)), 0);
            return false;
        }
        self.audio_packet_count += 1;
        self.audio_packet_count == SEARCH_PACKET_COUNT
            && self.last_video.is_some_and(|(id, offset)| {
                find_last_offset(&self.path, id).is_some_and(|last_offset| last_offset <= offset)
            })
    }
}

/// Returns the file offset of the last packet of the stream `id`, or `None` if it cannot be found.
fn find_last_offset(path: &Path, id: u32) -> Option<isize> {
    let search_packets = |is_seeking: bool| {
        let mut input = libav::open_file(path).ok()?;
        if is_seeking {
            input.seek(DISTANT_TIME_US, ..DISTANT_TIME_US).ok()?;
        }
        let (has_pids, mut last_offset) = (input.format().name() == "mpegts", None);
        loop {
            let mut packet = Packet::empty();
            if let Err(error) = packet.read(&mut input) {
                return last_offset.filter(|_| error == Error::Eof);
            }
            let stream = input.stream(packet.stream())?;
            if id == if has_pids { stream.id() as u32 } else { stream.index() as u32 } {
                // An unknown offset is negative.
                last_offset =
                    last_offset.max(Some(packet.position()).filter(|&offset| offset >= 0));
            }
        }
    };
    // The seek to the last keyframe can fail, or pass it, as for FLV's end-of-sequence tag.
    search_packets(true).or_else(|| search_packets(false))
}

//! Groups an origin's verified chunks into media segments, and keeps the recent ones.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use axum::body::Bytes;
use sha2::{Digest, Sha256};
use tokio::sync::OnceCell;
use tollbridge_media::VideoCodec;
use tollbridge_proto::stream::{Epoch, Segment, get_chunk_time};
use tollbridge_proto::{Duration, PlaylistReport};

use super::RENDITIONS;
use super::part::{PART_CHUNK_COUNT, Part, get_codec};
use super::remux_playlist::Listing;

/// Media segment `n` starts at chunk `n` times this.
pub(super) const SEGMENT_CHUNK_COUNT: u32 = 10;
/// The segments in a playlist: 90 s.
pub(super) const LISTED_SEGMENT_COUNT: usize = 45;
/// A player starts this many segments before the end of a live playlist.
pub(super) const START_SEGMENT_COUNT: usize = 3;
/// Further segments stay available to players whose playlist is out of date.
const RETAINED_SEGMENT_COUNT: usize = 2 * LISTED_SEGMENT_COUNT + START_SEGMENT_COUNT + 3;
/// Bounds the chunks that wait for the next keyframe.
const MAX_RUN_CHUNK_COUNT: usize = 64;

/// The segments of a chunk's complete layers, in stripe order. A lost chunk has none.
pub(super) type Chunk = Vec<Arc<Segment>>;

/// One entry of the media playlists.
#[derive(Clone)]
pub(super) struct MediaSegment {
    pub chunks: Range<u32>,
    /// The publication time of the first chunk.
    pub unix_time: Duration,
    pub discontinuity_sequence: u32,
    /// The file name. Its digest covers the chunks of `input`, and is unknown without the stream.
    pub name: String,
    /// Consecutive chunks from a keyframe, which include `chunks`. A gap has none.
    pub input: Vec<Chunk>,
    /// The MPEG-TS of each rendition.
    pub outputs: [OnceCell<Bytes>; RENDITIONS.len()],
    /// The same time as H.264 layers. They are gaps in a stream of another codec.
    pub parts: Vec<Arc<Part>>,
}

impl MediaSegment {
    /// Returns whether all of the segment can be remuxed.
    pub fn has_parts(&self) -> bool {
        !self.input.is_empty() && self.parts.iter().all(|part| !part.is_gap())
    }

    pub fn get_remux_name(&self) -> String {
        match self.has_parts() {
            true => self.name.replace(".ts", ".m4s"),
            false => format!("{}-gap.m4s", self.chunks.start / SEGMENT_CHUNK_COUNT),
        }
    }
}

#[derive(Default)]
pub(super) struct SegmentWindow {
    /// The segments that can be loaded, which include those of earlier playlists.
    segments: VecDeque<Arc<MediaSegment>>,
    /// The segments that the live playlist has had. They are the last of `segments`.
    live_count: usize,
    /// The entries of the last playlist that has ended, until the live one is long enough to play.
    ended_playlist: Vec<Arc<MediaSegment>>,
    /// The descriptions of the live playlist and of `ended_playlist`.
    live_report: PlaylistReport,
    ended_report: PlaylistReport,
    /// The latest consecutive chunks, from a keyframe.
    run: Vec<Chunk>,
    /// The parts of the segment that is not complete yet.
    open_parts: Vec<Arc<Part>>,
    /// The codec of the latest chunk that had video.
    codec: VideoCodec,
    next_chunk: Option<u32>,
    /// The first chunk of the latest outage.
    outage_chunk: u32,
    /// The epoch at the end of the last segment that is no gap.
    epoch: Option<Epoch>,
    /// The greatest discontinuity sequence number that another origin has reported for this playlist.
    reported_sequence: u32,
    /// The Unix time of chunk 0.
    unix_offset: Duration,
}

impl SegmentWindow {
    pub fn get_next_chunk(&self) -> Option<u32> {
        self.next_chunk
    }

    pub fn get_codec(&self) -> VideoCodec {
        self.codec
    }

    /// Returns the ends of the newest segment and of the newest part, unless the playlist has ended.
    pub fn get_live_ends(&self) -> Option<[u32; 2]> {
        let segment = self.segments.back().filter(|_| self.live_count > 0 && !self.is_ended())?;
        Some([segment.chunks.end, self.find_last_part()?.chunks.end])
    }

    pub fn get_next_part_name(&self) -> Option<String> {
        self.find_last_part()?.get_next_name()
    }

    pub fn is_ended(&self) -> bool {
        !self.ended_playlist.is_empty()
    }

    /// Returns whether a broadcast that has not ended has delivered media.
    pub fn is_live(&self) -> bool {
        self.live_count > 0 || !self.run.is_empty()
    }

    pub fn get_outage_chunk(&self) -> u32 {
        self.outage_chunk
    }

    /// Describes the playlist, with its unlisted segment, once it is long enough to play.
    pub fn build_report(&self) -> Option<PlaylistReport> {
        match self.is_ended() {
            true => Some(self.ended_report),
            false => (self.live_count > START_SEGMENT_COUNT).then_some(self.live_report),
        }
    }

    /// Counts the discontinuities that `other` has seen and this origin has not, as before its start.
    pub fn adopt_discontinuity_sequence(&mut self, other: PlaylistReport) {
        let live_start = self.segments.len().saturating_sub(self.live_count);
        let matching = (self.segments.range(live_start..))
            .find(|own| own.chunks.end - 1 == other.last_chunk)
            .filter(|_| other.timeline == self.live_report.timeline);
        let Some(own_sequence) = matching.map(|own| own.discontinuity_sequence) else { return };
        self.reported_sequence = self.reported_sequence.max(other.discontinuity_sequence);
        // No player has loaded a playlist that is too short to play, so its numbers can change.
        let deficit = other.discontinuity_sequence.saturating_sub(own_sequence);
        if deficit > 0 && self.live_count <= START_SEGMENT_COUNT {
            let sequences = (self.segments.range_mut(live_start..))
                .map(|segment| &mut Arc::make_mut(segment).discontinuity_sequence);
            for sequence in sequences.chain([&mut self.live_report.discontinuity_sequence]) {
                *sequence = sequence.saturating_add(deficit);
            }
        }
    }

    pub fn set_unix_offset(&mut self, unix_offset: Duration) {
        self.unix_offset = unix_offset;
    }

    /// Adds the chunk `number`, and returns the segment that it completes. A jump of the numbers, or
    /// media after the end, starts a new playlist.
    pub fn push_chunk(&mut self, number: u32, chunk: Chunk) -> Option<Arc<MediaSegment>> {
        if self.next_chunk != Some(number) {
            self.start_playlist();
        }
        self.next_chunk = number.checked_add(1);
        for report in [&mut self.live_report, &mut self.ended_report] {
            report.idle_chunk_count = report.idle_chunk_count.saturating_add(1);
        }
        let is_last = chunk.first().is_some_and(|base| base.get_header().is_last);
        let run_epoch = self.run.last().map(|chunk| chunk[0].get_header().epoch);
        // A chunk that only marks the end has no payload.
        let is_decodable = (chunk.first().filter(|base| !base.get_payload().is_empty()))
            .is_some_and(|base| base.get_header().is_decodable_after(run_epoch));
        if !is_decodable && run_epoch.is_some() {
            self.outage_chunk = number;
        }
        self.codec = get_codec(&chunk).unwrap_or(self.codec);
        self.run.extend(is_decodable.then_some(chunk));
        // A segment waits for the next one's first chunk, which its last audio frame overlaps.
        let segment = (number.checked_sub(SEGMENT_CHUNK_COUNT))
            .filter(|start| start.is_multiple_of(SEGMENT_CHUNK_COUNT))
            .and_then(|start| self.append_segment(start..number));
        // A part that would end with the marker of the end is shorter.
        if number % PART_CHUNK_COUNT == PART_CHUNK_COUNT - 1 && (is_decodable || !is_last) {
            self.append_part(number + 1 - PART_CHUNK_COUNT..number + 1);
        }
        if is_last {
            self.end_playlist();
        }
        if !is_decodable || self.run.len() > MAX_RUN_CHUNK_COUNT {
            self.run.clear();
        }
        segment
    }

    /// Ends the playlist after the last pushed chunk.
    pub fn end_playlist(&mut self) {
        if let Some(last) = self.run.last().map(|chunk| chunk[0].get_chunk())
            && self.list_live_segments(0).last().is_none_or(|segment| segment.chunks.end <= last)
        {
            if self.open_parts.last().is_none_or(|part| part.chunks.end <= last) {
                self.append_part(last - last % PART_CHUNK_COUNT..last + 1);
            }
            self.append_segment(last - last % SEGMENT_CHUNK_COUNT..last + 1);
        }
        if self.live_count > 0 {
            (self.ended_playlist, self.ended_report) =
                (self.list_live_segments(0), self.live_report);
        }
        self.start_playlist();
    }

    /// Returns the playlist's entries. A live one omits the newest segment, which is being encoded.
    pub fn list_segments(&self) -> Vec<Arc<MediaSegment>> {
        if self.is_ended() { self.ended_playlist.clone() } else { self.list_live_segments(1) }
    }

    /// Returns the entries of a remuxed playlist, which has the newest segment too.
    pub fn build_listing(&self) -> Listing {
        let is_ended = self.is_ended();
        let segments =
            if is_ended { self.ended_playlist.clone() } else { self.list_live_segments(0) };
        let open_parts = if is_ended { Vec::new() } else { self.open_parts.clone() };
        Listing { segments, open_parts, is_ended }
    }

    pub fn find_remuxed_segment(&self, name: &str) -> Option<Arc<MediaSegment>> {
        self.segments.iter().rev().find(|segment| segment.get_remux_name() == name).cloned()
    }

    pub fn find_part(&self, name: &str) -> Option<Arc<Part>> {
        let parts = self.segments.iter().flat_map(|segment| &segment.parts).chain(&self.open_parts);
        parts.rev().find(|part| part.name == name && !part.is_gap()).cloned()
    }

    /// Returns those of the last `count` segments that are no gaps.
    pub fn iter_newest_segments(&self, count: usize) -> impl Iterator<Item = Arc<MediaSegment>> {
        let newest = self.segments.range(self.segments.len().saturating_sub(count)..);
        newest.filter(|segment| !segment.input.is_empty()).cloned()
    }

    pub fn find_segment(&self, name: &str) -> Option<Arc<MediaSegment>> {
        let mut segments = self.segments.iter().rev();
        segments.find(|segment| segment.name == name && !segment.input.is_empty()).cloned()
    }

    fn list_live_segments(&self, omitted_count: usize) -> Vec<Arc<MediaSegment>> {
        let count = self.live_count.saturating_sub(omitted_count).min(LISTED_SEGMENT_COUNT);
        let end = self.segments.len().saturating_sub(omitted_count);
        self.segments.range(end - count..end).cloned().collect()
    }

    fn find_last_part(&self) -> Option<&Arc<Part>> {
        let last_segment = self.segments.back().filter(|_| self.live_count > 0);
        self.open_parts.last().or_else(|| last_segment?.parts.last())
    }

    fn append_part(&mut self, chunks: Range<u32>) {
        // A segment has one initialization segment, which is that of its first part.
        let follows_gap = self.open_parts.last().is_some_and(|part| part.is_gap());
        let run = if follows_gap { &[] } else { self.run.as_slice() };
        let part = Part::new(chunks, run, self.find_last_part().map(Arc::as_ref));
        self.open_parts.push(Arc::new(part));
    }

    fn start_playlist(&mut self) {
        self.run.clear();
        self.open_parts.clear();
        (self.live_count, self.epoch, self.reported_sequence) = (0, None, 0);
        // The time before the first segment is no gap.
        self.live_report = PlaylistReport { media_mask: u64::MAX, ..PlaylistReport::default() };
    }

    fn append_segment(&mut self, chunks: Range<u32>) -> Option<Arc<MediaSegment>> {
        let parts = std::mem::take(&mut self.open_parts);
        let earlier_keyframe = (self.run.iter().map(|chunk| chunk[0].get_header()))
            .rposition(|header| header.is_keyframe() && header.chunk < chunks.start);
        self.run.drain(..earlier_keyframe.unwrap_or(0));
        let first_chunk = self.run.first().map(|chunk| chunk[0].get_chunk());
        let is_complete = first_chunk.is_some_and(|first| first <= chunks.start);
        // The preceding chunk primes the audio codecs, and origins that have started earlier have it.
        let is_primed = first_chunk.is_some_and(|first| first <= chunks.start.saturating_sub(1));
        // No origin has a chunk before the first one of the next broadcast.
        let is_broadcast_start = is_complete && self.is_ended();
        if self.live_count == 0 && !is_primed && !is_broadcast_start {
            return None;
        }
        let input = if is_complete { self.run.clone() } else { Vec::new() };
        let (mut digest, previous_epoch) = (Sha256::new(), self.epoch);
        for chunk in &input {
            // Block 0 has the publisher's signature.
            digest.update(chunk[0].get_block(0));
            if chunks.contains(&chunk[0].get_chunk()) {
                self.epoch = Some(chunk[0].get_header().epoch);
            }
        }
        self.update_report(
            &chunks,
            is_complete,
            previous_epoch.is_some() && previous_epoch != self.epoch,
        );
        let suffix = if is_complete { hex::encode(&digest.finalize()[..16]) } else { "gap".into() };
        self.segments.push_back(Arc::new(MediaSegment {
            unix_time: self.unix_offset + get_chunk_time(chunks.start),
            discontinuity_sequence: self.live_report.discontinuity_sequence,
            name: format!("{}-{suffix}.ts", chunks.start / SEGMENT_CHUNK_COUNT),
            chunks,
            input,
            outputs: Default::default(),
            parts,
        }));
        self.live_count += 1;
        if self.live_count > START_SEGMENT_COUNT {
            self.ended_playlist.clear();
        }
        self.segments.drain(..self.segments.len().saturating_sub(RETAINED_SEGMENT_COUNT));
        self.segments.back().cloned()
    }

    /// Adds the next segment, of `chunks`, to the report of the live playlist.
    fn update_report(&mut self, chunks: &Range<u32>, has_media: bool, is_new_epoch: bool) {
        let report = &mut self.live_report;
        report.timeline = self.epoch.unwrap_or_default().timeline;
        report.last_chunk = chunks.end - 1;
        if has_media {
            let gap_count = match self.live_count {
                0 => 0,
                _ => (chunks.start - report.last_media_chunk) / SEGMENT_CHUNK_COUNT,
            };
            report.media_mask = report.media_mask.checked_shl(gap_count + 1).unwrap_or(0) | 1;
            (report.last_media_chunk, report.idle_chunk_count) = (report.last_chunk, 0);
            // A listed segment keeps its number, so each missed epoch takes a further discontinuity.
            let is_behind = report.discontinuity_sequence < self.reported_sequence;
            report.discontinuity_sequence =
                report.discontinuity_sequence.saturating_add((is_new_epoch || is_behind).into());
        }
    }
}

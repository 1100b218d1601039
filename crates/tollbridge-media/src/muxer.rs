//! Turns played chunks into a live WebM stream.

use tollbridge_proto::LAYER_COUNT;
use webm_iterable::errors::TagWriterError;

use crate::payload::{AUDIO_PACKET_MS, CHUNK_MS, Frame, LayerPayload};
use crate::vp9::SuperframeBuilder;
use crate::webm::{Block, SegmentWriter, Track};

/// The HTTP content type of the muxer's output.
pub const CONTENT_TYPE: &str = "video/webm";

/// Why a chunk cannot be muxed. The muxer treats that chunk as skipped and remains usable.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum MuxError {
    /// The payloads have another format, as those of a synthetic stream do.
    #[error("the stream does not carry video")]
    NotVideo,
    /// A frame header is truncated or uses a VP9 feature that the encoder never produces.
    #[error("the chunk holds an invalid VP9 frame header")]
    InvalidFrame,
    /// The container could not be written.
    #[error("cannot write WebM")]
    Container(#[from] TagWriterError),
}

/// The WebM stream of one client.
///
/// The output starts at the first keyframe, at time 0, and each chunk adds one cluster of 200 ms.
/// Skipped chunks take no time on the output timeline: a player waits while they pass and resumes
/// with the same delay, and audio stays contiguous, which players need for lip sync. From a skip to
/// the next keyframe, the sound plays and the last picture is held.
#[derive(Default)]
pub struct WebmMuxer {
    writer: Option<SegmentWriter>,
    superframes: SuperframeBuilder,
    previous_chunk: Option<u32>,
    /// Number of layers whose reference frames the client's decoder holds.
    decodable_layer_count: usize,
    elapsed_ms: u64,
}

impl WebmMuxer {
    /// Returns the next bytes of the stream, which are empty before the first keyframe.
    ///
    /// `layers` holds the played payloads of `chunk`, base layer first. A `chunk` that does not
    /// follow the previous one marks a skip.
    pub fn push_chunk(
        &mut self,
        chunk: u32,
        layers: &[impl AsRef<[u8]>],
    ) -> Result<Vec<u8>, MuxError> {
        if self.previous_chunk.take().is_none_or(|previous| previous.wrapping_add(1) != chunk) {
            self.decodable_layer_count = 0;
        }
        let layers: Vec<_> = (layers.iter().take(LAYER_COUNT))
            .map_while(|layer| LayerPayload::parse(layer.as_ref()))
            .collect();
        let base = layers.first().ok_or(MuxError::NotVideo)?;
        if self.writer.is_none() && !base.frames.first().is_some_and(|frame| frame.is_switch_point)
        {
            return Ok(Vec::new());
        }

        let mut blocks = (0..base.frames.len())
            .map(|picture_index| self.build_picture(&layers, picture_index))
            .collect::<Result<Vec<_>, _>>()?;
        let audio_offsets = (0..CHUNK_MS).step_by(AUDIO_PACKET_MS.into());
        blocks.extend(audio_offsets.zip(&base.audio_packets).map(|(offset_ms, packet)| Block {
            track: Track::Audio,
            offset_ms,
            is_keyframe: true,
            data: packet.to_vec(),
        }));

        let writer = match &mut self.writer {
            Some(writer) => writer,
            None => self.writer.insert(SegmentWriter::new(self.superframes.get_shown_size())?),
        };
        let output = writer.write_cluster(self.elapsed_ms, blocks)?;
        self.elapsed_ms += u64::from(CHUNK_MS);
        self.previous_chunk = Some(chunk);
        Ok(output)
    }

    /// Joins the decodable frames of one picture. A decoder does not detect a missing reference
    /// frame and would show a corrupt picture, so the other frames are left out.
    fn build_picture(
        &mut self,
        layers: &[LayerPayload],
        picture_index: usize,
    ) -> Result<Block, MuxError> {
        let frames: Vec<&Frame> =
            layers.iter().map_while(|layer| layer.frames.get(picture_index)).collect();
        let is_keyframe = frames[0].is_switch_point;
        // A keyframe overwrites the reference frames of every layer.
        let held_count = if is_keyframe { 0 } else { self.decodable_layer_count };
        let decodable: Vec<&[u8]> = (frames.iter().enumerate())
            .take_while(|(layer, frame)| *layer < held_count || frame.is_switch_point)
            .map(|(_, frame)| frame.data)
            .collect();
        self.decodable_layer_count = decodable.len();

        let coded: Vec<&[u8]> = decodable.into_iter().filter(|data| !data.is_empty()).collect();
        let data = self.superframes.build_superframe(&coded).ok_or(MuxError::InvalidFrame)?;
        Ok(Block { track: Track::Video, offset_ms: frames[0].offset_ms, is_keyframe, data })
    }
}

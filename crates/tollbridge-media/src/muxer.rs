//! Turns played chunks into a live WebM stream.

use tollbridge_proto::LAYER_COUNT;

use crate::layer_switch::{LayerSwitch, Selection};
use crate::payload::{AUDIO_PACKET_MS, CHUNK_MS, LayerPayload};
use crate::vp9::SuperframeBuilder;
use crate::webm::{Block, SegmentWriter, Track};
use crate::{MuxError, VideoCodec};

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
    layer_switch: LayerSwitch,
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
            self.layer_switch = LayerSwitch::default();
        }
        VideoCodec::Vp9.check_payload(layers.first().map_or(&[], AsRef::as_ref))?;
        let layers: Vec<_> = (layers.iter().take(LAYER_COUNT))
            .map_while(|layer| LayerPayload::parse(layer.as_ref()))
            .collect();
        let mut blocks = self.build_video_blocks(&layers)?;
        if blocks.is_empty() {
            return Ok(Vec::new());
        }
        let audio_layer = layers.iter().rfind(|layer| !layer.audio_packets.is_empty());
        let audio_packets = audio_layer.into_iter().flat_map(|layer| &layer.audio_packets);
        let audio_offsets = (0..CHUNK_MS).step_by(AUDIO_PACKET_MS.into());
        blocks.extend(audio_offsets.zip(audio_packets).map(|(offset_ms, packet)| Block {
            track: Track::Audio,
            offset_ms,
            is_keyframe: true,
            data: packet.to_vec(),
        }));

        let writer = match &mut self.writer {
            Some(writer) => writer,
            None => self.writer.insert(SegmentWriter::new(self.superframes.get_size())?),
        };
        let output = writer.write_cluster(self.elapsed_ms, blocks)?;
        self.elapsed_ms += u64::from(CHUNK_MS);
        self.previous_chunk = Some(chunk);
        Ok(output)
    }

    /// Returns the blocks of the highest decodable layer, or else repeats of the last picture, or
    /// nothing if there has been none.
    fn build_video_blocks(&mut self, layers: &[LayerPayload]) -> Result<Vec<Block>, MuxError> {
        let base = layers.first().ok_or(MuxError::NotVideo)?;
        let repeats = vec![[].as_slice(); base.picture_count.into()];
        let (frames, mut hidden_frames, is_keyframe) = match self.layer_switch.select_layer(layers)
        {
            Some(Selection { layer, hidden_frames, is_keyframe }) => {
                (&layers[layer].frames, hidden_frames, is_keyframe)
            }
            None if self.writer.is_some() => (&repeats, Vec::new(), false),
            None => return Ok(Vec::new()),
        };
        let mut blocks: Vec<Block> = Vec::new();
        for (index, frame) in frames.iter().enumerate() {
            // Firefox repeats the previous interval for a cluster's last picture, and drops all up to
            // the next keyframe if that overlaps the next cluster. Rounding down avoids an overlap.
            let picture_ms = index * usize::from(CHUNK_MS) / frames.len();
            let superframes = self.superframes.build_superframes(&hidden_frames, frame);
            hidden_frames.clear();
            for data in superframes.ok_or(MuxError::InvalidFrame)? {
                // Media Source Extensions replace a block by a later one with the same timestamp.
                let free_ms = blocks.last().map_or(0, |last| last.offset_ms.saturating_add(1));
                blocks.push(Block {
                    track: Track::Video,
                    offset_ms: free_ms.max(picture_ms as u8),
                    is_keyframe: is_keyframe && blocks.is_empty(),
                    data,
                });
            }
        }
        Ok(blocks)
    }
}

//! Splits the PES packets of a transport stream into frames.
//!
//! libavformat would do that too, but it would then hold two pictures: one until the next PES
//! packet starts, and one in the parser.

use ffmpeg_next::Packet;
use ffmpeg_next::codec::{Id, Parameters};
use tollbridge_media::ingest_protocol::TrackKind;

use super::StreamFormat;
use super::nal_units::has_only_metadata_units;
use crate::libav::Parser;

/// A longer PES packet may be only the first part of a picture.
const MAX_WHOLE_PICTURE_BYTES: usize = 56 << 10;
/// From this interval between pictures on, holding a second one would exhaust the jitter buffer.
const SLOW_PICTURE_INTERVAL_MS: i64 = 150;
/// The longest frame of each kind of track.
const MAX_FRAME_BYTES: [usize; 2] = [16 << 20, 64 << 10];

pub(super) struct Framer {
    kind: TrackKind,
    parameters: Parameters,
    /// `None` if each packet is one frame.
    parser: Option<Parser>,
    /// The H.264 units of packets without a slice, which the decoder accepts only with the next one.
    pending_units: Vec<u8>,
    last_decode_ms: Option<i64>,
    /// The bytes of the packets since the last one that completed a frame.
    unframed_byte_count: usize,
}

impl Framer {
    pub(super) fn new(format: &StreamFormat) -> Self {
        Self {
            kind: format.kind,
            parameters: format.parameters.clone(),
            parser: if format.is_framed { None } else { Parser::new(&format.parameters) },
            pending_units: Vec::new(),
            last_decode_ms: None,
            unframed_byte_count: 0,
        }
    }

    pub(super) fn get_codec_id(&self) -> Id {
        self.parser.as_ref().map_or(self.parameters.id(), Parser::get_codec_id)
    }

    /// Returns the parameters of an audio stream as parsed so far. TrueHD's decoder needs them.
    pub(super) fn get_audio_parameters(&self) -> Option<Parameters> {
        self.parser.as_ref().filter(|_| self.kind == TrackKind::Audio).map(Parser::get_parameters)
    }

    /// Returns the frames that `packet` completes.
    pub(super) fn split_packet(&mut self, packet: &Packet) -> Result<Vec<Packet>, String> {
        // An empty packet would end the stream for the parser and the decoder.
        if packet.size() == 0 {
            return Ok(Vec::new());
        }
        let Some(parser) = &mut self.parser else {
            return Ok(Vec::from_iter(self.join_units(packet)));
        };
        let mut frames = parser.split_packet(packet);
        let interval_ms =
            packet.dts().and_then(|now| Some(now - self.last_decode_ms.replace(now)?));
        if self.kind == TrackKind::Video
            && interval_ms >= Some(SLOW_PICTURE_INTERVAL_MS)
            && packet.size() <= MAX_WHOLE_PICTURE_BYTES
        {
            frames.extend(self.take_remainder());
        }
        self.unframed_byte_count =
            if frames.is_empty() { self.unframed_byte_count + packet.size() } else { 0 };
        let max_bytes = MAX_FRAME_BYTES[self.kind as usize];
        if self.unframed_byte_count > max_bytes {
            self.take_remainder();
            return Err(format!("no frame ends within {max_bytes} bytes"));
        }
        Ok(frames)
    }

    /// Returns `packet` after the pending units, or `None` if it is pending itself.
    fn join_units(&mut self, packet: &Packet) -> Option<Packet> {
        let data = packet.data().unwrap_or_default();
        if self.pending_units.len() + data.len() <= MAX_FRAME_BYTES[self.kind as usize]
            && has_only_metadata_units(&self.parameters, data)
        {
            self.pending_units.extend(data);
            return None;
        }
        if self.pending_units.is_empty() {
            return Some(packet.clone());
        }
        self.pending_units.extend(data);
        let mut frame = Packet::copy(&std::mem::take(&mut self.pending_units));
        frame.set_pts(packet.pts());
        frame.set_dts(packet.dts());
        Some(frame)
    }

    /// Returns the frame that the parser holds, and starts a new parser.
    pub(super) fn take_remainder(&mut self) -> Vec<Packet> {
        let Some(mut parser) = self.parser.take() else { return Vec::new() };
        let frames = parser.split_packet(&Packet::empty());
        self.parameters.set_id(parser.get_codec_id());
        (self.parser, self.unframed_byte_count) = (Parser::new(&self.parameters), 0);
        frames
    }
}

//! Recognizes the codec of a private stream whose descriptors do not name it.
//!
//! libavformat gets only one packet for that, because it holds all streams while it probes one.

use ffmpeg_next::codec::Id;

use crate::libav;

/// A stream that is not recognized within this many packets or bytes is data.
const MAX_PACKET_COUNT: usize = 32;
const MAX_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct CodecProbe {
    bytes: Vec<u8>,
    packet_count: usize,
}

impl CodecProbe {
    /// Returns the codec, if the packets so far show it.
    pub(super) fn add_packet(&mut self, data: &[u8]) -> Option<Id> {
        if self.packet_count >= MAX_PACKET_COUNT || self.bytes.len() >= MAX_BYTES {
            return None;
        }
        self.packet_count += 1;
        self.bytes.extend_from_slice(data);
        let (name, _) = libav::probe_format(&self.bytes).filter(|&(_, is_certain)| is_certain)?;
        match name {
            "aac" | "ac3" | "eac3" | "dts" | "mp3" | "truehd" => libav::find_codec_id(name),
            "loas" => Some(Id::AAC_LATM),
            _ => None,
        }
    }
}

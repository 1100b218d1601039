//! Recognizes the codec of a private stream whose descriptors do not name it.
//!
//! libavformat gets only one packet for that, because it holds all streams while it probes one.

use ffmpeg_next::codec::Id;

use crate::libav;

/// A stream that is not recognized within this many packets or bytes is data.
const MAX_PACKET_COUNT: usize = 32;
const MAX_BYTES: usize = 256 << 10;
/// A stream whose packets span 2 s without a codec is data too, but may still turn into audio.
const MAX_SPAN_TICKS: u64 = 2 * 90_000;

#[derive(Default)]
pub(super) struct CodecProbe {
    bytes: Vec<u8>,
    packet_count: usize,
    first_ticks: Option<i64>,
    has_timed_out: bool,
}

impl CodecProbe {
    /// Returns whether the stream has carried data.
    pub(super) fn has_found_data(&self) -> bool {
        self.has_timed_out || self.is_exhausted()
    }

    fn is_exhausted(&self) -> bool {
        self.packet_count >= MAX_PACKET_COUNT || self.bytes.len() >= MAX_BYTES
    }

    /// Returns the codec, if the packets so far show it. `ticks` is the packet's 90 kHz timestamp.
    pub(super) fn add_packet(&mut self, data: &[u8], ticks: Option<i64>) -> Option<Id> {
        if self.is_exhausted() {
            return None;
        }
        let span_ticks = ticks.map(|ticks| ticks.abs_diff(*self.first_ticks.get_or_insert(ticks)));
        if span_ticks > Some(MAX_SPAN_TICKS) {
            *self = Self { has_timed_out: true, ..Self::default() };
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stream_is_data_after_32_packets_or_2_s_without_a_codec() {
        for (interval_ticks, expected_count) in [(900, 32), (45_000, 6)] {
            let mut probe = CodecProbe::default();
            let packet_count = (1..100).find(|index| {
                assert_eq!(probe.add_packet(&[7; 100], Some(index * interval_ticks)), None);
                probe.has_found_data()
            });
            assert_eq!(packet_count, Some(expected_count));
        }
    }
}

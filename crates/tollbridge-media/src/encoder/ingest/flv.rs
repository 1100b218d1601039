//! Frames RTMP media messages as an FLV stream (Adobe Flash Video File Format 10.1, annex E).

/// The file header, which announces audio and video, and the size of the absent previous tag.
const FILE_HEADER: &[u8] = b"FLV\x01\x05\0\0\0\x09\0\0\0\0";
const TAG_HEADER_BYTES: u32 = 11;
/// A larger step between timestamps is a jump of the encoder's clock, and is removed.
const MAX_STEP_MS: u32 = 1000;
/// The step that replaces a jump.
const SPLICE_STEP_MS: u32 = 20;

/// The type of a tag, with its FLV code.
#[derive(Debug, Clone, Copy)]
pub(super) enum TagKind {
    Audio = 8,
    Video = 9,
}

/// Builds tags with continuous timestamps, which ffmpeg restores for MPEG-TS but not for FLV.
pub(super) struct FlvWriter {
    /// The last timestamp as received, and as written.
    last_times_ms: Option<(u32, u32)>,
    audio_configuration: Vec<u8>,
    video_configuration: Vec<u8>,
    preamble: Vec<u8>,
}

impl Default for FlvWriter {
    fn default() -> Self {
        Self {
            last_times_ms: None,
            audio_configuration: Vec::new(),
            video_configuration: Vec::new(),
            preamble: FILE_HEADER.to_vec(),
        }
    }
}

impl FlvWriter {
    /// Returns the file header and the codec configurations, which a new decoder needs first.
    pub(super) fn get_preamble(&self) -> &[u8] {
        &self.preamble
    }

    pub(super) fn build_tag(&mut self, kind: TagKind, received_ms: u32, data: &[u8]) -> Vec<u8> {
        // Starting above zero leaves room for the other track to be slightly earlier.
        let time_ms = self.last_times_ms.map_or(MAX_STEP_MS, |(last_received, last_written)| {
            let step = received_ms.wrapping_sub(last_received) as i32;
            match step.unsigned_abs() {
                ..=MAX_STEP_MS => last_written.saturating_add_signed(step),
                _ => last_written.wrapping_add(SPLICE_STEP_MS),
            }
        });
        self.last_times_ms = Some((received_ms, time_ms));

        let [time_high, time_low @ ..] = time_ms.to_be_bytes();
        let length = data.len() as u32;
        let tag = [
            &[kind as u8][..],
            &length.to_be_bytes()[1..],
            &time_low,
            &[time_high, 0, 0, 0],
            data,
            &(TAG_HEADER_BYTES + length).to_be_bytes(),
        ]
        .concat();
        if is_codec_configuration(kind, data) {
            match kind {
                TagKind::Audio => self.audio_configuration.clone_from(&tag),
                TagKind::Video => self.video_configuration.clone_from(&tag),
            }
            self.preamble =
                [FILE_HEADER, &self.video_configuration, &self.audio_configuration].concat();
        }
        tag
    }
}

/// Recognizes the sequence headers of AAC, H.264 and Enhanced RTMP.
fn is_codec_configuration(kind: TagKind, data: &[u8]) -> bool {
    let &[format, packet_type, ..] = data else { return false };
    match kind {
        TagKind::Audio => format == 0x90 || (format >> 4 == 10 && packet_type == 0),
        TagKind::Video => format & 0x8f == 0x80 || (format & 0x8f == 7 && packet_type == 0),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timestamp_jumps_are_removed_and_track_offsets_kept() {
        let mut writer = FlvWriter::default();
        let received = [5000, 5040, 5010, 3_600_000, 3_600_040, 0, 40, u32::MAX];
        let written = received.map(|time_ms| {
            let tag = writer.build_tag(TagKind::Video, time_ms, &[0x27, 1]);
            u32::from_be_bytes([tag[7], tag[4], tag[5], tag[6]])
        });
        assert_eq!(written, [1000, 1040, 1010, 1030, 1070, 1090, 1130, 1089]);
    }
}

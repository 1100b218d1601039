//! Rewrites VP9 frame headers so that a decoder reads reference frames without showing them.
//!
//! Section numbers refer to the VP9 Bitstream and Decoding Process Specification, version 0.6.
//! Only error-resilient frames of profile 0 are accepted, since other frames cannot be hidden
//! without changing how the next frame decodes.

use std::sync::Arc;

/// The most frames in a superframe.
const MAX_FRAME_COUNT: usize = 8;
const MIN_TILE_SUPERBLOCKS: u32 = 4;
const SHOW_FRAME_MASK: u8 = 0b10;
/// The first header byte of a shown, error-resilient keyframe of profile 0.
const KEYFRAME_BYTE: u8 = 0b1000_0011;
/// The same for an inter frame.
const INTER_FRAME_BYTE: u8 = 0b1000_0111;

/// Picture dimensions in pixels.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct FrameSize {
    pub(crate) width: u32,
    pub(crate) height: u32,
}

/// Joins frames into superframes, and tracks the decoder state that header parsing depends on.
#[derive(Debug, Default)]
pub(crate) struct SuperframeBuilder {
    /// The size of the last keyframe, and of all frames since.
    size: FrameSize,
}

impl SuperframeBuilder {
    /// Returns superframes (annex B) that decode `hidden_frames` and then show `shown_frame`, or the
    /// last decoded picture if that is empty. Returns `None` for an invalid header.
    pub(crate) fn build_superframes(
        &mut self,
        hidden_frames: &[Arc<[u8]>],
        shown_frame: &[u8],
    ) -> Option<Vec<Vec<u8>>> {
        let mut frames = (hidden_frames.iter())
            .map(|frame| Some(hide_frame(frame, self.parse_header(frame)?)))
            .collect::<Option<Vec<_>>>()?;
        frames.push(match shown_frame {
            [] => build_copy_frame(self.size),
            _ => self.parse_header(shown_frame).map(|_| shown_frame.to_vec())?,
        });
        Some(frames.chunks(MAX_FRAME_COUNT).map(join_frames).collect())
    }

    /// Returns the size of the last picture.
    pub(crate) fn get_size(&self) -> FrameSize {
        self.size
    }

    /// Parses the uncompressed header (6.2), updates the size and returns its length in bits.
    fn parse_header(&mut self, frame: &[u8]) -> Option<usize> {
        let mut reader = BitReader { bytes: frame, position: 0 };
        let size = match reader.read_bits(8)? as u8 {
            KEYFRAME_BYTE => {
                reader.read_bits(28)?; // Sync code, colour space and range.
                let size = reader.read_size()?;
                reader.skip_optional(32)?; // Render size.
                size
            }
            INTER_FRAME_BYTE => self.parse_references(&mut reader)?,
            _ => return None,
        };
        reader.read_bits(2)?; // Frame context index.
        skip_loop_filter(&mut reader)?;
        reader.read_bits(8)?; // Base quantizer index.
        reader.skip_optional_list(3, 5)?; // Quantizer deltas.
        skip_segmentation(&mut reader)?;
        skip_tile_info(&mut reader, size.width)?;
        reader.read_bits(16)?; // Size of the compressed header.

        self.size = size;
        Some(reader.position)
    }

    /// Parses the fields that only an inter frame has, and returns the frame size.
    fn parse_references(&self, reader: &mut BitReader) -> Option<FrameSize> {
        reader.read_bits(20)?; // The refreshed slots and the three references.
        let is_inherited = reader.read_flag()? || reader.read_flag()? || reader.read_flag()?;
        let size = if is_inherited { self.size } else { reader.read_size()? };
        reader.skip_optional(32)?; // Render size.
        reader.read_bits(1)?; // High-precision motion vectors.
        if !reader.read_flag()? {
            reader.read_bits(2)?; // Fixed interpolation filter.
        }
        Some(size)
    }
}

/// Returns `frames` with the index that more than one of them need.
fn join_frames(frames: &[Vec<u8>]) -> Vec<u8> {
    let mut superframe = frames.concat();
    if frames.len() > 1 {
        let marker = 0b1101_1000 | (frames.len() - 1) as u8; // Sizes have four bytes.
        superframe.push(marker);
        superframe.extend(frames.iter().flat_map(|frame| (frame.len() as u32).to_le_bytes()));
        superframe.push(marker);
    }
    superframe
}

/// Returns `frame` with `show_frame` cleared. A hidden inter frame has one more header bit,
/// `intra_only`, directly after the first byte.
fn hide_frame(frame: &[u8], header_bits: usize) -> Vec<u8> {
    let mut output = vec![frame[0] & !SHOW_FRAME_MASK];
    if frame[0] == KEYFRAME_BYTE {
        output.extend_from_slice(&frame[1..]);
        return output;
    }
    let (header, body) = frame.split_at(header_bits.div_ceil(8));
    let mut carry = 0;
    for byte in &header[1..] {
        output.push(carry | byte >> 1);
        carry = byte << 7;
    }
    if header_bits.is_multiple_of(8) {
        output.push(carry);
    }
    output.extend_from_slice(body);
    output
}

/// Returns an inter frame that copies slot 0, which every encoded frame refreshes.
///
/// The one-byte `show_existing_frame` would do the same, but Firefox displays it as black. Here the
/// header forces every block to skip, so every arithmetic-coded symbol can be 0, as zero bytes
/// give.
fn build_copy_frame(size: FrameSize) -> Vec<u8> {
    const COMPRESSED_HEADER_BYTES: usize = 16;
    let (column_count, row_count) = (size.width.div_ceil(64), size.height.div_ceil(64));
    let tile_column_bits = usize::from(column_count >= 2 * MIN_TILE_SUPERBLOCKS);
    let fields = [
        (INTER_FRAME_BYTE.into(), 8),
        (0, 8),                    // No slot is refreshed.
        (0, 12),                   // All three references are slot 0.
        (0b10, 2),                 // The size of the first reference, and no render size.
        (0, 6),                    // Motion vector precision, filter and frame context.
        (0, 10),                   // No loop filter.
        (1 << 3, 11),              // Any quantizer but the lossless one, and no deltas.
        (0b11 << 8, 10),           // Segmentation, with a map of default probabilities.
        (0b10, 2),                 // Segment features follow.
        (0b00_1011, 6),            // Segment 0 skips, and predicts from the first reference.
        (0, 28),                   // The other segments have no features.
        (0, tile_column_bits + 1), // One tile.
        (COMPRESSED_HEADER_BYTES as u32, 16),
    ];
    let bits: Vec<u8> = (fields.into_iter())
        .flat_map(|(value, bit_count)| {
            (0..bit_count).rev().map(move |bit| (value >> bit) as u8 & 1)
        })
        .collect();
    let pack_byte =
        |bits: &[u8]| bits.iter().zip((0..8).rev()).map(|(bit, shift)| bit << shift).sum();
    let mut frame: Vec<u8> = bits.chunks(8).map(pack_byte).collect();
    // A superblock takes less than one bit, and one on the picture's edge less than a byte.
    let tile_bytes = column_count * row_count / 8 + column_count + row_count;
    frame.resize(frame.len() + COMPRESSED_HEADER_BYTES + tile_bytes as usize, 0);
    frame
}

/// Skips `loop_filter_params` (6.2.8).
fn skip_loop_filter(reader: &mut BitReader) -> Option<()> {
    reader.read_bits(9)?; // Level and sharpness.
    let are_deltas_enabled = reader.read_flag()?;
    if are_deltas_enabled && reader.read_flag()? {
        reader.skip_optional_list(6, 7)?;
    }
    Some(())
}

/// Skips `segmentation_params` (6.2.11).
fn skip_segmentation(reader: &mut BitReader) -> Option<()> {
    if !reader.read_flag()? {
        return Some(());
    }
    if reader.read_flag()? {
        reader.skip_optional_list(7, 8)?; // Tree probabilities.
        if reader.read_flag()? {
            reader.skip_optional_list(3, 8)?; // Temporal prediction probabilities.
        }
    }
    if reader.read_flag()? {
        reader.read_bits(1)?; // Absolute or delta values.
        for feature_bits in [[9, 7, 2, 0]; 8].into_iter().flatten() {
            reader.skip_optional(feature_bits)?;
        }
    }
    Some(())
}

/// Skips `tile_info` (6.2.13). A tile is 4 to 64 superblocks wide.
fn skip_tile_info(reader: &mut BitReader, width: u32) -> Option<()> {
    let superblock_count = width.div_ceil(64);
    let mut columns_log2 = superblock_count.div_ceil(64).next_power_of_two().ilog2();
    while superblock_count >> (columns_log2 + 1) >= MIN_TILE_SUPERBLOCKS && reader.read_flag()? {
        columns_log2 += 1;
    }
    reader.skip_optional(1) // Tile rows.
}

/// Reads bits, most significant first. Every method returns `None` at the end of the data.
struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl BitReader<'_> {
    fn read_flag(&mut self) -> Option<bool> {
        let bit = self.bytes.get(self.position / 8)? << (self.position % 8) & 0x80;
        self.position += 1;
        Some(bit != 0)
    }

    fn read_bits(&mut self, bit_count: usize) -> Option<u32> {
        (0..bit_count).try_fold(0, |value, _| Some(value << 1 | u32::from(self.read_flag()?)))
    }

    fn read_size(&mut self) -> Option<FrameSize> {
        Some(FrameSize { width: self.read_bits(16)? + 1, height: self.read_bits(16)? + 1 })
    }

    /// Skips a presence flag and, if it is set, `bit_count` more bits.
    fn skip_optional(&mut self, bit_count: usize) -> Option<()> {
        if self.read_flag()? {
            self.read_bits(bit_count)?;
        }
        Some(())
    }

    fn skip_optional_list(&mut self, item_count: usize, bit_count: usize) -> Option<()> {
        (0..item_count).try_for_each(|_| self.skip_optional(bit_count))
    }
}

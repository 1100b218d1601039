//! Finds the NAL units of an H.264 or HEVC frame.

use ffmpeg_next::codec::{Id, Parameters};

use crate::libav;

const START_CODE: [u8; 3] = [0, 0, 1];
/// The SEI payload type `alternative_transfer_characteristics`.
const ALTERNATIVE_TRANSFER_TYPE: usize = 147;

/// What decides the colour tags of a coded video sequence.
#[derive(Clone, PartialEq)]
pub(super) struct SequenceHeader {
    /// `None` for an SPS of the decoder's configuration.
    parameter_set: Option<Vec<u8>>,
    alternative_transfer: Option<u8>,
}

/// Returns whether `data` is whole H.264 units, none of which is a slice.
pub(super) fn has_only_metadata_units(parameters: &Parameters, data: &[u8]) -> bool {
    parameters.id() == Id::H264
        && split_units(parameters, data)
            .all(|unit| matches!(unit, [header, ..] if header & 0x1f > 5))
}

/// Returns whether `data` has a parameter set that a decoder cannot get from its configuration.
pub(super) fn overrides_configuration(parameters: &Parameters, data: &[u8]) -> bool {
    let id = parameters.id();
    matches!(id, Id::H264 | Id::HEVC)
        && split_units(parameters, data).any(|unit| {
            matches!(
                (id, get_unit_type(id, unit)),
                (Id::H264, Some(7 | 8)) | (Id::HEVC, Some(32..=34))
            ) && !is_in_configuration(parameters, unit)
        })
}

fn is_in_configuration(parameters: &Parameters, unit: &[u8]) -> bool {
    libav::get_configuration(parameters).windows(unit.len()).any(|window| window == unit)
}

fn get_unit_type(id: Id, unit: &[u8]) -> Option<u8> {
    unit.first().map(|header| if id == Id::H264 { header & 0x1f } else { (header >> 1) & 0x3f })
}

/// Returns the header of a frame at which a new decoder could start without losing a picture. The
/// frame needs parameter sets of its own unless `is_configured`.
pub(super) fn find_sequence_start(
    parameters: &Parameters,
    data: &[u8],
    is_configured: bool,
) -> Option<SequenceHeader> {
    let id = Some(parameters.id()).filter(|id| matches!(id, Id::H264 | Id::HEVC))?;
    let (mut sequence_set, mut has_picture_set, mut alternative_transfer) = (None, false, None);
    for unit in split_units(parameters, data) {
        match (id, get_unit_type(id, unit)?) {
            (Id::H264, 7) | (Id::HEVC, 33) => sequence_set = Some(unit),
            (Id::H264, 8) | (Id::HEVC, 34) => has_picture_set = true,
            (Id::H264, 6) | (Id::HEVC, 39) if alternative_transfer.is_none() => {
                let header_bytes = if id == Id::H264 { 1 } else { 2 };
                alternative_transfer = unit.get(header_bytes..).and_then(find_alternative_transfer);
            }
            // The slices of an IDR or BLA picture, and then all other slices.
            (Id::H264, 5) | (Id::HEVC, 16..=20) => {
                let can_start = is_configured || (sequence_set.is_some() && has_picture_set);
                let own_set = sequence_set.filter(|set| !is_in_configuration(parameters, set));
                let parameter_set = own_set.map(<[u8]>::to_vec);
                return can_start.then_some(SequenceHeader { parameter_set, alternative_transfer });
            }
            (Id::H264, ..5) | (Id::HEVC, ..=31) => return None,
            _ => {}
        }
    }
    None
}

fn find_alternative_transfer(messages: &[u8]) -> Option<u8> {
    let is_escape = |index: usize| messages[..=index].ends_with(&[0, 0, 3]);
    let mut bytes =
        (0..messages.len()).filter(|&index| !is_escape(index)).map(|index| messages[index]);
    loop {
        let (kind, length) = (read_sei_number(&mut bytes)?, read_sei_number(&mut bytes)?);
        if kind == ALTERNATIVE_TRANSFER_TYPE {
            return bytes.next();
        }
        bytes.by_ref().take(length).for_each(drop);
    }
}

fn read_sei_number(bytes: &mut impl Iterator<Item = u8>) -> Option<usize> {
    let mut sum = 0;
    bytes.inspect(|&byte| sum += usize::from(byte)).find(|&byte| byte != u8::MAX)?;
    Some(sum)
}

/// Returns the units of `data`. An empty one stands for bytes that are no unit.
fn split_units<'a>(parameters: &Parameters, mut data: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
    // With a configuration record, each unit follows its length, and otherwise a start code.
    let prefix_bytes = match (parameters.id(), libav::get_configuration(parameters)) {
        (id, record @ [1, ..]) => record.get(if id == Id::H264 { 4 } else { 21 }),
        _ => None,
    }
    .map(|flags| usize::from(flags & 3) + 1);
    std::iter::from_fn(move || {
        let rest = Some(std::mem::take(&mut data)).filter(|rest| !rest.is_empty())?;
        let unit;
        (unit, data) = split_first_unit(rest, prefix_bytes).unwrap_or_default();
        Some(unit)
    })
}

fn split_first_unit(data: &[u8], prefix_bytes: Option<usize>) -> Option<(&[u8], &[u8])> {
    if let Some(prefix_bytes) = prefix_bytes {
        let (prefix, rest) = data.split_at_checked(prefix_bytes)?;
        return rest.split_at_checked(
            prefix.iter().fold(0, |length, &byte| (length << 8) | usize::from(byte)),
        );
    }
    let find_start_code =
        |bytes: &[u8]| bytes.windows(START_CODE.len()).position(|window| window == START_CODE);
    let rest = &data[find_start_code(data)? + START_CODE.len()..];
    Some(rest.split_at(find_start_code(rest).unwrap_or(rest.len())))
}

//! The transfer of a [signed update](crate::update) between any two neighbours.

use serde::{Deserialize, Serialize};

/// The side with the newer update repeats its announcement until the other has confirmed it, and each
/// announcement resumes the transfer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum UpdateMessage<'a> {
    /// The sender holds this update, or none for 0.
    Announcement { number: u64 },
    /// The sender holds this update, and needs no announced one.
    Confirmation { number: u64 },
    /// Asks for the part at `offset`.
    Request { number: u64, offset: u16 },
    /// A part of the encoding.
    Part {
        number: u64,
        offset: u16,
        is_last: bool,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
}

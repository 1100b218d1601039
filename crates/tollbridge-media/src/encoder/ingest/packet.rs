//! Compressed media of one track, as a demultiplexer passes it to the decoders.

use std::fmt;
use std::sync::Arc;

/// The kind of a track. Its value indexes arrays that have one entry per track.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum TrackKind {
    Video,
    Audio,
}

impl fmt::Display for TrackKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if *self == Self::Video { "video" } else { "audio" })
    }
}

/// The single-track container in which a decoder receives packets.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Container {
    /// Each packet is one frame.
    Matroska,
    /// Each packet is the body of one tag, in a codec that Matroska has no identifier for.
    Flv,
    /// Packets are consecutive parts of an elementary stream.
    TransportStream,
}

/// What a decoder needs before the first packet. A different value requires a new decoder.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct TrackFormat {
    pub(super) kind: TrackKind,
    pub(super) container: Container,
    /// The bytes that start the container and name the codec.
    pub(super) header: Vec<u8>,
}

/// The timestamps of a packet.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Timestamps {
    pub(super) decode_ms: i64,
    pub(super) presentation_ms: i64,
}

#[derive(Debug)]
pub(super) struct Packet {
    pub(super) format: Arc<TrackFormat>,
    /// The sender's timestamps, unwrapped, or `None` if `data` continues the previous packet.
    pub(super) timestamps: Option<Timestamps>,
    pub(super) data: Vec<u8>,
}

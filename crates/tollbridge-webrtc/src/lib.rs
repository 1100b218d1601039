//! The parts of WebRTC that carry unreliable datagrams, without I/O.
//!
//! - [`stun`] reads and writes binding messages, and [`IceAgent`] finds a connection's address.
//! - [`Channel`] is DTLS with one SCTP data channel. Its handshake yields the SRTP keys.
//! - [`SrtpSender`] and [`SrtpReceiver`] carry one datagram in each RTP packet.
//!
//! The parts are separate values, so that each can run on another thread. None retransmits a
//! datagram or writes a log. Only an end that stands for a browser has a congestion window.
//! `docs/transports.md` describes the formats, and `journal/native-rtp.md` the choices.

mod certificate;
mod channel;
mod ice;
#[doc(hidden)]
pub mod sctp;
mod srtp;
pub mod stun;
#[cfg(test)]
mod test_bytes;

pub use certificate::Certificate;
pub use channel::{Channel, ChannelError, ChannelEvent, ChannelProfile, DtlsRole, SessionKeys};
pub use dimpl::SrtpProfile;
pub use ice::{IceAgent, IceCredentials};
pub use sctp::Behaviour;
pub use srtp::{SrtpReceiver, SrtpSender, create_contexts};

/// No packet of a connection is longer. A longer one is dropped unread.
pub const MAX_PACKET_BYTES: usize = 1_500;

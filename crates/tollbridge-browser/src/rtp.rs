//! Which WebRTC connections have an audio section, whose RTP packets can carry datagrams.

use serde::Deserialize;

/// What this browser does with RTP. `web/peer/rtp-support.js` determines it.
#[derive(Debug, Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct RtpSupport {
    /// The largest number of connections with an audio section.
    pub max_connection_count: usize,
    pub can_send: bool,
}

/// The direction of a connection's audio section.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AudioDirection {
    ReceiveOnly,
    SendReceive,
}

impl RtpSupport {
    /// Returns the audio section of a new connection, while `audio_count` others have one.
    pub fn select_audio(self, audio_count: usize) -> Option<AudioDirection> {
        let direction =
            if self.can_send { AudioDirection::SendReceive } else { AudioDirection::ReceiveOnly };
        (audio_count < self.max_connection_count).then_some(direction)
    }
}

impl AudioDirection {
    /// Returns the name of the direction in the offer, and that in the answer (RFC 3264, section 6.1).
    pub fn get_sdp_names(self) -> (&'static str, &'static str) {
        match self {
            Self::ReceiveOnly => ("recvonly", "sendonly"),
            Self::SendReceive => ("sendrecv", "sendrecv"),
        }
    }
}

//! The messages, in the same postcard encoding as the product's.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tollbridge_proto::Duration;
use tollbridge_proto::link::Report;
use tollbridge_proto::session::Contact;
use tollbridge_proto::stream::BlockMask;

use crate::buffer_map::BufferMap;

/// The unit of a request: one stripe's share of one chunk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentId {
    pub chunk: u32,
    pub stripe: u8,
}

/// One message. A block or padding is the first message of its packet.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message<'a> {
    Block {
        segment: SegmentId,
        index: u8,
        block_count: u8,
        #[serde(with = "serde_bytes")]
        body: &'a [u8],
    },
    /// Filler that measures the sender's uplink.
    Padding(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Arrival times, for the receiver's uplink estimate.
    Report(Report),
    /// The sender's segments, and the time that its queue needs to drain.
    Map {
        map: BufferMap,
        backlog_ms: u16,
    },
    Request(Request),
    Reject(SegmentId),
    /// Starts or renews the sender's subscription to buffer maps.
    Subscribe {
        uplink_kbps: u32,
    },
    /// The sender no longer supplies the receiver.
    Choke,
    /// The sender no longer wants buffer maps.
    Unsubscribe,
    /// Registers a viewer at a tracker, and asks for `contact_count` suppliers.
    Announce {
        uplink_kbps: u32,
        consumer_count: u16,
        contact_count: u8,
    },
    Contacts(SmallVec<[Contact; 1]>),
    Ping {
        sent_at: Duration,
    },
    Pong {
        ping_sent_at: Duration,
        stream_time: Duration,
    },
    /// Ends the session.
    Close,
}

/// A request for a segment.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Request {
    pub segment: SegmentId,
    /// The missing blocks, or 0 for all blocks.
    pub blocks: BlockMask,
    /// Whether the requester does not play the segment's layer yet.
    pub is_trial: bool,
}

impl Message<'_> {
    /// Appends the encoding to `buffer`.
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        postcard::to_io(self, buffer).expect("writing to a vector cannot fail");
    }
}

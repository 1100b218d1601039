//! The plaintext of a datagram: a link stamp, then one or more messages in postcard encoding.
//!
//! Every message may be lost. State is soft: the sender repeats it until it has the effect.

mod advertisement;
mod stripe_set;
mod tree_path;

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use advertisement::{Advertisement, Reachability};
pub use stripe_set::StripeSet;
pub use tree_path::{PeerTag, TreePath};

use crate::Duration;
use crate::audience::AudienceSummary;
pub use crate::clock::ClockReport;
pub use crate::feed::{EpochState, FeedStatus};
use crate::link::Report;
use crate::session::{Contact, PublicKey};

/// One message. The order of the variants is their code on the wire.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Message<'a> {
    /// A part of a segment.
    Block(#[serde(borrow)] Block<'a>),
    /// Filler that measures the sender's uplink.
    Padding(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Arrival times, for the receiver's uplink estimate.
    Report(Report),
    /// The parent is alive, and receives nothing itself on the `stalled` stripes.
    Heartbeat { stalled: StripeSet },
    /// Asks for a subscription.
    Bid(Bid),
    /// Accepts a bid. The child requests what it lacks up to `newest_chunk`.
    Grant { stripe: u8, path: TreePath, newest_chunk: u32 },
    /// Refuses a bid. `is_full` is false if the sender cannot supply the stripe to this bidder.
    Refuse { stripe: u8, is_full: bool },
    /// Ends a subscription. A draining parent goes on sending until the child has moved.
    Revoke { stripe: u8, is_draining: bool },
    /// All that the sender holds or bids for at the receiver. Anything else is released.
    Renew(SmallVec<[Claim; 4]>),
    /// The child has the chunks before `first_chunk` from elsewhere, or has no room for them now.
    Advance { stripe: u8, first_chunk: u32 },
    /// Asks for the `blocks` of a segment, or with an empty mask, for all of it.
    Request { stripe: u8, chunk: u32, blocks: u64 },
    /// Declines a request.
    Unavailable { stripe: u8, chunk: u32 },
    /// The sender's own uplink and stripes.
    Advertisement(Advertisement),
    /// Asks for neighbours of the receiver that would accept a bid.
    Query(Query),
    /// A neighbour of the sender that may serve the receiver.
    Offer { contact: Contact, advertisement: Advertisement },
    /// Asks the receiver to tell its neighbour `key` that the sender is about to connect.
    Introduce { key: PublicKey },
    /// A neighbour of the sender is about to connect to the receiver.
    Punch(Contact),
    /// Asks for the stream clock.
    Ping { sent_at: Duration },
    /// Answers a ping.
    Pong(Pong),
    /// The address at which the sender sees the receiver.
    ObservedAddress(SocketAddr),
    /// A viewer's report or withdrawal, an origin's share, or the publisher's total.
    Audience(Box<AudienceSummary>),
    /// Ends the session.
    Close,
    /// The epoch and the clock of a publisher, or an origin's answer.
    Feed(FeedStatus),
}

/// A part of a segment.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Block<'a> {
    pub stripe: u8,
    pub chunk: u32,
    pub index: u8,
    pub block_count: u8,
    /// The relays from the origin to the sender. Only block 0 carries it.
    pub path: TreePath,
    #[serde(with = "serde_bytes")]
    pub body: &'a [u8],
}

/// What a child states about one subscription.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub stripe: u8,
    /// Whether the child plays the stripe's layer, as opposed to upgrading to it.
    pub is_playing: bool,
    /// Peers that receive the stripe through the child, itself included.
    pub subtree_size: u16,
}

/// A request for a subscription.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bid {
    pub claim: Claim,
    /// Whether the bidder has a working parent, so that the move is voluntary.
    pub is_voluntary: bool,
    /// Further children that the bidder could serve on this stripe.
    pub spare_slot_count: u8,
    pub reachability: Reachability,
    /// The parent pushes segments from this chunk on.
    pub first_chunk: u32,
}

/// A request for offers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    /// The bid that the sender would make.
    pub bid: Bid,
    /// Number of offers to send at most.
    pub offer_count: u8,
}

/// The answer of an origin to a ping.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pong {
    /// The `sent_at` of the ping.
    pub ping_sent_at: Duration,
    /// Absent until the origin has heard from the publisher.
    pub clock: Option<ClockReport>,
    /// For the expiry of tokens.
    pub unix_time: Option<Duration>,
    /// Whether the sender has stopped receiving chunks from the publisher.
    pub is_feed_stalled: bool,
    /// Whether the broadcast ends with `newest_chunk`.
    pub has_ended: bool,
    /// The newest chunk that the sender holds.
    pub newest_chunk: u32,
    /// Bit `i` is set if chunk `newest_chunk - i` starts with a keyframe.
    pub keyframe_mask: u32,
}

/// Returns the size of the IP and UDP headers of a datagram to or from `address`.
pub fn get_ip_header_bytes(address: SocketAddr) -> usize {
    if address.ip().to_canonical().is_ipv4() { 28 } else { 48 }
}

impl<'a> Message<'a> {
    /// Appends the encoding to `buffer`.
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        postcard::to_io(self, buffer).expect("writing to a vector cannot fail");
    }

    /// Decodes the first message of `bytes` and advances past it. Returns `None` if it is
    /// malformed.
    pub fn decode(bytes: &mut &'a [u8]) -> Option<Self> {
        let (message, rest) = postcard::take_from_bytes::<Self>(bytes).ok()?;
        *bytes = rest;
        message.is_valid().then_some(message)
    }

    /// Checks the ranges that the rest of the crate relies on.
    fn is_valid(&self) -> bool {
        match self {
            Self::Block(Block { stripe, path, .. }) | Self::Grant { stripe, path, .. } => {
                StripeSet::can_hold(*stripe) && path.is_valid()
            }
            Self::Bid(bid) | Self::Query(Query { bid, .. }) => {
                StripeSet::can_hold(bid.claim.stripe)
            }
            Self::Refuse { stripe, .. }
            | Self::Revoke { stripe, .. }
            | Self::Advance { stripe, .. }
            | Self::Request { stripe, .. }
            | Self::Unavailable { stripe, .. } => StripeSet::can_hold(*stripe),
            Self::Renew(claims) => {
                claims.len() <= StripeSet::CAPACITY
                    && claims.iter().all(|claim| StripeSet::can_hold(claim.stripe))
            }
            Self::Advertisement(advertisement) | Self::Offer { advertisement, .. } => {
                advertisement.is_valid()
            }
            Self::Padding(_)
            | Self::Report(_)
            | Self::Heartbeat { .. }
            | Self::Introduce { .. }
            | Self::Punch(_)
            | Self::Ping { .. }
            | Self::Pong(_)
            | Self::ObservedAddress(_)
            | Self::Audience(_)
            | Self::Feed(_)
            | Self::Close => true,
        }
    }
}

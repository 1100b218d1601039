//! The messages between a publisher and an origin.

use serde::{Deserialize, Serialize};

use super::end::CLOCK_TOLERANCE;
use super::{EndReport, OriginId, OtherPublishers, OwnerReport, ProcessStart, Rank, SplitReport};
use crate::clock::ClockReport;
use crate::stream::Epoch;
use crate::{Duration, Instant, LAYER_COUNT};

/// A status or an answer counts for this long after the message that it echoes was sent.
pub(super) const MAX_ROUND_TRIP: Duration = Duration::from_millis(1_500);

/// What a publisher sends to every origin once per chunk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedStatus {
    /// The publisher's monotonic clock.
    pub sent_at: Duration,
    /// The `sent_at` of the origin's last answer, plus the time for which the publisher held it.
    pub echo: Option<Duration>,
    /// The origins that answer it.
    pub origins: Vec<OriginId>,
    /// A hash of the publisher's name, which a restart does not change.
    pub name_hash: u32,
    /// The publisher's wall clock, or zero.
    pub unix_time: Duration,
    /// The time since the publisher started.
    pub uptime: Duration,
    /// The stream time of that start.
    pub start: ProcessStart,
    /// The publisher's stream clock.
    pub clock: Option<ClockReport>,
    /// The last epoch that it signed.
    pub epoch: Option<(Epoch, EpochState)>,
    /// Whether an origin reports that epoch as live.
    pub is_followed: bool,
    /// What it knows about the owner of the broadcast.
    pub owner: OwnerReport,
    /// What a standby must exceed to take over from it.
    pub rank: Rank,
    /// The greatest number of an operator's selection that it knows.
    pub max_selection: u64,
    /// Whether its source yields chunks, and an origin answers it.
    pub is_ready: bool,
    /// Whether it or another publisher has signed a chunk of its broadcast.
    pub has_begun: bool,
    /// The ends that origins have reported to it.
    pub ends: Vec<EndReport>,
    /// Whether an end applies to it.
    pub participation: Participation,
    /// A chunk that the origin should hold by now.
    pub checked_chunk: Option<u32>,
}

impl FeedStatus {
    pub(super) fn get_epoch(&self) -> Option<Epoch> {
        self.epoch.map(|(epoch, _)| epoch)
    }

    /// Returns whether the sender is a later process of the publisher whose last status, `other`,
    /// is `other_age` old.
    pub(super) fn is_restart_of(&self, other: &Self, other_age: Duration) -> bool {
        self.name_hash == other.name_hash && self.uptime < other_age + CLOCK_TOLERANCE
    }
}

/// An origin's answer to a [`FeedStatus`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedAnswer {
    /// The origin's monotonic clock.
    pub sent_at: Duration,
    /// The `sent_at` of the status.
    pub echo: Duration,
    /// The origin's stream clock, once it has one.
    pub clock: Option<ClockReport>,
    /// The stream time of viewers that have outlasted the servers, if it is not the publisher's.
    pub audience_time: Option<Duration>,
    /// The last epoch that the origin followed.
    pub epoch: Option<(Epoch, EpochState)>,
    /// The rank of that epoch's publisher.
    pub rank: Rank,
    /// Whether an end applies to that publisher, which may still sign its buffered input.
    pub is_epoch_ending: bool,
    /// The cumulative layer rates of the newest chunk, in kbit/s.
    pub layer_kbps: Option<[u32; LAYER_COUNT]>,
    /// The best rank of another publisher that could start an epoch.
    pub standby_rank: Option<Rank>,
    /// Whether that epoch belongs to another publisher that still reports to the origin.
    pub has_other_signer: bool,
    /// Whether that epoch belongs to an earlier process of this publisher.
    pub is_restarted_signer: bool,
    /// The other publishers that report to the origin.
    pub other_publishers: OtherPublishers,
    /// The publishers that may feed other origins.
    pub split: SplitReport,
    /// The greatest number of an operator's selection that the origin knows.
    pub max_selection: u64,
    /// The ends that the origin knows, after it has merged those of the status.
    pub ends: Vec<EndReport>,
    /// How far the end that the status reports for its publisher has got at this origin.
    pub end_state: EndState,
    /// The complete layers of the checked chunk, if the origin followed the publisher at the time.
    pub complete_layer_count: Option<u8>,
    /// The size of all blocks that have arrived in this session.
    pub received_block_bytes: u64,
    /// What else decides how much the publisher sends to this origin.
    pub flags: OriginFlags,
}

/// The flags of a [`FeedAnswer`], which share one byte.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "u8", try_from = "u8")]
pub struct OriginFlags {
    /// Whether the origin has a viewer's session, or sends the stream outside the overlay.
    pub has_clients: bool,
    /// Whether the blocks have recently stopped. Behind a slow path they keep arriving.
    pub has_outage: bool,
}

impl From<OriginFlags> for u8 {
    fn from(flags: OriginFlags) -> Self {
        Self::from(flags.has_clients) | Self::from(flags.has_outage) << 1
    }
}

impl TryFrom<u8> for OriginFlags {
    type Error = &'static str;

    fn try_from(bits: u8) -> Result<Self, Self::Error> {
        let flags = Self { has_clients: bits & 1 != 0, has_outage: bits & 2 != 0 };
        (u8::from(flags) == bits).then_some(flags).ok_or("an unknown origin flag is set")
    }
}

/// Whether an epoch produces chunks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochState {
    /// Its newest chunk is younger than `EPOCH_TIMEOUT`.
    Live,
    /// Its newest chunk is older.
    Silent,
    /// Its broadcast has ended.
    Ended,
}

/// A publisher's relation to the end of a broadcast.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Participation {
    /// It started after every end that it knows.
    Active,
    /// It has made this end, and may sign its buffered input.
    Ending(EndReport),
    /// Another publisher has ended its broadcast.
    Ended,
}

/// How far the end of a publisher's broadcast has got.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum EndState {
    /// The broadcast continues.
    None,
    /// This publisher has ended it, and no origin has the end yet.
    Pending,
    /// An origin has the end in memory only, so its restart would undo the end.
    Received,
    /// The end is synced to an origin's disk. No takeover or restart undoes it.
    Confirmed,
}

/// Returns the earliest local time at which a message with `echo` can have been sent.
pub(super) fn get_earliest_send_time(now: Instant, echo: Duration) -> Instant {
    (Instant::ZERO + echo).min(now)
}

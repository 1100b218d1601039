//! What a peer knows of its own access link at one moment.

use crate::{Bitrate, Duration};

/// The downlink at one moment. It is the only output of the downlink's estimator.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct DownlinkEstimate {
    /// The capacity, which is a lower bound on a fast link.
    pub capacity: Bitrate,
    /// The highest mean rate to which an upgrade may raise the subscriptions.
    pub upgrade_limit: Bitrate,
    /// The highest mean rate of the subscriptions, behind a policer or a long shared queue.
    pub subscription_cap: Option<Bitrate>,
    /// The delay that the downlink's queue adds to a packet.
    pub queue_delay: Duration,
    /// The part of `queue_delay` that another flow sustains.
    pub cross_traffic_delay: Duration,
    /// The time since the last packet from any neighbour.
    pub silence: Duration,
    /// The time by which a silence must outlast its limit before it counts as a failure. It is zero
    /// unless episodes of delay recur on this peer's network.
    pub delay_tolerance: Duration,
    /// The packets that have been missing from their sequences since the start, modulo 2^32.
    pub gap_count: u32,
    /// Whether the downlink has recently delivered less than was sent to it.
    pub is_congested: bool,
    /// Whether the episodes of delay last for a second or more.
    pub has_delay_plateaus: bool,
    /// Whether another flow dominates the queue.
    pub has_dominant_cross_traffic: bool,
}

/// Both directions of the access link at one moment, as far as they delay requests and their answers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct LinkEstimate {
    pub downlink: DownlinkEstimate,
    /// The time for which the answer clock has been stopped. It counts toward no timeout.
    pub answer_lag: Duration,
    /// The part of `answer_lag` that delays only the packets which this peer sends.
    pub uplink_lag: Duration,
    /// The smoothed queueing delay in the uplink.
    pub uplink_queue_delay: Duration,
    /// The time that an answer takes behind a long queue in the uplink, or else zero.
    pub uplink_delay: Duration,
    /// Whether another flow sustains that queue.
    pub has_standing_uplink_queue: bool,
    /// The time since the last packet that its receiver answers at once.
    pub question_idle_time: Duration,
    /// The highest rate of blocks for which the transports' acknowledgements fit the uplink.
    pub max_acknowledged_rate: Option<Bitrate>,
}

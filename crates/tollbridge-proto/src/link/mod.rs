//! Measurement of the access link, and pacing.
#![allow(dead_code, unused_variables)]

mod stamp;

use serde::{Deserialize, Serialize};
pub use stamp::Stamp;

use crate::{Bitrate, Duration, Instant};

/// What a packet carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PacketKind {
    /// Control messages.
    Control,
    /// One block. A burst is the blocks that go to one neighbour in a row: a segment or a repair.
    Media {
        /// The block starts a burst.
        is_first: bool,
        /// The block ends a burst.
        is_last: bool,
    },
    /// Padding that [`Link::poll_padding`] asked for.
    Padding,
}

/// The pacer's priority classes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// Never delayed.
    Control,
    /// The base layer and its repairs.
    Base,
    /// Higher layers.
    Enhancement,
}

/// What the peer asks of its link. Rates count whole IP packets.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct LinkLoad {
    /// The mean rate of the subscriptions that children hold.
    pub granted: Bitrate,
    /// Media that waits for the pacer.
    pub backlog_bytes: u64,
    /// Whether bids were refused or children shed recently.
    pub is_in_demand: bool,
    /// Whether the peer relays, and has a parent to send padding to.
    pub may_relay: bool,
    /// The user's limit on the send rate.
    pub max_upload: Option<Bitrate>,
    /// The mean rate of the stripes that have a parent.
    pub subscribed: Bitrate,
    /// The cumulative rate of the lowest layer that is not fully subscribed, if there is one.
    pub next_layer: Option<Bitrate>,
}

/// The uplink that media may use, after this peer's control traffic.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct UplinkBudget {
    /// A bid is admitted while the granted rate stays at or below this.
    pub admission_limit: Bitrate,
    /// Children are shed while the granted rate is above this.
    pub shedding_limit: Bitrate,
}

/// A receiver's feedback to the neighbour that asked for it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    sequence: u8,
}

impl Report {
    /// Replaces the reported delays by values drawn from `random`.
    #[cfg(feature = "fault-injection")]
    pub fn falsify(&mut self, random: &mut fastrand::Rng) {}
}

/// The measurement state of one neighbour.
#[derive(Debug, Clone, Default)]
pub struct LinkPath {
    report_deadline: Option<Instant>,
}

impl LinkPath {
    /// Returns when [`Link::take_report`] is due. Only [`Link::handle_packet`] sets a deadline.
    pub fn get_report_deadline(&self) -> Option<Instant> {
        self.report_deadline
    }
}

/// One peer's estimates of its own uplink and downlink, and the gate of its pacer.
#[derive(Debug, Clone)]
pub struct Link {
    rate: Bitrate,
    drain_time: Instant,
}

impl Link {
    /// The interval between calls of [`Self::update`].
    pub const UPDATE_INTERVAL: Duration = Duration::from_millis(100);

    /// Returns a link that has measured nothing.
    pub fn new(now: Instant) -> Self {
        Self { rate: Bitrate::from_kbps(1_000), drain_time: now }
    }

    /// Accounts for a packet that is sent now, and returns its stamp.
    pub fn stamp_packet(
        &mut self,
        now: Instant,
        path: &mut LinkPath,
        wire_bytes: usize,
        kind: PacketKind,
    ) -> Stamp {
        self.handle_unstamped_packet(now, wire_bytes);
        Stamp::default()
    }

    /// Accounts for a packet that is sent now outside a session.
    pub fn handle_unstamped_packet(&mut self, now: Instant, wire_bytes: usize) {
        self.drain_time = self.drain_time.max(now) + self.rate.get_transfer_time(wire_bytes as u64);
    }

    /// Measures a received packet. Losses are found from the stamps' sequence numbers.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        path: &mut LinkPath,
        stamp: Stamp,
        wire_bytes: usize,
        is_media: bool,
    ) {
    }

    /// Returns the pending report for `path`, if there is one, and clears its deadline.
    pub fn take_report(&mut self, now: Instant, path: &mut LinkPath) -> Option<Report> {
        None
    }

    /// Applies a neighbour's report. This can move the result of [`Self::get_send_time`].
    pub fn handle_report(&mut self, now: Instant, path: &mut LinkPath, report: &Report) {}

    /// Returns the earliest time for the next packet; a time up to `now` means at once.
    ///
    /// `is_continuation` says that the packet continues the burst of the previous media packet.
    /// The result can move with each packet sent, each report and each update.
    pub fn get_send_time(
        &self,
        now: Instant,
        priority: Priority,
        is_continuation: bool,
    ) -> Instant {
        if priority == Priority::Control {
            now
        } else {
            self.drain_time - Duration::from_millis(30)
        }
    }

    /// Returns the size of a padding packet to send at once, past the pacer's gate.
    ///
    /// Call it after each update until it returns `None`, and spread the packets over the parents.
    pub fn poll_padding(&mut self, now: Instant) -> Option<usize> {
        None
    }

    /// Updates the estimates. Call it every [`Self::UPDATE_INTERVAL`].
    pub fn update(&mut self, now: Instant, load: &LinkLoad) {
        self.rate = self.rate.max(load.granted * 2);
    }

    /// Returns the estimated uplink capacity.
    pub fn get_uplink_capacity(&self) -> Bitrate {
        self.rate
    }

    /// Returns the uplink that children may hold.
    pub fn get_uplink_budget(&self) -> UplinkBudget {
        UplinkBudget { admission_limit: self.rate.scale_by(0.9), shedding_limit: self.rate }
    }

    /// Returns the smoothed queueing delay on the uplink.
    pub fn get_uplink_queue_delay(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns the estimated downlink capacity, which is a lower bound on a fast link.
    pub fn get_downlink_capacity(&self) -> Bitrate {
        Bitrate::ZERO
    }

    /// Returns the highest mean rate to subscribe to. The base layer is exempt from it.
    pub fn get_downlink_limit(&self) -> Bitrate {
        Bitrate::MAX
    }

    /// Returns whether this peer's own downlink explains late or missing packets.
    pub fn is_downlink_congested(&self, now: Instant) -> bool {
        false
    }
}

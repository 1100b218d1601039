//! The supplying side of a peer without a feed.

use super::Relay;
use crate::connection::{Connection, DORMANT_SILENCE_ALLOWANCE, Endpoint};
use crate::delivery::StreamState;
use crate::parameters::NEIGHBOUR_SAMPLE_COUNT;
use crate::session::SessionId;
use crate::wire::Advertisement;
use crate::{Duration, Instant, Suite};

/// A dormant origin spreads each train over this many viewers, up to this much padding in all.
const PADDING_RECEIVER_COUNT: usize = 8;
const MAX_ORIGIN_PROBE_BYTES: u64 = 600_000;

impl Relay {
    /// Keeps the children, and opens each stripe that the role offers although no segment arrives.
    pub fn start_dormancy<S: Suite>(
        &mut self,
        endpoint: &Endpoint<S>,
        stream: &mut StreamState<S>,
    ) {
        stream.start_dormancy();
        self.allocator.set_credit_extension(DORMANT_SILENCE_ALLOWANCE);
        self.dormant_since_probe_bytes = endpoint.get_counters().sent.probe;
    }

    /// Expects every stripe from `first_chunk` on, and a parent's base segment within `base_lag`.
    pub fn end_dormancy<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &mut StreamState<S>,
        now: Instant,
        first_chunk: u32,
        base_lag: Option<Duration>,
    ) {
        stream.end_dormancy(now, base_lag);
        endpoint.end_dormancy(now);
        self.allocator.set_credit_extension(Duration::ZERO);
        self.availability.expect_chunk(first_chunk);
    }

    /// Returns the bytes of padding that the peer has sent in its present dormancy.
    pub fn count_dormant_probe_bytes<S: Suite>(&self, endpoint: &Endpoint<S>) -> u64 {
        endpoint.get_counters().sent.probe - self.dormant_since_probe_bytes
    }

    /// Returns the viewers whose reports measure a dormant origin's uplink. Only those that relay
    /// receive padding.
    pub fn sample_padding_receivers<S: Suite>(
        &self,
        endpoint: &Endpoint<S>,
        random: &mut fastrand::Rng,
    ) -> Vec<SessionId> {
        if self.count_dormant_probe_bytes(endpoint) >= MAX_ORIGIN_PROBE_BYTES {
            return Vec::new();
        }
        (endpoint.get_connections().sample(random, NEIGHBOUR_SAMPLE_COUNT))
            .map(Connection::get_id)
            .filter(|&id| self.neighbours.is_relaying(id))
            .take(PADDING_RECEIVER_COUNT)
            .collect()
    }

    /// Stores the `advertisement` of `id`. A connection is dormant while both of its peers are.
    pub(super) fn handle_advertisement<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        id: SessionId,
        mut advertisement: Advertisement,
    ) {
        let is_dormant = stream.is_dormant() && advertisement.is_dormant;
        // The neighbour must know before the first long silence.
        if endpoint.set_dormant(now, id, is_dormant) {
            self.send_advertisement(endpoint, stream, now, id);
        }
        if advertisement.is_dormant && stream.has_established_feed(now) {
            advertisement.withdraw_stripes();
        }
        self.neighbours.set_advertisement(now, id, advertisement);
    }
}

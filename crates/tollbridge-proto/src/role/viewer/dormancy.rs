//! When a viewer becomes dormant, and how it resumes. `docs/protocol.md` describes that state.

use super::Viewer;
use crate::connection::Endpoint;
use crate::delivery::StreamState;
use crate::stream::Segment;
use crate::wire::Pong;
use crate::{Instant, LAYER_COUNT, Suite};

impl Viewer {
    pub(super) fn update_dormancy<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &mut StreamState<S>,
        now: Instant,
    ) {
        self.try_start_dormancy(endpoint, stream, now);
        // A viewer that has played keeps its layers, since those fit its downlink.
        if stream.is_dormant() && (!self.playback.has_started() || self.server.is_some()) {
            let is_relay = self.relay.is_relaying_allowed(endpoint);
            self.receiver.set_dormant_layer_count(if is_relay { LAYER_COUNT } else { 1 });
        }
    }

    /// Becomes dormant if no origin has had the feed for a playout delay.
    fn try_start_dormancy<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &mut StreamState<S>,
        now: Instant,
    ) {
        if stream.is_dormant()
            || !stream.lacks_feed(now)
            || !self.membership.is_feed_absent()
            || self.playback.is_ended()
        {
            return;
        }
        // An origin that has just started does not know yet whether there is a feed.
        let primary = self.membership.get_primary_origin();
        let advertisement = primary.and_then(|id| self.relay.neighbours.get_advertisement(id));
        if advertisement.is_some_and(|own| !own.is_dormant) {
            return;
        }
        if stream.discard_borrowed_clock() {
            self.reset_stripe_state();
        }
        self.receiver.start_dormancy(&mut self.random);
        self.receiver.request_round(now);
        self.membership.set_dormant(now, true);
        self.relay.start_dormancy(endpoint, stream);
    }

    /// Resumes with the verified `segment`, whose chunk also gives the time if no origin has.
    pub(super) fn resume_with_segment<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &mut StreamState<S>,
        now: Instant,
        segment: &Segment,
    ) {
        let header = segment.get_header();
        let lag = self.relay.availability.get_expected_lag(segment.get_stripe());
        stream.borrow_clock(now, header, lag);
        let deadlines = stream.get_deadlines(now);
        let Some(deadlines) = deadlines.filter(|own| header.chunk >= own.get_first_useful_chunk())
        else {
            return;
        };
        let first_chunk = match header.is_keyframe() {
            true => header.chunk,
            false => deadlines.get_first_chunk_within(stream.get_horizon() / 2).min(header.chunk),
        };
        self.resume(endpoint, stream, now, first_chunk);
    }

    /// Resumes because `pong` shows a live feed, of which no segment has arrived yet.
    pub(super) fn resume_with_pong<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &mut StreamState<S>,
        now: Instant,
        pong: &Pong,
    ) {
        let first_chunk = self.playback.select_start(stream, now, pong);
        self.resume(endpoint, stream, now, first_chunk);
    }

    fn resume<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &mut StreamState<S>,
        now: Instant,
        first_chunk: u32,
    ) {
        let base_lag =
            self.receiver.get_parent(0).map(|_| self.relay.availability.get_expected_lag(0));
        self.receiver.end_dormancy(now, first_chunk);
        self.membership.set_dormant(now, false);
        self.relay.end_dormancy(endpoint, stream, now, first_chunk, base_lag);
        // A parent stays silent until it learns that this viewer expects its heartbeats.
        for id in self.receiver.list_parents() {
            self.relay.send_advertisement(endpoint, stream, now, id);
        }
    }
}

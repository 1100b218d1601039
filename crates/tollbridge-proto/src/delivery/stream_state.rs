//! The stream as one peer has it: the clock, and the segments between playout and publication.

use std::sync::Arc;

use super::dormancy::{BorrowedClock, Dormancy};
use super::{BaseLayer, UploadScheduler};
use crate::clock::StreamClock;
use crate::parameters::{BASE_MISS_TIMEOUT, Deadlines, MAX_HORIZON, get_layers_wire_rate};
use crate::session::SessionId;
use crate::stream::{
    self, ChunkHeader, InsertOutcome, Layout, Segment, SegmentStore, VerifyingKey,
};
use crate::wire::Block;
use crate::{Bitrate, Counters, Duration, Instant, Status, Suite};

/// Chunks that the store keeps on either side of the useful ones, for the error of the clock.
const WINDOW_MARGIN_CHUNK_COUNT: u32 = 6;
/// A downlink with less than this beyond the base layer has no room for children's feedback.
const MIN_RELAY_HEADROOM: Bitrate = Bitrate::from_kbps(170);

/// Keeps the store's window and timeline in step with the clock.
pub struct StreamState<S: Suite> {
    store: SegmentStore<S>,
    clock: StreamClock,
    playout_delay: Duration,
    /// The overdue chunks that the store keeps.
    history_chunk_count: u32,
    /// When the last base segment was verified or published.
    base_received_at: Option<Instant>,
    dormancy: Dormancy,
    borrowed_clock: Option<BorrowedClock>,
}

impl<S: Suite> StreamState<S> {
    pub fn new(verifying_key: VerifyingKey, playout_delay: Duration) -> Self {
        Self {
            store: SegmentStore::new(verifying_key),
            clock: StreamClock::default(),
            playout_delay,
            history_chunk_count: WINDOW_MARGIN_CHUNK_COUNT,
            base_received_at: None,
            dormancy: Dormancy::default(),
            borrowed_clock: None,
        }
    }

    pub fn get_store(&self) -> &SegmentStore<S> {
        &self.store
    }

    pub fn get_clock(&self) -> &StreamClock {
        &self.clock
    }

    /// A new reading takes effect in [`apply_clock`](Self::apply_clock).
    pub fn get_clock_mut(&mut self) -> &mut StreamClock {
        &mut self.clock
    }

    /// Keeps at least `chunk_count` overdue chunks from now on.
    pub fn extend_history(&mut self, chunk_count: u32) {
        self.history_chunk_count = self.history_chunk_count.max(chunk_count);
    }

    pub fn get_playout_delay(&self) -> Duration {
        self.playout_delay
    }

    /// Returns whether a downlink of `capacity` barely holds the base layer.
    pub fn is_slow_downlink(&self, capacity: Bitrate) -> bool {
        capacity < get_layers_wire_rate(&self.get_layout(), 1) + MIN_RELAY_HEADROOM
    }

    pub fn get_horizon(&self) -> Duration {
        self.playout_delay.min(MAX_HORIZON)
    }

    /// Returns the deadlines at `now`, once the clock is synchronized or borrowed. A dormant peer
    /// without a clock has those of time 0.
    pub fn get_deadlines(&self, now: Instant) -> Option<Deadlines> {
        let stream_time = (self.clock.get_time(now))
            .or_else(|| Some(self.borrowed_clock?.get_time(now)))
            .or(self.is_dormant().then_some(Duration::ZERO))?;
        Some(Deadlines { stream_time, playout_delay: self.playout_delay })
    }

    /// Returns the layout of the newest chunk. Until one arrives, only stripe 0 is used, which the
    /// default layout shares with any other.
    pub fn get_layout(&self) -> Layout {
        self.store.get_newest_layout().unwrap_or_default()
    }

    /// Returns the time since the last base segment, or the maximum before the first.
    pub fn get_base_age(&self, now: Instant) -> Duration {
        self.base_received_at.map_or(Duration::MAX, |received_at| now - received_at)
    }

    pub fn get_base_layer(&self, now: Instant) -> BaseLayer {
        let max_age = match self.dormancy {
            Dormancy::Dormant => Duration::ZERO,
            Dormancy::Resumed { base_due_at: Some(due_at), .. } => now - due_at,
            Dormancy::Resumed { .. } | Dormancy::Never => Duration::MAX,
        };
        BaseLayer::new(self.get_base_age(now).min(max_age), self.get_horizon())
    }

    /// Returns whether an origin has reported chunks for longer after the last base segment than a
    /// parent takes to pass one on. The publisher is then not the cause of the gap.
    pub fn is_behind_feed(&self, now: Instant) -> bool {
        self.get_base_layer(now).age - self.clock.get_feed_age(now) > BASE_MISS_TIMEOUT
    }

    /// Moves the store to the chunks between playout and publication, and drops the transfers that
    /// would arrive too late.
    pub fn advance_window(&mut self, now: Instant, uploads: &mut UploadScheduler) {
        let deadlines = self.get_deadlines(now).filter(|_| !self.awaits_clock());
        let Some(deadlines) = deadlines else { return };
        let first_chunk = deadlines.get_first_useful_chunk();
        uploads.cancel_expired_transfers(first_chunk);
        self.store.set_window(
            first_chunk.saturating_sub(self.history_chunk_count),
            deadlines.get_live_chunk().saturating_add(WINDOW_MARGIN_CHUNK_COUNT),
        );
    }

    /// Applies a new reading of the clock. Returns whether it has jumped to another timeline, after
    /// which the role must drop all state that holds a chunk number.
    pub fn apply_clock(&mut self, now: Instant, uploads: &mut UploadScheduler) -> bool {
        let has_jumped = self.clock.take_jump() | self.check_borrowed_clock(now);
        if has_jumped {
            self.store.clear_segments();
            uploads.cancel_all_transfers();
        }
        let borrowed_timeline = self.borrowed_clock.map(|clock| clock.timeline);
        self.store.set_timeline(self.clock.get_timeline().or(borrowed_timeline));
        self.advance_window(now, uploads);
        has_jumped
    }

    /// Stores a block from `id`, and counts the outcome.
    pub fn insert_block(
        &mut self,
        now: Instant,
        id: SessionId,
        block: &Block<'_>,
        counters: &mut Counters,
    ) -> InsertOutcome {
        let newest_chunk = self.store.get_newest_header().map(|header| header.chunk);
        let stored = stream::Block {
            chunk: block.chunk,
            stripe: block.stripe.into(),
            index: block.index.into(),
            block_count: block.block_count.into(),
            bytes: block.body,
        };
        let outcome = self.store.insert_block(now, id.get_index() as u32, stored);
        match &outcome {
            InsertOutcome::Pending => {}
            InsertOutcome::Complete(segment) => {
                tracing::debug!(session = id.get_index(), block.stripe, block.chunk, "verified");
                self.record_arrival(now, segment, newest_chunk);
            }
            InsertOutcome::Corrupt { .. } | InsertOutcome::Malformed => {
                counters.corrupt_segment_count += 1
            }
            _ => counters.unused_block_count += 1,
        }
        outcome
    }

    /// Verifies and stores a segment that has arrived whole.
    pub fn insert_fetched_segment(&mut self, now: Instant, segment: Segment) -> InsertOutcome {
        let newest_chunk = self.store.get_newest_header().map(|header| header.chunk);
        let outcome = self.store.verify_and_insert(now, segment);
        if let InsertOutcome::Complete(segment) = &outcome {
            self.record_arrival(now, segment, newest_chunk);
        }
        outcome
    }

    /// Stores a segment that this peer has signed.
    pub fn insert_segment(&mut self, now: Instant, segment: &Arc<Segment>) {
        self.store.insert_segment(now, Arc::clone(segment));
        self.record_segment(now, segment);
    }

    /// Drops the incomplete segments from `id`.
    pub fn remove_source(&mut self, id: SessionId) {
        self.store.remove_source(id.get_index() as u32);
    }

    pub fn complete_status(&self, now: Instant, status: &mut Status) {
        let layout = self.store.get_newest_layout();
        status.stream_time_ms = self.clock.get_time(now).map(Duration::as_millis);
        status.base_age_ms = self.base_received_at.map(|time| (now - time).as_millis());
        status.layer_kbps = layout.map(|layout| layout.get_cumulative_kbps()).unwrap_or_default();
    }

    /// Records a verified `segment`, before which `newest_chunk` was the newest.
    fn record_arrival(&mut self, now: Instant, segment: &Arc<Segment>, newest_chunk: Option<u32>) {
        // A block that has waited in a paused process's socket says nothing about the feed.
        let is_useful = (self.get_deadlines(now))
            .is_some_and(|deadlines| segment.get_chunk() >= deadlines.get_first_useful_chunk());
        if is_useful && newest_chunk < Some(segment.get_chunk()) {
            self.clock.record_chunk(now);
        }
        self.record_segment(now, segment);
    }

    fn record_segment(&mut self, now: Instant, segment: &Arc<Segment>) {
        if segment.get_stripe() == 0 {
            self.base_received_at = Some(now);
        }
    }
}

/// Without a feed.
impl<S: Suite> StreamState<S> {
    /// See [`Dormancy`].
    pub fn is_dormant(&self) -> bool {
        self.dormancy == Dormancy::Dormant
    }

    /// Returns whether the peer has neither received nor heard of a chunk for a playout delay.
    pub fn lacks_feed(&self, now: Instant) -> bool {
        self.get_base_layer(now).age.min(self.clock.get_feed_age(now)) >= self.playout_delay
    }

    /// Returns whether the feed has run for so long that it has reached every tree that works.
    pub fn has_established_feed(&self, now: Instant) -> bool {
        let is_established = match self.dormancy {
            Dormancy::Never => true,
            Dormancy::Dormant => false,
            Dormancy::Resumed { resumed_at, .. } => now - resumed_at > self.get_horizon() / 2,
        };
        is_established && !self.lacks_feed(now)
    }

    pub fn start_dormancy(&mut self) {
        self.dormancy = Dormancy::Dormant;
    }

    /// With a `base_lag`, the base layer counts as flowing for that long.
    pub fn end_dormancy(&mut self, now: Instant, base_lag: Option<Duration>) {
        let base_due_at = base_lag.map(|lag| now + lag);
        self.dormancy = Dormancy::Resumed { resumed_at: now, base_due_at };
    }

    /// Lets a dormant viewer without any clock store the blocks of `chunk`.
    pub fn admit_chunk(&mut self, chunk: u32) {
        if self.awaits_clock() && !self.store.get_window().contains(&chunk) {
            let margin = WINDOW_MARGIN_CHUNK_COUNT;
            self.store.set_window(chunk.saturating_sub(margin), chunk.saturating_add(margin));
        }
    }

    /// Gives such a viewer the clock on which the verified chunk of `header` is `lag` old.
    pub fn borrow_clock(&mut self, now: Instant, header: &ChunkHeader, lag: Duration) {
        if self.awaits_clock() {
            self.borrowed_clock = Some(BorrowedClock::new(now, header, lag));
            self.store.set_timeline(Some(header.epoch.timeline));
        }
    }

    /// Returns whether the store may hold the segments of an earlier broadcast.
    pub fn has_borrowed_clock(&self) -> bool {
        self.borrowed_clock.is_some()
    }

    /// Drops a borrowed clock with its segments, and returns whether there was one.
    pub fn discard_borrowed_clock(&mut self) -> bool {
        let had_clock = self.borrowed_clock.take().is_some();
        if had_clock {
            self.store.set_timeline(None);
            self.store.clear_segments();
        }
        had_clock
    }

    fn awaits_clock(&self) -> bool {
        self.is_dormant() && self.clock.get_timeline().is_none() && self.borrowed_clock.is_none()
    }

    /// Ends a borrowed clock once there is a synchronized one, and returns whether they disagree.
    fn check_borrowed_clock(&mut self, now: Instant) -> bool {
        let Some(report) = self.clock.get_report(now) else { return false };
        (self.borrowed_clock.take())
            .is_some_and(|clock| !clock.matches_clock(now, report.timeline, report.stream_time))
    }
}

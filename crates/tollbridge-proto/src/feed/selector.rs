//! An origin's choice of publisher.

use super::{EPOCH_TIMEOUT, EpochState, FeedStatus};
use crate::session::SessionId;
use crate::stream::{ChunkHeader, Epoch};
use crate::{Instant, StreamClock};

/// Follows one publisher until its epoch falls silent or a greater live epoch appears.
#[derive(Debug, Default)]
pub struct PublisherSelector {
    publisher: Option<SessionId>,
    /// The epoch that was followed last. It outlives the session of its publisher.
    epoch: Option<Epoch>,
}

impl PublisherSelector {
    /// Returns the only session from which the origin accepts chunks.
    pub fn get_publisher(&self) -> Option<SessionId> {
        self.publisher
    }

    /// Handles the `status` of the publisher `id`, and returns the answer. The followed publisher
    /// sets `clock`. `newest_header` is that of the origin's store.
    pub fn handle_status(
        &mut self,
        now: Instant,
        id: SessionId,
        status: &FeedStatus,
        clock: &mut StreamClock,
        newest_header: Option<&ChunkHeader>,
    ) -> FeedStatus {
        if let Some((epoch, state)) = status.epoch
            && let Some((sent_at, report)) = status.get_earliest_send_time(now).zip(status.clock)
        {
            let is_displaced =
                |(followed, followed_state)| followed_state != EpochState::Live || followed < epoch;
            let is_new = self.epoch != Some(epoch)
                && state != EpochState::Silent
                && self.get_epoch_state(now, clock, newest_header).is_none_or(is_displaced);
            if is_new || (self.epoch == Some(epoch) && state != EpochState::Silent) {
                (self.publisher, self.epoch) = (Some(id), Some(epoch));
                clock.follow_report(now, sent_at, &report);
            }
            if is_new {
                // From here on, only chunks that arrive keep the epoch live.
                clock.record_chunk(now);
            }
        }
        FeedStatus {
            sent_at: now - Instant::ZERO,
            echo: Some(status.sent_at),
            clock: clock.get_report(now),
            epoch: self.get_epoch_state(now, clock, newest_header),
        }
    }

    /// Forgets the session `id`, which has ended.
    pub fn remove_session(&mut self, id: SessionId) {
        self.publisher.take_if(|publisher| *publisher == id);
    }

    fn get_epoch_state(
        &self,
        now: Instant,
        clock: &StreamClock,
        newest_header: Option<&ChunkHeader>,
    ) -> Option<(Epoch, EpochState)> {
        let epoch = self.epoch?;
        let state = match newest_header {
            Some(header) if header.epoch == epoch && header.is_last => EpochState::Ended,
            _ if clock.get_feed_age(now) < EPOCH_TIMEOUT => EpochState::Live,
            _ => EpochState::Silent,
        };
        Some((epoch, state))
    }
}

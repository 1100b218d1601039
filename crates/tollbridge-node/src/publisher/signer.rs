//! The loop that signs a source's chunks for as long as the origins permit it.

use pollster::block_on;
use tollbridge_proto::audience::LayerRateController;
use tollbridge_proto::stream::{ChunkHeader, Epoch, get_chunk_time, sign_chunk};
use tollbridge_proto::{
    CHUNK_DURATION, Duration, EndState, Instant, LAYER_COUNT, Phase, SigningPermission,
    SigningState, SourceState, StandardSuite,
};

use super::{ChunkSource, PublishError, Publisher, Schedule, SourceOutput};
use crate::{NodeHandle, NodeStopped, read_clock, sleep_until};

/// The time for which a chunk waits for a pending permission. The encoder buffers this much.
const MAX_PENDING_DURATION: Duration = Duration::from_millis(400);
const PENDING_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The time for which a publisher repeats an end that no origin confirms.
const END_TIMEOUT: Duration = Duration::from_secs(30);

type Payloads = Box<[Vec<u8>; LAYER_COUNT]>;

pub(super) struct Signer<'a> {
    /// Its schedule and its layout are kept current.
    publisher: Publisher,
    node: &'a NodeHandle,
    source: &'a mut dyn ChunkSource,
    /// A chunk whose successor is not due before this time is the last.
    ends_at: Instant,
    /// The lowest number that the source has not used on the current schedule.
    next_chunk: u32,
    has_source_ended: bool,
    /// Whether the source has ended while another publisher may have been live behind a split.
    is_end_deferred: bool,
    /// The epoch for whose start a keyframe has been requested.
    requested_epoch: Option<Epoch>,
    /// The chunks that were dropped as late or repeated since the last published one.
    dropped_count: u64,
    published_chunk: Option<u32>,
    rate_controller: LayerRateController,
}

impl<'a> Signer<'a> {
    pub fn new(
        publisher: Publisher,
        node: &'a NodeHandle,
        source: &'a mut dyn ChunkSource,
    ) -> Self {
        Self {
            ends_at: publisher.schedule.first_chunk_at
                + publisher.duration.unwrap_or(Duration::MAX),
            next_chunk: publisher.schedule.first_chunk,
            has_source_ended: false,
            is_end_deferred: false,
            requested_epoch: None,
            dropped_count: 0,
            published_chunk: None,
            rate_controller: LayerRateController::new(publisher.layout, read_clock()),
            publisher,
            node,
            source,
        }
    }

    /// Runs until the broadcast or the source has ended, or the node has stopped.
    pub fn run(mut self) -> Result<(), PublishError> {
        loop {
            let chunk = self.wait_for_chunk()?;
            let header = chunk.as_ref().map(|(header, _)| header);
            let Ok((state, schedule)) = self.wait_for_permission(header) else {
                return Ok(());
            };
            let (permission, is_last) =
                (state.permission, header.is_some_and(|header| header.is_last));
            if is_last && (state.is_rival_live || state.is_standby) {
                return self.finish_broadcast();
            }
            if is_last && state.is_owner_hidden {
                self.defer_end();
            }
            let epoch = header.and_then(|header| self.select_epoch(header, permission, &schedule));
            if let Some((epoch, (header, payloads))) = epoch.zip(chunk)
                && self.publish_chunk(&ChunkHeader { epoch, ..header }, &payloads)?
            {
                if permission == SigningPermission::Start(epoch) {
                    tracing::info!(first_chunk = header.chunk, epoch = epoch.number, "publishing");
                }
                if state.is_rival_live {
                    self.source.request_keyframe();
                }
                if is_last {
                    tracing::info!(chunk = header.chunk, "published the last chunk");
                    return self.finish_broadcast();
                }
                continue;
            }
            match permission {
                SigningPermission::Ended => {
                    tracing::info!("another publisher has ended the broadcast");
                    return self.finish_broadcast();
                }
                SigningPermission::Denied if is_last && !self.is_end_deferred => {
                    return self.finish_broadcast();
                }
                SigningPermission::Continue(_) => continue,
                SigningPermission::Start(epoch) => {
                    if self.requested_epoch.replace(epoch) != Some(epoch) {
                        self.source.request_keyframe();
                    }
                }
                SigningPermission::Pending | SigningPermission::Denied => {
                    self.requested_epoch = None
                }
            }
            (self.publisher.schedule, self.next_chunk) = (schedule, schedule.first_chunk);
            self.source.set_schedule(schedule);
            if self.publisher.adapts_layer_rates
                && let Some(layout) =
                    self.rate_controller.follow_layout(read_clock(), state.live_layout)
            {
                self.source.set_layout(layout)?;
            }
        }
    }

    /// Replaces the source by empty last chunks, which the node refuses until the end is safe.
    fn defer_end(&mut self) {
        self.has_source_ended = true;
        if !std::mem::replace(&mut self.is_end_deferred, true) {
            tracing::warn!(
                "the source has ended, but an origin that may have another publisher does not answer; \
                 the broadcast ends once it does, or with POST /end"
            );
        }
    }

    /// Returns the source's next chunk, an empty last chunk, or `None` for an interval without one.
    fn wait_for_chunk(&mut self) -> Result<Option<(ChunkHeader, Payloads)>, PublishError> {
        if self.node.is_end_requested() {
            self.source.request_end();
        }
        let output = match self.has_source_ended {
            true => SourceOutput::End,
            false => self.source.wait_for_output()?,
        };
        let ingest_status = self.source.get_ingest_status();
        let source = SourceState {
            has_chunk: matches!(output, SourceOutput::Chunk(..)),
            is_picture_frozen: self.source.is_picture_frozen(),
            is_input_faulty: ingest_status.as_ref().is_some_and(|status| status.fault.is_some()),
            priority: self.node.get_priority(),
            buffered_duration: Duration::from_millis(
                ingest_status.as_ref().map_or(0, |status| status.delay_ms.into()),
            ),
        };
        self.node.set_ingest_status(ingest_status);
        // The next request shows that the node has stopped.
        let _ = block_on(self.node.access_peer(move |peer, now| peer.record_source(now, source)));
        let schedule = self.publisher.schedule;
        let is_last = |chunk| schedule.get_publication_time(chunk) + CHUNK_DURATION >= self.ends_at;
        let due_chunk = schedule.get_due_chunk(read_clock()).max(self.next_chunk);
        let (header, payloads) = match output {
            SourceOutput::Chunk(header, payloads) => (
                ChunkHeader { is_last: header.is_last || is_last(header.chunk), ..header },
                payloads,
            ),
            SourceOutput::Idle if !is_last(due_chunk) => return Ok(None),
            SourceOutput::Idle | SourceOutput::End => {
                self.has_source_ended = true;
                sleep_until(schedule.get_publication_time(due_chunk));
                let header = ChunkHeader {
                    chunk: due_chunk,
                    epoch: Epoch::default(),
                    publication_time: get_chunk_time(due_chunk),
                    layout: self.publisher.layout,
                    switch_mask: 0,
                    is_last: true,
                };
                (header, Box::default())
            }
        };
        (self.publisher.layout, self.next_chunk) = (header.layout, header.chunk.saturating_add(1));
        Ok(Some((header, payloads)))
    }

    /// Returns the signing state for the chunk with `header`, and the schedule of the node's clock.
    fn wait_for_permission(
        &self,
        header: Option<&ChunkHeader>,
    ) -> Result<(SigningState, Schedule), NodeStopped> {
        let deadline = header.map_or(Instant::ZERO, |header| {
            self.publisher.schedule.get_publication_time(header.chunk) + MAX_PENDING_DURATION
        });
        loop {
            let (now, state) = block_on(self.node.get_signing_state())?;
            if state.permission != SigningPermission::Pending || now >= deadline {
                return Ok((state, Schedule::from_stream_time(now, state.stream_time)));
            }
            sleep_until(now + PENDING_POLL_INTERVAL);
        }
    }

    /// Returns the epoch in which to sign the chunk with `header`, or `None` to drop the chunk.
    fn select_epoch(
        &mut self,
        header: &ChunkHeader,
        permission: SigningPermission,
        schedule: &Schedule,
    ) -> Option<Epoch> {
        let lateness = read_clock() - self.publisher.schedule.get_publication_time(header.chunk);
        let playout_delay = self.node.get_playout_delay();
        let (epoch, max_lateness) = match permission {
            SigningPermission::Continue(_) if Some(header.chunk) <= self.published_chunk => {
                // The node refuses it too, which keeps two contents from sharing an identity.
                self.record_drop(header, lateness, "the source has repeated its number");
                return None;
            }
            SigningPermission::Continue(epoch) => (epoch, playout_delay),
            SigningPermission::Start(epoch)
                if self.publisher.schedule.is_aligned_with(schedule)
                    && (header.is_keyframe() || header.is_last) =>
            {
                (epoch, playout_delay / 2)
            }
            _ => return None,
        };
        if lateness >= max_lateness {
            self.record_drop(header, lateness, "the source is behind its schedule");
            return None;
        }
        Some(epoch)
    }

    /// Logs the first of a run of dropped chunks.
    fn record_drop(&mut self, header: &ChunkHeader, lateness: Duration, reason: &str) {
        if self.dropped_count == 0 {
            let (chunk, lateness_ms) = (header.chunk, lateness.as_millis());
            tracing::warn!(chunk, lateness_ms, reason, "dropping chunks");
        }
        self.dropped_count += 1;
    }

    /// Returns whether the chunk was signed, and the node accepted it.
    fn publish_chunk(
        &mut self,
        header: &ChunkHeader,
        payloads: &Payloads,
    ) -> Result<bool, PublishError> {
        let is_published =
            match sign_chunk::<StandardSuite>(&self.publisher.signing_key, header, payloads) {
                Ok(segments) => block_on(self.node.publish_chunk(segments)) == Ok(true),
                Err(error) => {
                    tracing::warn!(%error, chunk = header.chunk, "dropped a chunk");
                    false
                }
            };
        if is_published {
            self.published_chunk = Some(header.chunk);
            if let dropped_count @ 1.. = std::mem::take(&mut self.dropped_count) {
                tracing::info!(dropped_count, chunk = header.chunk, "publishing again");
            }
        }
        if self.publisher.adapts_layer_rates && header.is_keyframe() {
            let audience = block_on(self.node.get_status()).audience;
            if let Some(layout) = self.rate_controller.propose_layout(read_clock(), &audience) {
                tracing::info!(layer_kbps = ?layout.get_cumulative_kbps(), "changing the rates");
                self.source.set_layout(layout)?;
            }
        }
        Ok(is_published)
    }

    /// Waits until an origin has stored the end, if the broadcast ends with this publisher.
    fn finish_broadcast(&self) -> Result<(), PublishError> {
        let (deadline, mut is_pending) = (read_clock() + END_TIMEOUT, false);
        loop {
            let state = block_on(self.node.get_signing_state());
            let is_standby = state.is_ok_and(|(_, state)| state.is_standby);
            match state.map(|(now, state)| (now, state.end)) {
                Ok((_, EndState::Confirmed)) => break,
                Ok((_, EndState::Received)) if is_standby => break,
                Ok((now, EndState::Pending | EndState::Received)) if now < deadline => {
                    is_pending = true;
                    sleep_until(now + PENDING_POLL_INTERVAL);
                }
                Ok((_, EndState::Received)) => return Err(PublishError::EndNotStored),
                Ok((_, EndState::None))
                    if block_on(self.node.get_status()).phase != Phase::Unreachable =>
                {
                    tracing::warn!(
                        "this standby's source has ended; the broadcast continues without it"
                    );
                    return Ok(());
                }
                Err(NodeStopped) if !is_pending => return Ok(()),
                _ => return Err(PublishError::Unreachable),
            }
        }
        // Origins may still request the last blocks, and those that lack the end learn it now.
        std::thread::sleep(self.node.get_playout_delay().into());
        Ok(())
    }
}

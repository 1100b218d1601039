//! The feed side of an origin: follows one publisher, repairs its pushes, and reports the feed's state.

use std::net::IpAddr;
use std::sync::Arc;

use crate::allocation::{Need, Supplier};
use crate::connection::{Endpoint, PeerKind};
use crate::delivery::{Availability, StreamState, StripePlan};
use crate::feed::{
    AudienceClock, EndLedger, FeedStatus, MeshReport, OutageDetector, PlaylistReport,
    PublisherSelector,
};
use crate::parameters::get_stripe_wire_rate;
use crate::receive::DownloadScheduler;
use crate::session::{PublicKey, SessionId};
use crate::stream::{InsertOutcome, Segment};
use crate::wire::{Advertisement, Block, ChunkMask, Message, Pong, Throttle};
use crate::{Bitrate, CHUNK_DURATION, Duration, Instant, Phase, Status, Suite};

/// An origin without a base segment for this long has no feed.
const FEED_TIMEOUT: Duration = Duration::from_millis(500);

pub struct OriginFeed {
    selector: PublisherSelector,
    audience_clock: AudienceClock,
    downloads: DownloadScheduler,
    outage_detector: OutageDetector,
    /// A wall clock reading, and when it was taken.
    unix_time: Option<(Instant, Duration)>,
    /// Whether viewers need the wall clock, to check each other's tokens.
    has_tokens: bool,
    playlist: Option<PlaylistReport>,
}

impl OriginFeed {
    pub fn new(has_tokens: bool, random: fastrand::Rng) -> Self {
        Self {
            has_tokens,
            selector: PublisherSelector::default(),
            audience_clock: AudienceClock::default(),
            downloads: DownloadScheduler::new(random),
            outage_detector: OutageDetector::default(),
            unix_time: None,
            playlist: None,
        }
    }

    pub fn set_unix_time(&mut self, now: Instant, unix_time: Duration) {
        self.unix_time = Some((now, unix_time));
        self.get_end_ledger_mut().own_unix_time = unix_time;
    }

    fn get_unix_time(&self, now: Instant) -> Option<Duration> {
        self.unix_time.map(|(read_at, unix_time)| unix_time + (now - read_at))
    }

    pub fn get_end_ledger_mut(&mut self) -> &mut EndLedger {
        self.selector.get_end_ledger_mut()
    }

    pub fn has_ended(&self, now: Instant) -> bool {
        self.selector.has_ended(now)
    }

    pub fn exchange_playlist_report(
        &mut self,
        now: Instant,
        playlist: Option<PlaylistReport>,
        udp_silence: Duration,
    ) -> MeshReport {
        self.playlist = playlist;
        self.build_mesh_report(now, udp_silence)
    }

    pub fn build_mesh_report(&self, now: Instant, udp_silence: Duration) -> MeshReport {
        self.selector.build_mesh_report(now, udp_silence)
    }

    /// Returns the session of the followed publisher.
    pub fn get_publisher(&self) -> Option<SessionId> {
        self.selector.get_publisher()
    }

    /// Returns when [`request_repairs`](Self::request_repairs) is next due.
    pub fn poll_timeout(&self) -> Instant {
        self.downloads.poll_timeout()
    }

    pub fn remove_session(&mut self, now: Instant, id: SessionId, key: PublicKey) {
        self.selector.remove_origin(now, key);
        self.selector.remove_session(id);
        self.downloads.remove_source(now, id);
    }

    /// Records that the clock of a viewer at `address` reads `stream_time`.
    pub fn record_viewer_time(&mut self, now: Instant, address: IpAddr, stream_time: Duration) {
        self.audience_clock.record_reading(now, address, stream_time);
    }

    /// Handles a message of the publisher `id`. Returns the segment that it completes, if any.
    pub fn handle_message<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &mut StreamState<S>,
        now: Instant,
        id: SessionId,
        message: Message<'_>,
        availability: &mut Availability,
    ) -> Option<Arc<Segment>> {
        match message {
            Message::Block(block) => {
                return self.handle_block(endpoint, stream, now, id, &block, availability);
            }
            Message::Decline { stripe, chunk, is_held } => {
                self.downloads.record_decline(now, id, (chunk, stripe.into()), is_held);
            }

            _ => {}
        }
        None
    }

    /// Handles a ping or a pong of the origin `id`.
    pub fn exchange_ends<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &mut StreamState<S>,
        now: Instant,
        id: SessionId,
        message: Message<'_>,
    ) {
        endpoint.renew_lease(now, id);
        match message {
            Message::Ping { sent_at } => {
                // A viewer's pong has last chunks that depend on the epoch that this origin follows.
                let ends = self.get_end_ledger_mut().list_reports(now);
                let ends = ends.into_iter().map(|end| (end, false)).collect();
                let signer = self.selector.get_live_signer(now, stream.get_clock());
                let unix_time = self.get_unix_time(now);
                let pong = Pong {
                    ends,
                    signer,
                    playlist: self.playlist,
                    unix_time,
                    ..self.build_pong(stream, now, sent_at)
                };
                endpoint.send_message(now, id, &Message::Pong(pong));
            }
            Message::Pong(pong) => {
                let key = *endpoint.get_connections()[id].get_key();
                self.selector.handle_pong(now, key, pong, stream.get_clock_mut());
            }
            _ => {}
        }
    }

    /// Returns the answer to a viewer's ping.
    pub fn build_viewer_pong<S: Suite>(
        &self,
        stream: &StreamState<S>,
        now: Instant,
        ping_sent_at: Duration,
    ) -> Pong {
        let mut pong = self.build_pong(stream, now, ping_sent_at);
        if pong.is_feed_stalled {
            pong.other_feeds = self.selector.list_other_feeds(now, pong.newest_chunk);
        }
        pong
    }

    /// Returns what the answers to a viewer's ping and to an origin's have in common.
    pub fn build_pong<S: Suite>(
        &self,
        stream: &StreamState<S>,
        now: Instant,
        ping_sent_at: Duration,
    ) -> Pong {
        let newest_header = stream.get_store().get_newest_header();
        let newest_chunk = newest_header.map_or(0, |header| header.chunk);
        let is_keyframe = |age: &u32| {
            let header = newest_chunk
                .checked_sub(*age)
                .and_then(|chunk| stream.get_store().get_header(chunk));
            header.is_some_and(|header| header.is_keyframe())
        };
        Pong {
            ping_sent_at,
            clock: stream.get_clock().get_report(now),
            unix_time: self.get_unix_time(now).filter(|_| self.has_tokens),
            is_feed_stalled: stream.get_base_age(now) > FEED_TIMEOUT,
            has_ended: self.selector.has_ended(now),
            ends: self.selector.list_ends(now),
            signer: None,
            playlist: None,
            other_feeds: Vec::new(),
            newest_chunk,
            keyframe_mask: (0..u32::BITS)
                .filter(is_keyframe)
                .fold(0, |mask, age| mask | (1 << age)),
            throttle: Throttle::NONE,
            sampling_interval: None,
        }
    }

    pub fn complete_status<S: Suite>(
        &self,
        stream: &StreamState<S>,
        now: Instant,
        status: &mut Status,
    ) {
        status.feed = self.selector.get_summary(now, stream.get_clock());
        status.phase = match stream.get_store().get_newest_header() {
            _ if self.selector.has_ended(now) => Phase::Ended,
            None => Phase::Joining,
            Some(_) if stream.get_base_age(now) > FEED_TIMEOUT * 3 => Phase::Stalled,
            Some(_) => Phase::Live,
        };
    }

    /// Drops all state that holds a chunk number.
    pub fn reset_chunk_state(&mut self, random: fastrand::Rng) {
        self.downloads = DownloadScheduler::new(random);
    }

    /// Answers the publisher `id`. The caller then applies the clock.
    pub fn answer_status<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &mut StreamState<S>,
        now: Instant,
        id: SessionId,
        status: &FeedStatus,
        has_egress: bool,
    ) {
        // The publisher is the only supplier, and a status shows that the requests were merely lost.
        self.downloads.reset_backoff(id);
        let origins = endpoint.get_directory().get_origins();
        self.selector.origin_ids = origins.iter().map(|origin| origin.key.into()).collect();
        let previous_count = self.selector.get_takeover_count();
        let mut answer = self.selector.handle_status(now, id, status, stream.get_clock_mut());
        if let Some(contact) = endpoint.get_contact(id)
            && previous_count != self.selector.get_takeover_count()
        {
            let epoch = answer.epoch.map(|(epoch, _)| epoch.number);
            tracing::info!(publisher = %contact.locator, epoch, "a new epoch has taken over");
        }
        let viewers = endpoint
            .get_connections()
            .iter()
            .filter(|other| other.get_kind() == PeerKind::Viewer)
            .filter_map(|viewer| endpoint.get_contact(viewer.get_id()))
            .map(|contact| contact.locator.get_address().ip());
        answer.audience_time =
            (status.clock.filter(|report| !report.is_settled)).and_then(|report| {
                self.audience_clock.get_correction(now, report.stream_time, viewers)
            });
        answer.layer_kbps =
            stream.get_store().get_newest_layout().map(|layout| layout.get_cumulative_kbps());
        let checked_chunk = status.checked_chunk.filter(|&chunk| {
            self.selector.is_expected(id, chunk) && stream.get_store().get_window().contains(&chunk)
        });
        answer.complete_layer_count = checked_chunk.map(|chunk| {
            let (header, mask) =
                (stream.get_store().get_header(chunk), stream.get_store().get_complete_mask(chunk));
            header.map_or(0, |header| header.layout.count_complete_layers(mask) as u8)
        });
        answer.split.origin_id = endpoint.get_local_key().into();
        answer.received_block_bytes = endpoint.get_connections()[id].received_block_bytes;
        answer.flags.has_outage = self.outage_detector.has_recent_outage(now);
        answer.flags.has_clients = has_egress
            || endpoint.get_connections().iter().any(|other| other.get_kind() == PeerKind::Viewer);
        endpoint.renew_lease(now, id);
        endpoint.send_message(now, id, &Message::FeedAnswer(Box::new(answer)));
    }

    fn handle_block<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &mut StreamState<S>,
        now: Instant,
        id: SessionId,
        block: &Block<'_>,
        availability: &mut Availability,
    ) -> Option<Arc<Segment>> {
        let (chunk, stripe) = (block.chunk, usize::from(block.stripe));
        self.outage_detector.record_block(now);
        if !self.selector.is_accepted(now, id, chunk) {
            return None;
        }
        let outcome = stream.insert_block(now, id, block, endpoint.get_counters_mut());
        // A block that has waited in a paused process's socket says nothing about the feed.
        if stream.get_deadlines(now).is_some_and(|d| chunk >= d.get_first_useful_chunk()) {
            // The stored segment may be that of the previous epoch.
            match stripe == 0 && stream.get_store().has_segment(chunk, stripe) {
                true => self.selector.record_chunk(now, chunk, stream.get_clock_mut()),
                false => self.selector.record_block(now, chunk),
            }
        }
        match outcome {
            InsertOutcome::Pending => {
                let is_last = block.index + 1 == block.block_count;
                let answer = self.downloads.record_block(
                    now,
                    id,
                    (chunk, stripe),
                    (true, u64::from(!is_last)),
                );
                if let Some(round_trip) = answer.round_trip {
                    endpoint.record_answer(now, id, round_trip);
                }
            }
            InsertOutcome::Complete(segment) => {
                if segment.get_header().is_last {
                    self.selector.record_last_chunk(now, chunk);
                }
                self.downloads.record_segment(now, chunk, stripe);
                let is_newest = availability.get_newest_chunk(stripe) < Some(chunk);
                let age = stream.get_deadlines(now).filter(|_| is_newest).map(|d| d.get_age(chunk));
                availability.record_segment(stripe, chunk, age);
                return Some(segment);
            }
            _ => {}
        }
        None
    }

    /// Requests from the publisher what its pushes have not delivered.
    pub fn request_repairs<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        availability: &Availability,
    ) {
        let Some(deadlines) = stream.get_deadlines(now) else { return };
        let (layout, publisher) = (stream.get_layout(), self.selector.get_publisher());
        let mut advertisement = Advertisement::default();
        advertisement.budget_kbps = u32::MAX;
        let plans: Vec<_> = (0..layout.get_stripe_count())
            .map(|stripe| {
                advertisement.set_lag(stripe, Duration::ZERO);
                let (rate, lag) =
                    (get_stripe_wire_rate(&layout, stripe), availability.get_expected_lag(stripe));
                let need = Need {
                    stripe,
                    value: 0,
                    rate,
                    subtree_size: 1,
                    expected_subtree_size: 1.0,
                    lag,
                };
                let request_age = lag + CHUNK_DURATION * 2;
                StripePlan {
                    parent_chunks: ChunkMask::ALL,
                    detects_sequence_gaps: false,
                    need,
                    first_chunk: 0,
                    parent: publisher,
                    push: None,
                    request_age,
                    may_pull: false,
                    is_hedged: false,
                }
            })
            .collect();
        // Without a feed, the missing chunks do not exist.
        let connection = publisher.and_then(|id| endpoint.get_connections().get(id));
        let has_feed = stream.get_base_age(now) < FEED_TIMEOUT || self.selector.is_signing(now);
        let mut supplier = connection.filter(|_| has_feed).map(|connection| Supplier {
            timeout: connection.get_round_trip().get_timeout(),
            spare: Bitrate::MAX,
            ..Supplier::new(connection.get_id(), &advertisement)
        });
        let schedule = self.downloads.schedule_requests(
            now,
            &deadlines,
            (stream.get_store(), &plans),
            supplier.as_mut_slice(),
            Some(u64::MAX),
        );
        for request in schedule.requests {
            endpoint.send_message(now, request.id, &request.to_message());
        }
    }
}

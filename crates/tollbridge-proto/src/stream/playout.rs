//! The decision, at each chunk's due time, of how many layers to play.

use std::sync::Arc;

use super::{ChunkHeader, Epoch, SegmentStore, StreamCrypto, get_chunk_at, get_chunk_time};
use crate::{Duration, Event, Instant, LAYER_COUNT, PlayedChunk, SkipReason};

/// A chunk that is overdue by more than this is not played.
const MAX_LATENESS: Duration = Duration::from_millis(250);
/// If no origin announces the last chunk of an ended broadcast or a bound on it, the playout ends
/// this long after the last that is known. It exceeds a publisher's buffered input.
const OPEN_END_TIMEOUT: Duration = Duration::from_secs(10);

/// Reports every chunk once and in order, from the first keyframe whose base layer is on time, or
/// from a call of [`start_skipping`](Self::start_skipping).
///
/// The position is a chunk number that only increments, so a correction of the stream clock can
/// delay a report or turn it into a skip, but cannot repeat or omit one. After a change to another
/// stream clock, the reported numbers continue, and so differ from the signed ones.
///
/// The epoch changes only at a keyframe. A broadcast that had ended at the first poll is ignored.
#[derive(Debug, Clone)]
pub struct Playout {
    playout_delay: Duration,
    max_layer_count: usize,
    sustained_layer_count: usize,
    /// The base chunks that must be held from a keyframe on, before playback starts with it.
    start_chunk_count: u32,
    /// Playback does not start before this chunk.
    min_start_chunk: u32,
    state: State,
    has_played: bool,
    /// The next chunk to report; while waiting, the oldest chunk that is still playable.
    next_chunk: u32,
    /// The reported number of a chunk minus its signed number, modulo 2^32.
    chunk_offset: u32,
    /// Number of layers that are unbroken since their switch points.
    decodable_layer_count: usize,
    /// The last chunk of this viewer's broadcast, as it was signed and as an origin announced it.
    /// No later broadcast changes either.
    signed_last_chunk: Option<u32>,
    announced_last_chunk: Option<u32>,
    open_last_chunk: Option<u32>,
    max_last_chunk: Option<u32>,
    /// The last chunk of a broadcast that had ended at the join.
    earlier_last_chunk: Option<u32>,
    /// The chunk that was being published at the first poll.
    joined_chunk: Option<u32>,
    /// The epoch of the last played chunk.
    epoch: Option<Epoch>,
    /// The first played chunk of `epoch`.
    epoch_start_chunk: u32,
    /// The epoch that played when an origin first reported the end, unless it started after that end.
    ended_epoch: Option<Epoch>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
    WaitingForKeyframe,
    Playing,
    /// The last chunk has been reported, and [`Event::Ended`] has not.
    Ending,
    Ended,
}

impl Playout {
    /// Creates a playout that reports each chunk `playout_delay` after its scheduled publication.
    pub fn new(playout_delay: Duration) -> Self {
        Self {
            playout_delay,
            max_layer_count: LAYER_COUNT,
            sustained_layer_count: LAYER_COUNT,
            start_chunk_count: 1,
            min_start_chunk: 0,
            state: State::WaitingForKeyframe,
            has_played: false,
            next_chunk: 0,
            chunk_offset: 0,
            decodable_layer_count: 0,
            signed_last_chunk: None,
            announced_last_chunk: None,
            open_last_chunk: None,
            max_last_chunk: None,
            earlier_last_chunk: None,
            joined_chunk: None,
            epoch: None,
            epoch_start_chunk: 0,
            ended_epoch: None,
        }
    }

    /// Continues with `next_chunk` of another stream clock, which is reported under the number that
    /// was next. Chunks are skipped until a keyframe of that clock is held.
    pub fn switch_clock(&mut self, next_chunk: u32) {
        let Self { max_layer_count, has_played, .. } = *self;
        let initial = Self { max_layer_count, has_played, ..Self::new(self.playout_delay) };
        match self.state {
            State::WaitingForKeyframe => *self = initial,
            State::Playing => {
                let chunk_offset = self.get_reported_chunk().wrapping_sub(next_chunk);
                *self = Self { state: State::Playing, next_chunk, chunk_offset, ..initial };
            }
            State::Ending | State::Ended => {}
        }
    }

    /// Limits the layers of later chunks. The base layer is always played.
    pub fn set_max_layer_count(&mut self, max_layer_count: usize) {
        self.max_layer_count = max_layer_count.clamp(1, LAYER_COUNT);
    }

    /// Sets the number of layers that are expected to last. A higher layer plays on from the
    /// buffer, but is not added: that would cost two switches for about a second of it.
    pub fn set_sustained_layer_count(&mut self, sustained_layer_count: usize) {
        self.sustained_layer_count = sustained_layer_count.max(1);
    }

    /// Sets how many consecutive base chunks, from a keyframe on, playback needs to start.
    pub fn set_start_chunk_count(&mut self, start_chunk_count: u32) {
        self.start_chunk_count = start_chunk_count;
    }

    /// Starts no earlier than `chunk`, because the chunks before it are no longer fetched.
    pub fn set_min_start_chunk(&mut self, chunk: u32) {
        self.min_start_chunk = chunk;
    }

    /// Starts the reports with the next chunk that is due, if the base layer of the one before it is
    /// missing and no keyframe can start playback. Chunks are then skipped until one can.
    pub fn start_skipping<S: StreamCrypto>(
        &mut self,
        store: &SegmentStore<S>,
        stream_time: Duration,
    ) {
        let due_chunk = get_chunk_at(stream_time - self.playout_delay);
        if self.state == State::WaitingForKeyframe
            && self.poll_timeout(store).is_none()
            && store.get_base_received_at(due_chunk).is_none()
        {
            (self.state, self.next_chunk) = (State::Playing, due_chunk.saturating_add(1));
        }
    }

    /// Returns whether a chunk has been played.
    pub fn has_played(&self) -> bool {
        self.has_played
    }

    /// Ends the playout after `chunk`, for a viewer that has missed the signed last chunk. The
    /// greatest counts, because an origin may learn of further chunks after an outage.
    pub fn set_last_chunk(&mut self, chunk: u32) {
        self.record_ended_epoch(chunk);
        self.announced_last_chunk = self.announced_last_chunk.max(Some(chunk));
    }

    /// Returns whether `store` has a chunk after the announced last one. An origin may then announce
    /// a later one, if that is buffered input from after an outage.
    pub fn has_chunk_after_announced_end<S: StreamCrypto>(&self, store: &SegmentStore<S>) -> bool {
        (self.announced_last_chunk.zip(store.get_newest_header()))
            .is_some_and(|(last, header)| self.signed_last_chunk.is_none() && header.chunk > last)
    }

    /// Records that the broadcast has ended with `chunk` or later. Until the last chunk is known,
    /// another epoch after `chunk` counts as the next broadcast.
    pub fn set_open_last_chunk(&mut self, chunk: u32) {
        self.record_ended_epoch(chunk);
        self.open_last_chunk = self.open_last_chunk.max(Some(chunk));
    }

    /// Ends the playout after `chunk` unless the last chunk becomes known. The publisher may have
    /// signed every chunk up to it, so those that do not arrive are skipped.
    pub fn set_max_last_chunk(&mut self, chunk: u32) {
        self.max_last_chunk = self.max_last_chunk.max(Some(chunk));
    }

    /// An epoch that plays later may be the next broadcast's, even before `last_chunk`: that number
    /// is an estimate if the end is of another timeline.
    fn record_ended_epoch(&mut self, last_chunk: u32) {
        if self.announced_last_chunk.or(self.open_last_chunk).is_none() {
            self.ended_epoch = self.epoch.filter(|_| self.epoch_start_chunk <= last_chunk);
        }
    }

    /// Ends the playout without a further chunk. Returns [`Event::Ended`] unless that was reported.
    pub fn end_playout(&mut self) -> Option<Event> {
        (std::mem::replace(&mut self.state, State::Ended) != State::Ended).then_some(Event::Ended)
    }

    /// Ignores the chunks up to `chunk`, whose broadcast ended before the viewer started.
    pub fn ignore_broadcast(&mut self, chunk: u32) {
        self.earlier_last_chunk = Some(chunk);
        self.signed_last_chunk.take_if(|last| *last <= chunk);
    }

    /// Returns the signed number of the next chunk to report, once the reports have started.
    pub fn get_next_chunk(&self) -> Option<u32> {
        (self.state != State::WaitingForKeyframe).then_some(self.next_chunk)
    }

    /// Returns the keyframe chunk with which playback will start, while it waits for its due time.
    pub fn find_start_chunk<S: StreamCrypto>(&self, store: &SegmentStore<S>) -> Option<u32> {
        (!self.has_played && !self.is_ended()).then(|| self.find_keyframe(store))?
    }

    /// Returns the number of layers that the next chunk can play without a switch point.
    pub fn get_decodable_layer_count(&self) -> usize {
        self.decodable_layer_count
    }

    /// Returns whether [`Event::Ended`] has been reported.
    pub fn is_ended(&self) -> bool {
        self.state == State::Ended
    }

    /// Returns the stream time at which `chunk` is due.
    pub fn get_due_time(&self, chunk: u32) -> Duration {
        get_chunk_time(chunk) + self.playout_delay
    }

    /// Returns the stream time at which to call [`poll_event`](Self::poll_event) next. Until the
    /// first chunk is played, a new base segment in `store` can change it.
    pub fn poll_timeout<S: StreamCrypto>(&self, store: &SegmentStore<S>) -> Option<Duration> {
        match self.state {
            State::WaitingForKeyframe => {
                let chunk = self.find_keyframe(store).or(self.get_last_chunk(store))?;
                Some(self.get_due_time(chunk))
            }
            State::Playing => Some(self.get_due_time(self.next_chunk)),
            State::Ending => Some(Duration::ZERO),
            State::Ended => None,
        }
    }

    /// Returns the next event that is due at `stream_time`, which is `now` on the stream clock.
    /// Call it until it returns `None`. `skip_reason` explains a base layer that is absent.
    pub fn poll_event<S: StreamCrypto>(
        &mut self,
        store: &SegmentStore<S>,
        now: Instant,
        stream_time: Duration,
        skip_reason: SkipReason,
    ) -> Option<Event> {
        self.joined_chunk.get_or_insert(get_chunk_at(stream_time));
        self.signed_last_chunk = self.get_signed_last_chunk(store);
        let last_chunk = self.get_last_chunk(store);
        match self.state {
            State::WaitingForKeyframe => self.start_if_due(store, stream_time),
            // The header of the last chunk can arrive after that chunk was skipped.
            State::Playing if last_chunk.is_some_and(|last| last < self.next_chunk) => {
                self.state = State::Ending;
            }
            State::Playing | State::Ending | State::Ended => {}
        }
        if self.state == State::Ending {
            self.state = State::Ended;
            return Some(Event::Ended);
        }
        let (chunk, reported_chunk) = (self.next_chunk, self.get_reported_chunk());
        let due_time = self.get_due_time(chunk);
        if self.state != State::Playing || stream_time < due_time {
            return None;
        }
        if self.signed_last_chunk.or(self.announced_last_chunk).is_none()
            && self.open_last_chunk.is_some_and(|last| last < chunk)
            && store.get_header(chunk).is_some_and(|header| Some(header.epoch) != self.epoch)
        {
            return self.end_playout();
        }
        let may_play = self.has_played || self.find_keyframe(store) == Some(chunk);
        match last_chunk == Some(chunk) || chunk.max(reported_chunk) == u32::MAX {
            true => self.state = State::Ending,
            false => self.next_chunk += 1,
        }
        if stream_time - due_time > MAX_LATENESS {
            return Some(self.skip_chunk(reported_chunk, SkipReason::Suspended));
        }
        let Some((header, base_received_at)) =
            store.get_header(chunk).zip(store.get_base_received_at(chunk)).filter(|_| may_play)
        else {
            return Some(self.skip_chunk(reported_chunk, skip_reason));
        };
        if !header.is_decodable_after(self.epoch) {
            return Some(self.skip_chunk(reported_chunk, SkipReason::EpochChange));
        }
        if self.epoch != Some(header.epoch) {
            (self.epoch, self.decodable_layer_count) = (Some(header.epoch), 0);
            self.epoch_start_chunk = chunk;
        }
        self.has_played = true;
        self.open_last_chunk = self.open_last_chunk.map(|last| last.max(chunk));
        let received_count = header.layout.count_complete_layers(store.get_playable_mask(chunk));
        let layer_count = self.select_layer_count(header, received_count);
        let stripes = 0..header.layout.get_cumulative_stripe_count(layer_count);
        let mut segments = Vec::with_capacity(stripes.len());
        segments
            .extend(stripes.filter_map(|stripe| store.get_segment(chunk, stripe)).map(Arc::clone));
        let reported_time = stream_time + get_chunk_time(reported_chunk) - get_chunk_time(chunk);
        Some(Event::Played(PlayedChunk {
            chunk: reported_chunk,
            layer_count,
            segments,
            base_received_at,
            base_received_stream_time: reported_time - (now - base_received_at),
        }))
    }

    fn get_reported_chunk(&self) -> u32 {
        self.next_chunk.wrapping_add(self.chunk_offset)
    }

    fn start_if_due<S: StreamCrypto>(&mut self, store: &SegmentStore<S>, stream_time: Duration) {
        self.next_chunk = get_chunk_at(stream_time - self.playout_delay - MAX_LATENESS);
        if stream_time - self.get_due_time(self.next_chunk) > MAX_LATENESS {
            self.next_chunk = self.next_chunk.saturating_add(1);
        }
        if self.poll_timeout(store).is_none_or(|due_time| due_time > stream_time) {
            return;
        }
        match self.find_keyframe(store) {
            Some(chunk) => (self.state, self.next_chunk) = (State::Playing, chunk),
            None => self.state = State::Ending,
        }
    }

    /// Returns the first playable keyframe chunk whose base layer is complete.
    fn find_keyframe<S: StreamCrypto>(&self, store: &SegmentStore<S>) -> Option<u32> {
        let window = store.get_window();
        let last_chunk = self.get_last_chunk(store);
        let signed_end = store.get_newest_header().filter(|header| header.is_last);
        let earlier_end = (signed_end.map(|header| header.chunk))
            .filter(|&last| !self.is_after_join(last))
            .max(self.earlier_last_chunk);
        (window.start.max(self.next_chunk).max(self.min_start_chunk)..window.end).find(|&chunk| {
            Some(chunk) > earlier_end
                && last_chunk.is_none_or(|last| chunk <= last)
                && store.get_base_received_at(chunk).is_some()
                && store.get_header(chunk).is_some_and(ChunkHeader::is_keyframe)
                && (chunk..chunk.saturating_add(self.start_chunk_count))
                    .take_while(|&next| last_chunk.is_none_or(|last| next <= last))
                    .all(|next| store.get_base_received_at(next).is_some())
        })
    }

    fn is_after_join(&self, chunk: u32) -> bool {
        self.joined_chunk.is_some() && Some(chunk) > self.joined_chunk.max(self.earlier_last_chunk)
    }

    fn skip_chunk(&mut self, chunk: u32, reason: SkipReason) -> Event {
        self.decodable_layer_count = 0;
        Event::Skipped { chunk, reason }
    }

    /// Steps down to the `received_count` layers, then up through layers at a switch point.
    fn select_layer_count(&mut self, header: &ChunkHeader, received_count: usize) -> usize {
        let available_count = received_count.min(self.max_layer_count);
        let mut layer_count = self.decodable_layer_count.min(available_count);
        let addable_count = available_count.min(self.sustained_layer_count);
        while layer_count < addable_count && header.is_switch_point(layer_count) {
            layer_count += 1;
        }
        self.decodable_layer_count = layer_count;
        // Between a skip and the next keyframe, the base layer still carries usable audio.
        layer_count.max(1)
    }

    /// Returns the chunk that ends the broadcast, if its header or an origin has announced it. The
    /// servers may have stopped before either. The publisher's bound or [`OPEN_END_TIMEOUT`] then applies.
    fn get_last_chunk<S: StreamCrypto>(&self, store: &SegmentStore<S>) -> Option<u32> {
        let timeout_chunk = match self.max_last_chunk {
            Some(max) => Some(self.extend_last_chunk(store, max)),
            None => {
                self.open_last_chunk.map(|last| last.saturating_add(get_chunk_at(OPEN_END_TIMEOUT)))
            }
        };
        // An origin that is cut off announces too early a chunk, while the end is open at another.
        let continued_chunk = (store.get_newest_header())
            .filter(|header| Some(header.epoch) == self.epoch)
            .and_then(|header| self.open_last_chunk.min(Some(header.chunk)));
        let announced_chunk = self
            .announced_last_chunk
            .map(|last| self.extend_last_chunk(store, last).max(continued_chunk.unwrap_or(0)));
        self.get_signed_last_chunk(store).or(announced_chunk).or(timeout_chunk)
    }

    /// Returns the last held chunk that continues `ended_epoch` after the announced `last_chunk`, or
    /// else `last_chunk`. The next broadcast has another epoch. [`OPEN_END_TIMEOUT`] bounds the
    /// result, because a publisher that is cut off from the end continues its epoch too.
    fn extend_last_chunk<S: StreamCrypto>(&self, store: &SegmentStore<S>, last_chunk: u32) -> u32 {
        (last_chunk..=last_chunk.saturating_add(get_chunk_at(OPEN_END_TIMEOUT)))
            .filter_map(|chunk| store.get_header(chunk))
            .take_while(|header| Some(header.epoch) == self.ended_epoch)
            .last()
            .map_or(last_chunk, |header| header.chunk)
    }

    /// The next broadcast may have replaced the newest header, so the next chunk's counts too.
    /// Beyond an announced last chunk, only the epoch that plays is still this broadcast.
    fn get_signed_last_chunk<S: StreamCrypto>(&self, store: &SegmentStore<S>) -> Option<u32> {
        let headers = [store.get_header(self.next_chunk), store.get_newest_header()];
        let is_own_last = |header: &&ChunkHeader| {
            let is_announced = self.announced_last_chunk.is_none_or(|last| header.chunk <= last);
            header.is_last && (is_announced || self.epoch == Some(header.epoch))
        };
        let last_chunks = headers.into_iter().flatten().filter(is_own_last).map(|h| h.chunk);
        self.signed_last_chunk
            .or_else(|| last_chunks.filter(|&last| self.is_after_join(last)).min())
    }
}

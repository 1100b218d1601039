//! One process of the test network: a peer, its clock, and what a signer or a player does with it.

use std::sync::Arc;

use tollbridge_proto::stream::{
    ALL_SWITCH_POINTS, ChunkHeader, Epoch, Layout, Segment, SigningKey, SyntheticSource, Timeline,
    get_chunk_at,
};
use tollbridge_proto::{
    CHUNK_DURATION, Duration, EndState, Instant, Peer, RequestError, SigningPermission, SkipReason,
    SourceState, Suite,
};

pub const SIGNING_KEY: SigningKey = SigningKey([7; 32]);

pub struct Node<S: Suite> {
    pub peer: Peer<S>,
    pub started_at: Instant,
    /// The reading of the process's monotonic clock at the network's time 0, and its rate error.
    pub clock: (Duration, f64),
    /// The wall clock minus the monotonic clock, if the node has one.
    pub unix_offset: Option<Duration>,
    /// `Some` while the process is paused: the datagrams in its socket, with their senders.
    pub socket_buffer: Option<Vec<(usize, Vec<u8>)>>,
    pub source: SourceState,
    /// Whether the source's next chunk is its last.
    pub is_ending: bool,
    /// The timeline of the last chunk that a publisher has signed, and when by its own clock.
    pub signed: Option<(Timeline, Instant)>,
    pub lines: Vec<Line>,
    /// Whether a viewer has played to the end, or an origin has confirmed a publisher's end.
    pub has_ended: bool,
    /// The buffered chunks that a publisher signs before the last, once the end is requested.
    buffered_count: Option<u32>,
    /// At a publisher, the chunk that was due in the last step.
    due_chunk: Option<u32>,
    is_keyframe_requested: bool,
}

/// What a viewer has reported for one chunk.
#[derive(Debug, Clone, Copy)]
pub struct Line {
    pub time_s: f64,
    pub chunk: u32,
    /// The number under which a played chunk was signed.
    pub signed_chunk: Option<u32>,
    /// The publisher and the number of layers, or `None` for a skip.
    pub played: Option<(usize, usize)>,
    pub skip_reason: Option<SkipReason>,
    pub epoch: Option<Epoch>,
}

impl<S: Suite> Node<S> {
    pub fn new(peer: Peer<S>, started_at: Instant, clock: (Duration, f64)) -> Self {
        Self {
            peer,
            started_at,
            clock,
            unix_offset: None,
            socket_buffer: None,
            source: SourceState { has_chunk: true, ..SourceState::default() },
            is_ending: false,
            signed: None,
            lines: Vec::new(),
            has_ended: false,
            buffered_count: None,
            due_chunk: None,
            is_keyframe_requested: false,
        }
    }

    /// Returns the pairs of successive played lines between which the viewer renumbered its chunks.
    pub fn list_renumberings(&self) -> Vec<[Line; 2]> {
        let get_offset =
            |line: &Line| line.signed_chunk.map(|chunk| line.chunk.wrapping_sub(chunk));
        let played: Vec<_> = self.lines.iter().copied().filter(|l| l.played.is_some()).collect();
        played.array_windows().filter(|[a, b]| get_offset(a) != get_offset(b)).copied().collect()
    }

    /// Does what `POST /takeover` does.
    pub fn request_takeover(&mut self, now: Instant) -> Result<(), RequestError> {
        self.update_wall_clock(read_clock(self.clock, now));
        self.peer.request_takeover(read_clock(self.clock, now))
    }

    /// Returns whether `POST /takeover` would answer 200 now, or why it would answer 409.
    pub fn check_takeover(&self, now: Instant) -> Result<bool, RequestError> {
        self.peer.check_takeover(read_clock(self.clock, now))
    }

    /// Does what `POST /end` does at a publisher whose source holds `buffered_count` chunks.
    pub fn request_end(&mut self, now: Instant, buffered_count: u32) -> Result<(), RequestError> {
        let now = read_clock(self.clock, now);
        self.source.buffered_duration = CHUNK_DURATION * u64::from(buffered_count);
        self.peer.record_source(now, self.get_source_state());
        self.peer.request_end(now)?;
        self.buffered_count.get_or_insert(buffered_count);
        Ok(())
    }

    fn get_source_state(&self) -> SourceState {
        // A standby whose source has ended exits, so nobody waits for it.
        SourceState { has_chunk: self.source.has_chunk && !self.is_ending, ..self.source }
    }

    /// At publisher `index`, signs and publishes the chunk that has become due, if it may.
    pub fn publish_due_chunk(
        &mut self,
        now: Instant,
        index: usize,
        layout: Layout,
    ) -> Option<Epoch> {
        let chunk = get_chunk_at(self.peer.get_stream_time(now)?);
        self.due_chunk.replace(chunk).filter(|&previous| previous != chunk)?;
        self.peer.record_source(now, self.get_source_state());
        let state = self.peer.get_signing_state(now)?;
        self.has_ended = state.end == EndState::Confirmed;
        if let Some(count) = &mut self.buffered_count {
            self.is_ending |= *count == 0 || !self.source.has_chunk;
            *count = count.saturating_sub(1);
        }
        let (epoch, is_start) = match state.permission {
            _ if !self.source.has_chunk && !self.is_ending => return None,
            SigningPermission::Start(epoch) => (epoch, true),
            SigningPermission::Continue(epoch) => (epoch, false),
            _ => return None,
        };
        let source = create_source::<S>(index);
        let mut header =
            ChunkHeader { epoch, is_last: self.is_ending, ..source.build_header(chunk, layout) };
        if std::mem::replace(&mut self.is_keyframe_requested, state.is_rival_live) || is_start {
            header.switch_mask = ALL_SWITCH_POINTS;
        }
        let segments: Vec<Arc<Segment>> =
            source.generate_segments(&SIGNING_KEY, &header).expect("the chunk fits");
        self.peer.publish_chunk(now, segments).then(|| {
            self.signed = Some((epoch.timeline, now));
            epoch
        })
    }

    pub fn update_wall_clock(&mut self, now: Instant) {
        if let Some(offset) = self.unix_offset {
            self.peer.set_unix_time(now, offset + (now - Instant::ZERO));
        }
    }
}

/// Returns the reading of a process's `clock` at the network's time `now`.
pub fn read_clock((offset, rate_error): (Duration, f64), now: Instant) -> Instant {
    Instant::ZERO + offset + (now - Instant::ZERO).scale_by(1.0 + rate_error)
}

/// Returns the source of publisher `index`, whose payloads no other publisher has.
pub fn create_source<S: Suite>(index: usize) -> SyntheticSource<S> {
    SyntheticSource::new(index as u64, Duration::from_secs(1), 1.0)
}

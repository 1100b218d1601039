//! The real peer, with a log of its player output and filters that construct a test's overlay.

use std::cell::{Cell, RefCell};
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tollbridge_netem::{LinkId, PlaintextHook};
use tollbridge_proto::link::Stamp;
use tollbridge_proto::stream::{Segment, get_chunk_time};
use tollbridge_proto::wire::Message;
use tollbridge_proto::{
    Bitrate, Duration, Event, Instant, Locator, PacketBuffer, Peer, PeerConfig, SigningState,
    SkipReason, SourceState, Status, Transmit, ViewerLimits,
};
use tollbridge_sim::{SimulatedPeer, SimulatedSuite};

use crate::ingress::Ingress;

/// What a viewer has reported to its player. Times are on the stream clock.
#[derive(Debug, Clone, Default)]
pub struct PlayerLog {
    pub lines: Vec<Line>,
    pub has_ended: bool,
    /// The time from the start of the process until the player gets its first chunk.
    pub first_picture_delay: Option<Duration>,
}

#[derive(Debug, Clone, Copy)]
pub struct Line {
    pub chunk: u32,
    /// When the base layer was complete, or why the chunk was skipped.
    pub outcome: Result<f64, SkipReason>,
    pub layer_count: usize,
}

impl Line {
    pub fn get_publication_s(&self) -> f64 {
        get_chunk_time(self.chunk).as_secs_f64()
    }
}

impl PlayerLog {
    /// Returns the lines of the chunks that were published in `interval_s`.
    pub fn iter_lines(&self, interval_s: &Range<f64>) -> impl Iterator<Item = &Line> {
        self.lines.iter().filter(|line| interval_s.contains(&line.get_publication_s()))
    }

    /// Returns the number of chunks published in `interval_s` that were skipped or not reported.
    /// Panics if the reports stop within it before the broadcast's end, which breaks promise 2.
    pub fn count_unplayed_chunks(&self, interval_s: &Range<f64>) -> usize {
        if let Some(last) = self.lines.last().filter(|_| !self.has_ended) {
            let next_s = get_chunk_time(last.chunk + 1).as_secs_f64();
            assert!(next_s >= interval_s.end, "no chunk is reported from {next_s} s on");
        }
        let chunk_count = (0..)
            .map(|chunk| get_chunk_time(chunk).as_secs_f64())
            .take_while(|time_s| *time_s < interval_s.end)
            .filter(|time_s| interval_s.contains(time_s))
            .count();
        chunk_count - self.iter_lines(interval_s).filter(|line| line.outcome.is_ok()).count()
    }

    /// Returns the layer count that 95 % of the chunks published in `interval_s` reach.
    pub fn compute_sustained_layer_count(&self, interval_s: &Range<f64>) -> usize {
        let mut counts: Vec<_> = self.iter_lines(interval_s).map(|line| line.layer_count).collect();
        counts.sort_unstable();
        counts.get(counts.len() / 20).copied().unwrap_or(0)
    }

    /// Returns the longest time between two completions of base chunks published in `interval_s`.
    pub fn find_longest_gap_s(&self, interval_s: &Range<f64>) -> Range<f64> {
        let mut times_s: Vec<f64> =
            self.iter_lines(interval_s).filter_map(|line| line.outcome.ok()).collect();
        times_s.extend([interval_s.start, interval_s.end]);
        times_s.sort_by(f64::total_cmp);
        let gaps_s = times_s.array_windows().map(|&[earlier, later]| earlier..later);
        gaps_s.max_by(|a, b| (a.end - a.start).total_cmp(&(b.end - b.start))).unwrap()
    }

    /// Panics if `event` repeats or omits a chunk, or follows the end.
    fn append_event(&mut self, event: &Event, uptime: Duration) {
        assert!(!self.has_ended, "{event:?} follows the end of the broadcast");
        let line = match *event {
            Event::Played(ref played) => Line {
                chunk: played.chunk,
                outcome: Ok(played.base_received_stream_time.as_secs_f64()),
                layer_count: played.layer_count,
            },
            Event::Skipped { chunk, reason } => {
                Line { chunk, outcome: Err(reason), layer_count: 0 }
            }
            Event::Ended => return self.has_ended = true,
        };
        assert_eq!(line.chunk, self.lines.last().map_or(line.chunk, |last| last.chunk + 1));
        if line.outcome.is_ok() {
            self.first_picture_delay.get_or_insert(uptime);
        }
        self.lines.push(line);
    }
}

/// The sources whose datagrams a peer drops, which no scenario event can do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BlockedSources {
    None,
    Only(LinkId),
    /// The viewers that joined after the one on this link.
    ViewersAfter(LinkId),
    AllExcept(LinkId),
}

pub struct LoggedPeer<const MAX_LAYER_COUNT: usize> {
    peer: Peer<SimulatedSuite>,
    hook: PlaintextHook,
    started_at: Instant,
    /// The time of the last input.
    now: Instant,
    pub log: PlayerLog,
    pub blocked_sources: Cell<BlockedSources>,
    pub ingress: RefCell<Option<Ingress>>,
    /// An origin's next timeout applies it.
    pub sample_size: Cell<Option<u32>>,
    /// While it is set, the peer's bids for new subscriptions are lost, so it keeps its parents.
    pub is_parent_pinned: Arc<AtomicBool>,
}

impl<const MAX_LAYER_COUNT: usize> SimulatedPeer for LoggedPeer<MAX_LAYER_COUNT> {
    fn new(mut config: PeerConfig, seed: [u8; 32], now: Instant) -> Self {
        config.limits.max_layer_count = MAX_LAYER_COUNT;
        let peer = Peer::new(config, seed, now);
        let is_parent_pinned = Arc::new(AtomicBool::new(false));
        let is_pinned = Arc::clone(&is_parent_pinned);
        let hook = PlaintextHook::new(move |plaintext: &mut Vec<u8>| {
            if is_pinned.load(Ordering::Relaxed) {
                remove_new_bids(plaintext);
            }
        });
        let (log, blocked_sources) = (PlayerLog::default(), Cell::new(BlockedSources::None));
        let ingress = RefCell::default();
        let sample_size = Cell::default();
        Self {
            peer,
            hook,
            started_at: now,
            now,
            log,
            blocked_sources,
            ingress,
            sample_size,
            is_parent_pinned,
        }
    }

    fn handle_datagram(&mut self, now: Instant, source: Locator, datagram: &mut [u8]) {
        self.handle_packet(now, source, datagram, datagram.len());
    }

    fn handle_packet(
        &mut self,
        now: Instant,
        source: Locator,
        datagram: &mut [u8],
        wire_bytes: usize,
    ) {
        self.now = now;
        let is_blocked = match self.blocked_sources.get() {
            BlockedSources::None => false,
            BlockedSources::Only(link) => get_link(source.get_address()) == link,
            BlockedSources::ViewersAfter(link) => get_link(source.get_address()) > link,
            BlockedSources::AllExcept(link) => get_link(source.get_address()) != link,
        };
        match self.ingress.get_mut() {
            _ if is_blocked => {}
            Some(ingress) => {
                ingress.push_datagram(now, now - self.started_at, source, datagram, wire_bytes)
            }
            None => self.peer.handle_datagram(now, source, datagram),
        }
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.now = now;
        if let Some(sample_size) = self.sample_size.take() {
            self.peer.set_sample_size(sample_size);
        }
        while let Some(ingress) = self.ingress.get_mut()
            && let Some((source, mut datagram)) = ingress.poll_datagram(now)
        {
            self.peer.handle_datagram(now, source, &mut datagram);
        }
        self.peer.handle_timeout(now);
    }

    fn poll_transmit(&mut self, now: Instant, buffer: &mut impl PacketBuffer) -> Option<Transmit> {
        self.peer.poll_transmit(now, &mut self.hook.wrap_buffer(buffer))
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.peer
            .poll_event()
            .inspect(|event| self.log.append_event(event, self.now - self.started_at))
    }

    fn poll_timeout(&self) -> Instant {
        let release_at =
            self.ingress.borrow().as_ref().map_or(Instant::NEVER, Ingress::poll_timeout);
        self.peer.poll_timeout().min(release_at)
    }

    fn publish_chunk(&mut self, now: Instant, segments: Vec<Arc<Segment>>) {
        self.peer.publish_chunk(now, segments);
    }

    fn get_status(&self, now: Instant) -> Status {
        self.peer.get_status(now)
    }

    fn get_signing_state(&self, now: Instant) -> Option<SigningState> {
        self.peer.get_signing_state(now)
    }

    fn record_source(&mut self, now: Instant, source: SourceState) {
        self.peer.record_source(now, source);
    }

    fn set_limits(&mut self, now: Instant, limits: ViewerLimits) {
        self.peer.set_limits(now, limits);
    }

    /// Replaces the hook that pins the parent.
    fn set_fixed_budget(&mut self, budget: Option<Bitrate>) {
        self.peer.set_fixed_budget(budget);
    }

    fn start_drain(&mut self, now: Instant) {
        self.peer.start_drain(now);
    }

    fn is_drained(&self) -> bool {
        self.peer.is_drained()
    }
}

/// Removes each message that bids for a new subscription. Renewals stay.
fn remove_new_bids(plaintext: &mut Vec<u8>) {
    let messages = plaintext.split_off(Stamp::BYTES);
    let mut rest = &messages[..];
    while let Some(message) = Message::decode(&mut rest) {
        if !matches!(&message, Message::Bids(bids) if bids.iter().any(|b| b.max_price.is_some())) {
            message.encode(plaintext);
        }
    }
}

pub fn get_link(address: SocketAddr) -> LinkId {
    let IpAddr::V4(ip) = address.ip() else { panic!("{address} is not a simulated address") };
    LinkId::from_ip(ip).unwrap()
}

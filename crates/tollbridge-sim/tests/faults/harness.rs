//! A peer that logs its player output, and queries over a simulation of such peers.

use std::cell::Cell;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;

use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::{self, EventKind};
use tollbridge_netem::{LinkId, Scenario, convert_seconds};
use tollbridge_proto::stream::{Segment, get_chunk_time};
use tollbridge_proto::{
    Event, Instant, LAYER_COUNT, Peer, PeerConfig, SigningState, SkipReason, Status, Transmit,
    ViewerLimits,
};
use tollbridge_sim::{Options, SimulatedPeer, SimulatedSuite, Simulation};

/// The `playout_delay_ms` of every scenario here, in seconds.
pub const PLAYOUT_DELAY_S: f64 = 3.0;

/// A run whose viewers receive only the base layer, which costs a fifteenth of the packets.
pub type BaseLayerRun = Run<1>;
pub type AllLayersRun = Run<LAYER_COUNT>;

/// What a viewer has reported to its player. Times are on the stream clock.
#[derive(Debug, Clone, Default)]
pub struct PlayerLog {
    pub lines: Vec<Line>,
    pub has_ended: bool,
}

#[derive(Debug, Clone, Copy)]
pub struct Line {
    pub chunk: u32,
    /// When the base layer was complete, or why the chunk was skipped.
    pub outcome: Result<f64, SkipReason>,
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
    pub fn count_unplayed_chunks(&self, interval_s: &Range<f64>) -> usize {
        let chunk_count = (0..)
            .map(|chunk| get_chunk_time(chunk).as_secs_f64())
            .take_while(|time_s| *time_s < interval_s.end)
            .filter(|time_s| interval_s.contains(time_s))
            .count();
        chunk_count - self.iter_lines(interval_s).filter(|line| line.outcome.is_ok()).count()
    }

    /// Returns the longest time between two completions of base chunks published in `interval_s`.
    pub fn find_longest_gap_s(&self, interval_s: &Range<f64>) -> f64 {
        let mut times_s: Vec<f64> =
            self.iter_lines(interval_s).filter_map(|line| line.outcome.ok()).collect();
        times_s.extend([interval_s.start, interval_s.end]);
        times_s.sort_by(f64::total_cmp);
        times_s.array_windows().map(|[earlier, later]| later - earlier).fold(0.0, f64::max)
    }

    /// Panics if `event` repeats or omits a chunk, or follows the end.
    fn append_event(&mut self, event: &Event) {
        assert!(!self.has_ended, "{event:?} follows the end of the broadcast");
        let line = match *event {
            Event::Played(ref played) => Line {
                chunk: played.chunk,
                outcome: Ok(played.base_received_stream_time.as_secs_f64()),
            },
            Event::Skipped { chunk, reason } => Line { chunk, outcome: Err(reason) },
            Event::Ended => return self.has_ended = true,
        };
        assert_eq!(line.chunk, self.lines.last().map_or(line.chunk, |last| last.chunk + 1));
        self.lines.push(line);
    }
}

/// The real peer, with a log of its player output and a filter on its socket.
pub struct LoggedPeer<const MAX_LAYER_COUNT: usize> {
    peer: Peer<SimulatedSuite>,
    log: PlayerLog,
    /// Drops the publisher's datagrams, which no scenario event can do.
    is_feed_blocked: Cell<bool>,
}

impl<const MAX_LAYER_COUNT: usize> SimulatedPeer for LoggedPeer<MAX_LAYER_COUNT> {
    fn new(mut config: PeerConfig, seed: [u8; 32], now: Instant) -> Self {
        config.limits.max_layer_count = MAX_LAYER_COUNT;
        let peer = Peer::new(config, seed, now);
        Self { peer, log: PlayerLog::default(), is_feed_blocked: Cell::new(false) }
    }

    fn handle_datagram(&mut self, now: Instant, source: SocketAddr, datagram: &mut [u8]) {
        if !self.is_feed_blocked.get() || get_link(source) != LinkId::PUBLISHER {
            self.peer.handle_datagram(now, source, datagram);
        }
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.peer.handle_timeout(now);
    }

    fn poll_transmit(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Option<Transmit> {
        self.peer.poll_transmit(now, buffer)
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.peer.poll_event().inspect(|event| self.log.append_event(event))
    }

    fn poll_timeout(&self) -> Instant {
        self.peer.poll_timeout()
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

    fn set_limits(&mut self, now: Instant, limits: ViewerLimits) {
        self.peer.set_limits(now, limits);
    }

    fn start_drain(&mut self, now: Instant) {
        self.peer.start_drain(now);
    }

    fn is_drained(&self) -> bool {
        self.peer.is_drained()
    }
}

/// A simulation of [`LoggedPeer`]s.
pub struct Run<const MAX_LAYER_COUNT: usize> {
    pub simulation: Simulation<LoggedPeer<MAX_LAYER_COUNT>>,
}

impl<const MAX_LAYER_COUNT: usize> Run<MAX_LAYER_COUNT> {
    pub fn new(scenario: &Scenario, options: Options) -> Self {
        Self { simulation: Simulation::with_peer_type(scenario, options).unwrap() }
    }

    pub fn run_until(&mut self, time_s: f64) {
        self.simulation.run_until(convert_seconds(time_s)).unwrap();
        assert_eq!(self.simulation.get_time(), convert_seconds(time_s), "duration_s is too short");
    }

    /// Runs until the chunks that are published before `time_s` have been reported.
    pub fn play_until(&mut self, time_s: f64) {
        self.run_until(time_s + PLAYOUT_DELAY_S + 0.2);
    }

    /// Returns the links of the running peers of `role`.
    pub fn list_links(&self, role: PeerRole) -> Vec<LinkId> {
        let states = self.simulation.list_states();
        states.filter(|s| s.role == role && s.is_running()).map(|state| state.link).collect()
    }

    pub fn get_status(&self, link: LinkId) -> Status {
        self.simulation.get_status(link).unwrap()
    }

    pub fn get_log(&self, link: LinkId) -> PlayerLog {
        self.simulation.inspect_peer(link, |peer| peer.log.clone()).unwrap()
    }

    pub fn set_feed_blocked(&self, origin: LinkId, is_blocked: bool) {
        self.simulation.inspect_peer(origin, |peer| peer.is_feed_blocked.set(is_blocked)).unwrap();
    }

    /// Returns the parent of `link` on `stripe`.
    pub fn find_parent(&self, link: LinkId, stripe: usize) -> Option<LinkId> {
        let status = self.simulation.get_status(link)?;
        status.stripes.iter().find(|s| s.stripe == stripe).map(|s| get_link(s.parent))
    }

    /// Returns the viewer that serves the most subscriptions.
    pub fn find_busiest_relay(&self) -> LinkId {
        let viewers = self.list_links(PeerRole::Viewer).into_iter();
        viewers.max_by_key(|&link| self.get_status(link).child_count).unwrap()
    }

    /// Returns the sum of `get_value` over the statuses of `links`.
    pub fn sum_statuses(&self, links: &[LinkId], get_value: impl Fn(Status) -> u64) -> u64 {
        links.iter().map(|&link| get_value(self.get_status(link))).sum()
    }

    /// Asserts that each of `viewers` has played every chunk that was published in `interval_s`.
    #[track_caller]
    pub fn assert_no_skip(&self, viewers: &[LinkId], interval_s: Range<f64>) {
        let counts: Vec<(u32, usize)> = (viewers.iter())
            .map(|&link| (link.0, self.get_log(link).count_unplayed_chunks(&interval_s)))
            .filter(|&(_, count)| count > 0)
            .collect();
        assert!(counts.is_empty(), "links and their unplayed chunks in {interval_s:?}: {counts:?}");
    }
}

/// Returns `scenarios/matchday.toml` rescaled to `viewer_count` viewers, on links that keep
/// changing. They join in the first 5 s, and no other event follows.
pub fn build_audience(viewer_count: u32, duration_s: f64) -> Scenario {
    load_audience(include_str!("../../../../scenarios/matchday.toml"), viewer_count, duration_s)
}

/// The same for the scenario in `text`.
pub fn load_audience(text: &str, viewer_count: u32, duration_s: f64) -> Scenario {
    let mut scenario = Scenario::parse_text(text).unwrap();
    scenario.rescale_viewers(viewer_count).unwrap();
    scenario.duration_s = duration_s;
    scenario.events = vec![build_join(0.0, 1.0, 5.0)];
    scenario
}

pub fn build_join(at_s: f64, fraction: f64, over_s: f64) -> scenario::Event {
    scenario::Event { at_s, kind: EventKind::Join { fraction, over_s } }
}

/// Tests run in parallel, so each small simulation gets one thread.
pub fn build_options() -> Options {
    Options { thread_count: 1, ..Options::default() }
}

fn get_link(address: SocketAddr) -> LinkId {
    let IpAddr::V4(ip) = address.ip() else { panic!("{address} is not a simulated address") };
    LinkId::from_ip(ip).unwrap()
}

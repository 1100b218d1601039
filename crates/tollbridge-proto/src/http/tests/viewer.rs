//! A whole viewer without any session, against a catalog.

use super::*;
use crate::feed::EndReport;
use crate::session::{Contact, PublicKey};
use crate::stream::get_chunk_at;
use crate::{Event, Mechanisms, Peer, PeerConfig, Phase, Role, StreamDescriptor, ViewerLimits};

const STEP: Duration = Duration::from_millis(50);
/// The stream time at which the viewer starts.
const START_CHUNK: u32 = 100;

type Response = Result<Vec<u8>, HttpFailure>;

struct Harness {
    now: Instant,
    viewer: Peer<StandardSuite>,
    catalog: Catalog<StandardSuite>,
    next_chunk: u32,
    terms: HttpTerms,
    /// The last chunk of the broadcast, which is not marked as such.
    last_chunk: Option<u32>,
    pending: Vec<(RequestId, HttpSource, ResourceName)>,
    requests: Vec<(HttpSource, ResourceName)>,
    /// The number and the layers of each reported chunk.
    reports: Vec<(u32, usize)>,
}

impl Harness {
    fn new(has_cdn: bool, has_origin: bool) -> Self {
        let origin = Contact {
            key: StandardSuite::derive_public_key(&SecretKey(ORIGIN_SECRET)),
            locator: std::net::SocketAddr::from(([192, 0, 2, 1], 7000)).into(),
        };
        let config = PeerConfig {
            role: Role::Viewer,
            descriptor: StreamDescriptor {
                verifying_key: get_stream_key(),
                feed_key: PublicKey([9; 32]),
                origins: vec![origin],
                playout_delay: PLAYOUT_DELAY,
                token_key: None,
            },
            secret_key: SecretKey([4; 32]),
            token: None,
            limits: ViewerLimits::default(),
            mechanisms: Mechanisms::default(),
        };
        let now = get_instant(START_CHUNK);
        let mut viewer = Peer::new(config, [5; 32], now);
        viewer.set_http_sources(HttpSources { has_cdn, has_origin, is_immediate: true });
        Self {
            now,
            viewer,
            catalog: Catalog::new(SecretKey(ORIGIN_SECRET), PLAYOUT_DELAY),
            next_chunk: START_CHUNK - 25,
            terms: HttpTerms::default(),
            last_chunk: None,
            pending: Vec::new(),
            requests: Vec::new(),
            reports: Vec::new(),
        }
    }

    fn run_honestly(&mut self, seconds: u64) {
        self.run_for(seconds, |_, _, response| Some(response));
    }

    /// Runs while `modify` may replace or withhold each response.
    fn run_for(
        &mut self,
        seconds: u64,
        mut modify: impl FnMut(HttpSource, ResourceName, Response) -> Option<Response>,
    ) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.now += STEP;
            self.publish_chunks();
            for (id, source, name) in std::mem::take(&mut self.pending) {
                let response = match self.catalog.look_up(self.now, &name) {
                    Lookup::Ready(body) => Ok(body),
                    Lookup::Absent => Err(HttpFailure::NotFound),
                    Lookup::Pending { .. } => {
                        self.pending.push((id, source, name));
                        continue;
                    }
                };
                if let Some(response) = modify(source, name, response) {
                    let response = response.as_deref().map_err(|failure| *failure);
                    self.viewer.handle_http_response(self.now, id, response);
                }
            }
            self.run_viewer();
        }
    }

    fn publish_chunks(&mut self) {
        let stream_time = self.now - Instant::ZERO;
        while self.next_chunk <= get_chunk_at(stream_time).min(self.last_chunk.unwrap_or(u32::MAX))
        {
            for segment in generate_segments(7, self.next_chunk) {
                self.catalog.insert_segment(&segment);
            }
            self.next_chunk += 1;
        }
        let age = stream_time - get_chunk_time(self.next_chunk - 1);
        let mut state = build_state(self.next_chunk - 1).add_elapsed_time(age);
        state.terms = self.terms;
        if let Some(last_chunk) = self.last_chunk {
            let (timeline, stream_time) = (Some(TIMELINE), get_chunk_time(last_chunk));
            let end = EndReport {
                number: 1,
                timeline,
                stream_time,
                last_chunk,
                age: Some(age),
                ..EndReport::default()
            };
            state.pong = Pong {
                is_feed_stalled: true,
                has_ended: true,
                ends: vec![(end, true)],
                ..state.pong
            };
        }
        self.catalog.set_state(self.now, state);
    }

    fn run_viewer(&mut self) {
        self.viewer.handle_timeout(self.now);
        while self.viewer.poll_transmit(self.now, &mut Vec::new()).is_some() {}
        while let Some(command) = self.viewer.poll_http_command() {
            if let HttpCommand::Fetch { id, source, name } = command {
                self.pending.push((id, source, name));
                self.requests.push((source, name));
            }
        }
        while let Some(event) = self.viewer.poll_event() {
            match event {
                Event::Played(played) => self.reports.push((played.chunk, played.layer_count)),
                Event::Skipped { chunk, .. } => self.reports.push((chunk, 0)),
                Event::Ended => {}
            }
        }
    }

    fn get_layer_count(&self) -> usize {
        self.reports.last().unwrap().1
    }

    fn count_requests(&self, source: HttpSource) -> usize {
        self.requests.iter().filter(|(other, _)| *other == source).count()
    }

    #[track_caller]
    fn assert_continuous_playback(&self) {
        assert!(
            self.reports.windows(2).all(|pair| pair[0].0 + 1 == pair[1].0),
            "{:?}",
            self.reports
        );
        assert!(self.reports.iter().all(|&(_, count)| count > 0), "{:?}", self.reports);
        let due_chunk = get_chunk_at(self.now - Instant::ZERO - PLAYOUT_DELAY);
        assert!(self.reports.last().unwrap().0.abs_diff(due_chunk) <= 1, "{:?}", self.reports);
    }
}

#[test]
fn viewer_plays_the_paid_layers_at_the_playout_delay_with_few_requests() {
    let mut harness = Harness::new(true, true);
    harness.terms.cdn_layer_count = 3;
    harness.run_honestly(12);
    harness.assert_continuous_playback();
    assert_eq!((harness.get_layer_count(), harness.count_requests(HttpSource::Origin)), (3, 0));
    assert!(harness.count_requests(HttpSource::Cdn) <= 7 * 12, "{:?}", harness.requests);
    harness.terms.cdn_layer_count = 2;
    harness.run_honestly(5);
    assert_eq!(harness.get_layer_count(), 2);
}

#[test]
fn budget_limits_the_enhancements_and_never_the_base_layer() {
    for (cdn_budget_kbps, expected) in [(0, 1), (500, 2), (1_300, 3)] {
        let mut harness = Harness::new(true, false);
        harness.terms.cdn_budget_kbps = cdn_budget_kbps;
        harness.run_honestly(12);
        harness.assert_continuous_playback();
        assert_eq!(harness.get_layer_count(), expected, "{cdn_budget_kbps} kbit/s");
    }
}

#[test]
fn origins_replace_a_silent_or_corrupt_cdn_without_a_skip_until_it_recovers() {
    let corrupt = |mut body: Vec<u8>| {
        *body.last_mut().unwrap() ^= 1;
        body
    };
    for is_silent in [true, false] {
        let mut harness = Harness::new(true, true);
        harness.terms.origin_layer_count = 2;
        harness.run_honestly(8);
        harness.run_for(12, |source, _, response| match source {
            HttpSource::Origin => Some(response),
            HttpSource::Cdn => (!is_silent).then(|| response.map(corrupt)),
        });
        assert!(harness.get_layer_count() <= 2);
        harness.run_honestly(35);
        harness.requests.clear();
        harness.run_honestly(5);
        harness.assert_continuous_playback();
        assert_eq!((harness.get_layer_count(), harness.count_requests(HttpSource::Origin)), (5, 0));
    }
}

#[test]
fn replayed_state_sets_no_clock_and_no_terms() {
    let mut old_catalog = Catalog::<StandardSuite>::new(SecretKey(ORIGIN_SECRET), PLAYOUT_DELAY);
    old_catalog.set_state(get_instant(41), build_state(41));
    // A cache can have asked an origin for any chunk's state in advance, and for no nonce.
    let replay = |_, name, response| match name {
        ResourceName::State { .. } => match old_catalog.look_up(get_instant(41), &name) {
            Lookup::Ready(body) => Some(Ok(body)),
            _ => None,
        },
        _ => Some(response),
    };
    let mut harness = Harness::new(true, false);
    harness.terms.cdn_layer_count = 1;
    harness.run_for(12, replay);
    harness.assert_continuous_playback();
    assert!(harness.requests.iter().all(|(_, name)| !name.has_enhancements()));

    let mut harness = Harness::new(true, false);
    harness.run_for(3, |_, name, response| match name {
        ResourceName::Clock { .. } => Some(Ok(get_body(&old_catalog, "clock/0000000000000001"))),
        _ => Some(response),
    });
    assert_eq!(harness.viewer.get_stream_time(harness.now), None);
}

#[test]
fn viewer_ends_with_the_announced_last_chunk() {
    let mut harness = Harness::new(false, true);
    harness.run_honestly(6);
    let last_chunk = harness.next_chunk - 1;
    harness.last_chunk = Some(last_chunk);
    harness.run_honestly(4);
    assert_eq!(harness.viewer.get_status(harness.now).phase, Phase::Ended);
    assert!(matches!(harness.reports.last(), Some(&(chunk, 1..)) if chunk == last_chunk));
    harness.requests.clear();
    harness.run_honestly(2);
    assert_eq!(harness.requests, []);
}

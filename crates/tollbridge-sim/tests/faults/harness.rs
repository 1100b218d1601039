//! Queries and checks over a simulation of [`LoggedPeer`]s.
//!
//! With one test, one seed and `--nocapture`, `TOLLBRIDGE_TRACE_LINK=37` prints that peer's state,
//! and `TOLLBRIDGE_TRACE_MESSAGES=1` the messages of every peer.

use std::ops::Range;
use std::sync::atomic::Ordering;

use tollbridge_gate::{Checks, get_replicate};
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::{self, EventKind, Operation};
use tollbridge_netem::{LinkId, Scenario, convert_seconds};
use tollbridge_proto::stream::{get_chunk_at, get_chunk_time};
use tollbridge_proto::{Duration, Instant, LAYER_COUNT, Status, ViewerLimits};
use tollbridge_sim::{Options, Simulation};

use crate::ingress::Ingress;
use crate::logged_peer::{BlockedSources, LoggedPeer, PlayerLog, get_link};

/// The `playout_delay_ms` of every scenario here, in seconds.
pub const PLAYOUT_DELAY_S: f64 = 3.0;
/// Promise 3 allows a gap of 3 s, and 3 s of skips in any 10 s.
pub const PROMISED_GAP_S: f64 = 3.0;
pub const PROMISED_SKIP_COUNT: usize = 15;

/// A run whose viewers receive only the base layer, which costs a fifteenth of the packets.
pub type BaseLayerRun = Run<1>;
pub type AllLayersRun = Run<LAYER_COUNT>;

/// A simulation of [`LoggedPeer`]s.
pub struct Run<const MAX_LAYER_COUNT: usize> {
    pub simulation: Simulation<LoggedPeer<MAX_LAYER_COUNT>>,
    traced_link: Option<LinkId>,
}

impl<const MAX_LAYER_COUNT: usize> Run<MAX_LAYER_COUNT> {
    pub fn new(scenario: &Scenario, options: Options) -> Self {
        if std::env::var_os("TOLLBRIDGE_TRACE_MESSAGES").is_some() {
            let logger = tracing_subscriber::fmt().with_max_level(tracing::Level::DEBUG);
            // Only the first run of the process installs it.
            _ = logger.without_time().with_ansi(false).with_target(false).try_init();
        }
        let traced_link = std::env::var("TOLLBRIDGE_TRACE_LINK").ok().map(|text| {
            LinkId(text.parse().expect("TOLLBRIDGE_TRACE_LINK must be the number of a link"))
        });
        Self { simulation: Simulation::with_peer_type(scenario, options).unwrap(), traced_link }
    }

    pub fn run_until(&mut self, time_s: f64) {
        while let Some(link) = self.traced_link
            && let next = self.get_next_chunk_time()
            && next <= convert_seconds(time_s)
        {
            self.simulation.run_until(next).unwrap();
            assert_eq!(self.simulation.get_time(), next, "duration_s is too short");
            self.print_state(link);
        }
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

    pub fn block_sources(&self, link: LinkId, sources: BlockedSources) {
        self.simulation.inspect_peer(link, |peer| peer.blocked_sources.set(sources)).unwrap();
    }

    pub fn modify_ingress(&self, link: LinkId, modify: impl FnOnce(&mut Ingress)) {
        let modify_peer = |peer: &LoggedPeer<MAX_LAYER_COUNT>| {
            modify(peer.ingress.borrow_mut().get_or_insert_default());
        };
        self.simulation.inspect_peer(link, modify_peer).unwrap();
    }

    /// Adds `delay` to both directions of the routes between `link` and each of `others`.
    pub fn lengthen_routes(&self, link: LinkId, others: &[LinkId], delay: Duration) {
        for (source, destination) in others.iter().flat_map(|&other| [(link, other), (other, link)])
        {
            self.modify_ingress(destination, |ingress| {
                *ingress.route_delays.entry(source).or_default() += delay
            });
        }
    }

    pub fn set_relaying(&mut self, viewers: &[LinkId], relay: bool) {
        let limits = ViewerLimits { relay, max_layer_count: MAX_LAYER_COUNT, ..Default::default() };
        viewers.iter().for_each(|&link| self.simulation.set_limits(link, limits));
    }

    /// Pins the capacities that are given, for `duration_s`.
    pub fn set_links(
        &mut self,
        links: &[LinkId],
        duration_s: f64,
        uplink_kbps: Option<f64>,
        downlink_kbps: Option<f64>,
    ) {
        let operation = Operation::SetLink { duration_s, uplink_kbps, downlink_kbps };
        self.simulation.apply_operation(links, operation);
    }

    /// Runs until `time_s`, while none of `viewers` can leave its base parent voluntarily.
    pub fn run_with_pinned_parents(&mut self, viewers: &[LinkId], time_s: f64) {
        let set_pinned = |run: &Self, link, is_pinned| {
            let store_flag = |peer: &LoggedPeer<MAX_LAYER_COUNT>| {
                peer.is_parent_pinned.store(is_pinned, Ordering::Relaxed);
            };
            run.simulation.inspect_peer(link, store_flag).unwrap();
        };
        while self.simulation.get_time() < convert_seconds(time_s) {
            for &link in viewers {
                set_pinned(self, link, self.find_parent(link, 0).is_some());
            }
            self.run_until(time_s.min((self.get_next_chunk_time() - Instant::ZERO).as_secs_f64()));
        }
        viewers.iter().for_each(|&link| set_pinned(self, link, false));
    }

    /// Returns the parent of `link` on `stripe`.
    pub fn find_parent(&self, link: LinkId, stripe: usize) -> Option<LinkId> {
        let status = self.simulation.get_status(link)?;
        status.stripes.iter().find(|s| s.stripe == stripe).map(|s| get_link(s.parent))
    }

    /// Returns the sum of `get_value` over the statuses of `links`.
    pub fn sum_statuses(&self, links: &[LinkId], get_value: impl Fn(Status) -> u64) -> u64 {
        links.iter().map(|&link| get_value(self.get_status(link))).sum()
    }

    /// Requires that each of `viewers` has played every chunk that was published in `interval_s`.
    pub fn check_no_skip(&self, checks: &mut Checks, viewers: &[LinkId], interval_s: Range<f64>) {
        self.check_skips(checks, viewers, interval_s, 0);
    }

    /// The same for all but `max_count` chunks.
    pub fn check_skips(
        &self,
        checks: &mut Checks,
        viewers: &[LinkId],
        interval_s: Range<f64>,
        max_count: usize,
    ) {
        let counts = viewers.iter().map(|&link| {
            let log = self.get_log(link);
            (describe_skips(link, &log, &interval_s), log.count_unplayed_chunks(&interval_s))
        });
        checks.check_each(&format!("unplayed chunks in {interval_s:?}"), counts, ..=max_count);
    }

    /// Requires at least `min_layer_count` layers in 95 % of the chunks, as promise 4 does.
    pub fn check_layers(
        &self,
        checks: &mut Checks,
        viewers: &[LinkId],
        interval_s: Range<f64>,
        min_layer_count: usize,
    ) {
        let counts = viewers.iter().map(|&link| {
            (
                format!("link {}", link.0),
                self.get_log(link).compute_sustained_layer_count(&interval_s),
            )
        });
        checks.check_each(&format!("layers in {interval_s:?}"), counts, min_layer_count..);
    }

    /// Requires that no gap in the base layer of `viewers` in `interval_s` exceeds `max_gap_s`.
    pub fn check_gaps(
        &self,
        checks: &mut Checks,
        viewers: &[LinkId],
        interval_s: Range<f64>,
        max_gap_s: f64,
    ) {
        let gaps_s = viewers.iter().map(|&link| {
            let gap_s = self.get_log(link).find_longest_gap_s(&interval_s);
            (format!("link {} from {:.2} s", link.0, gap_s.start), gap_s.end - gap_s.start)
        });
        checks.check_each("longest gap in s", gaps_s, ..=max_gap_s);
    }

    fn get_next_chunk_time(&self) -> Instant {
        let chunk = get_chunk_at(self.simulation.get_time() - Instant::ZERO);
        Instant::ZERO + get_chunk_time(chunk + 1)
    }

    /// Rates are in kbit/s, as estimate/true.
    fn print_state(&self, link: LinkId) {
        let Some((state, status)) =
            self.simulation.get_state(link).zip(self.simulation.get_status(link))
        else {
            return;
        };
        let base = status.stripes.iter().find(|stripe| stripe.stripe == 0);
        println!(
            "{:.1} s {:?} layers {}/{} base age {:?} ms, parent, depth and lag {:?}, up {}/{} \
             granted {} down {}/{} skips {}",
            (self.simulation.get_time() - Instant::ZERO).as_secs_f64(),
            status.phase,
            status.played_layer_count,
            status.target_layer_count,
            status.base_age_ms,
            base.map(|base| (get_link(base.parent).0, base.depth, base.lag_ms)),
            status.uplink_estimate_kbps,
            state.uplink.as_kbps(),
            status.granted_kbps,
            status.downlink_estimate_kbps,
            state.downlink.as_kbps(),
            status.counters.skipped_chunk_count,
        );
    }
}

/// Requires that `is_satisfied` holds for each of `links`. The report shows true as 1.
pub fn check_links(
    checks: &mut Checks,
    name: &str,
    links: &[LinkId],
    is_satisfied: impl Fn(LinkId) -> bool,
) {
    let results =
        links.iter().map(|&link| (format!("link {}", link.0), u8::from(is_satisfied(link))));
    checks.check_each(name, results, 1..);
}

/// Names the viewer, and the first chunk of `interval_s` that it skipped.
pub fn describe_skips(link: LinkId, log: &PlayerLog, interval_s: &Range<f64>) -> String {
    let first_skip = log.iter_lines(interval_s).find_map(|line| Some((line, line.outcome.err()?)));
    match first_skip {
        Some((line, reason)) => {
            format!("link {} ({reason:?} from {:.1} s)", link.0, line.get_publication_s())
        }
        None => format!("link {}", link.0),
    }
}

/// Returns `scenarios/matchday.toml` rescaled to `viewer_count` viewers, on links that keep
/// changing. They join in the first 5 s, and no other event follows.
pub fn build_audience(seed: u64, viewer_count: u32, duration_s: f64) -> Scenario {
    load_audience(
        include_str!("../../../../scenarios/matchday.toml"),
        seed,
        viewer_count,
        duration_s,
    )
}

/// The same with every viewer on a constant fibre link.
pub fn build_fiber_audience(seed: u64, viewer_count: u32, duration_s: f64) -> Scenario {
    let mut scenario = build_audience(seed, viewer_count, duration_s);
    scenario.classes.retain(|class| class.name == "fiber");
    let fiber = &mut scenario.classes[0];
    (fiber.share, fiber.change_factor, fiber.change_interval_s) = (1.0, None, None);
    scenario
}

/// The same as [`build_audience`] for the scenario in `text`.
pub fn load_audience(text: &str, seed: u64, viewer_count: u32, duration_s: f64) -> Scenario {
    let mut scenario = Scenario::parse_text(text).unwrap();
    scenario.rescale_viewers(viewer_count).unwrap();
    scenario.seed = seed;
    scenario.duration_s = duration_s;
    scenario.events = vec![build_join(0.0, 1.0, 5.0)];
    scenario
}

pub fn build_join(at_s: f64, fraction: f64, over_s: f64) -> scenario::Event {
    scenario::Event { at_s, kind: EventKind::Join { fraction, over_s } }
}

/// Seeds run in parallel, so each simulation gets one thread.
pub fn build_options() -> Options {
    Options { thread_count: 1, replicate: get_replicate(), ..Options::default() }
}

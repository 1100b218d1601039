//! One access link and the peer on it, with the effects that events have put on them.

use fastrand::Rng;
use smol_str::SmolStr;
use tollbridge_proto::{Duration, Instant};

use super::recorded_link::RecordedLink;
use super::{Action, ActionKind, TrueState};
use crate::plan::convert_kbps;
use crate::records::{PeerRole, PeerState, TimelineRow};
use crate::scenario::{Direction, Range};
use crate::{
    Fault, LinkId, LinkMode, LinkProfile, RunClock, Scenario, SeedPurpose, TraceChoice, derive_seed,
};

/// A temporary change. Effects may overlap, and apply in the order of their start.
#[derive(Debug, Clone, Copy)]
pub enum Effect {
    Pause,
    Fault(Fault),
    Side(u32),
    ScaleFactors([f64; 2]),
    PinnedKbps([Option<f64>; 2]),
    CrossTraffic(Direction),
}

#[derive(Debug)]
pub struct Endpoint {
    link: LinkId,
    pub peer: u32,
    pub is_alive: bool,
    pub rebind_count: u32,
    pub profile: LinkProfile,
    pub recorded_link: Option<RecordedLink>,
    class_name: SmolStr,
    change_interval_s: Option<Range>,
    change_factor: Option<Range>,
    factors: [f64; 2],
    rng: Rng,
    /// The active effects, each with its end.
    effects: Vec<(Instant, Effect)>,
}

impl Endpoint {
    pub fn new(scenario: &Scenario, link: LinkId) -> Self {
        let profile = LinkProfile::derive_for_link(scenario, link);
        let class = profile.class_index.map(|index| &scenario.classes[index]);
        let changing_class = class.filter(|class| class.traces.is_empty());
        let trace = TraceChoice::derive_for_link(scenario, link);
        let server_name = if profile.is_relay_server { "relay_server" } else { "origin" };
        let mut endpoint = Self {
            link,
            peer: link.0,
            is_alive: true,
            rebind_count: 0,
            profile,
            recorded_link: trace.map(|trace| RecordedLink::new(trace.create_cursors())),
            class_name: class.map_or(server_name, |class| &class.name).into(),
            change_interval_s: changing_class.and_then(|class| class.change_interval_s),
            change_factor: changing_class.and_then(|class| class.change_factor),
            factors: [1.0; 2],
            rng: Rng::with_seed(derive_seed(scenario.seed, SeedPurpose::Capacity, link.0.into())),
            effects: Vec::new(),
        };
        endpoint.redraw_factor(Direction::Up);
        endpoint.redraw_factor(Direction::Down);
        endpoint
    }

    pub fn redraw_factor(&mut self, direction: Direction) {
        if let Some(range) = self.change_factor {
            self.factors[direction as usize] = range.draw_uniform(&mut self.rng);
        }
    }

    pub fn draw_change_interval(&mut self) -> Option<Duration> {
        Some(Duration::from_secs_f64(self.change_interval_s?.draw_uniform(&mut self.rng)))
    }

    pub fn add_effect(&mut self, end: Instant, effect: Effect) {
        self.effects.push((end, effect));
    }

    pub fn expire_effects(&mut self, now: Instant) {
        self.effects.retain(|&(end, _)| end > now);
    }

    /// Ends the process. Effects on the link remain for a restart.
    pub fn stop_process(&mut self) {
        self.is_alive = false;
        self.effects.retain(|(_, effect)| !matches!(effect, Effect::Pause | Effect::Fault(_)));
    }

    pub fn get_state(&self) -> TrueState {
        let nominal_rates = [self.profile.uplink.nominal_rate, self.profile.downlink.nominal_rate];
        let trace_rates = self.recorded_link.as_ref().and_then(RecordedLink::get_rates);
        let rates = trace_rates.unwrap_or(nominal_rates);
        let mut kbps = [0, 1].map(|i| rates[i].as_kbps() as f64 * self.factors[i]);
        let mut trace_factors = [trace_rates.map(|_| 1.0); 2];
        let mut has_cross_traffic = [false; 2];
        let (mut is_paused, mut fault, mut side) = (false, None, 0);
        for &(_, effect) in &self.effects {
            match effect {
                Effect::Pause => is_paused = true,
                Effect::Fault(value) => fault = Some(value),
                Effect::Side(value) => side = value,
                Effect::ScaleFactors(factors) => {
                    kbps = [0, 1].map(|i| kbps[i] * factors[i]);
                    trace_factors = [0, 1].map(|i| Some(trace_factors[i]? * factors[i]));
                }
                Effect::PinnedKbps(pins) => {
                    kbps = [0, 1].map(|i| pins[i].unwrap_or(kbps[i]));
                    trace_factors = [0, 1].map(|i| trace_factors[i].filter(|_| pins[i].is_none()));
                }
                Effect::CrossTraffic(direction) => has_cross_traffic[direction as usize] = true,
            }
        }
        let process = match (self.is_alive, is_paused, fault) {
            (false, ..) => PeerState::Stopped,
            (true, true, _) => PeerState::Paused,
            (true, false, Some(_)) => PeerState::Corrupt,
            (true, false, None) => PeerState::Running,
        };
        let is_viewer = self.profile.class_index.is_some();
        TrueState {
            peer: self.peer,
            link: self.link,
            role: if is_viewer { PeerRole::Viewer } else { PeerRole::Origin },
            process,
            fault,
            side,
            address: self.link.get_address(self.rebind_count),
            uplink: convert_kbps(kbps[0]),
            downlink: convert_kbps(kbps[1]),
            modes: [0, 1].map(|i| LinkMode::new(trace_factors[i], has_cross_traffic[i])),
        }
    }

    pub fn build_action(&self, clock: RunClock, time: Instant, kind: ActionKind) -> Action {
        let state = self.get_state();
        // Relaying yields to a bulk upload, and a bulk download is entitled to half the link.
        let [has_upload, has_download] = state.modes.map(LinkMode::has_cross_traffic);
        let row = TimelineRow {
            time_s: clock.convert_to_seconds(time),
            peer: state.peer,
            role: state.role,
            class: self.class_name.clone(),
            nat: self.profile.nat_kind,
            relay: self.profile.relay && !has_upload,
            state: state.process,
            side: state.side,
            uplink_kbps: state.uplink.as_kbps() as f64,
            downlink_kbps: state.downlink.as_kbps().div_ceil(1 + u64::from(has_download)) as f64,
        };
        Action { time, kind, state, row }
    }
}

/// Returns the actions that lead from `old` to `new` for a process that stays alive.
pub fn list_changes(old: &TrueState, new: &TrueState) -> impl Iterator<Item = ActionKind> + use<> {
    let changes = [
        (old.is_running() && !new.is_running(), ActionKind::Pause),
        (!old.is_running() && new.is_running(), ActionKind::Resume),
        (
            (old.uplink, old.downlink, old.modes) != (new.uplink, new.downlink, new.modes),
            ActionKind::SetCapacity,
        ),
        (old.side != new.side, ActionKind::SetSide),
        (old.address != new.address, ActionKind::Rebind),
        (old.fault != new.fault, ActionKind::SetFault),
    ];
    changes.into_iter().filter_map(|(has_changed, kind)| has_changed.then_some(kind))
}

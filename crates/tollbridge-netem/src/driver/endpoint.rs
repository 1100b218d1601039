//! One access link and the peer on it, with the effects that events have put on them.

use fastrand::Rng;
use smol_str::SmolStr;
use tollbridge_proto::{Duration, Instant};

use super::{Action, ActionKind, TrueState};
use crate::plan::convert_kbps;
use crate::records::{PeerRole, PeerState, TimelineRow};
use crate::scenario::Range;
use crate::{Fault, LinkId, LinkProfile, Scenario, SeedPurpose, derive_seed};

/// Indexes the pairs of values that a link has for its two directions.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    Up = 0,
    Down = 1,
}

/// A temporary change. Effects may overlap, and apply in the order of their start.
#[derive(Debug, Clone, Copy)]
pub enum Effect {
    Pause,
    Fault(Fault),
    Side(u32),
    ScaleFactors([f64; 2]),
    PinnedKbps([Option<f64>; 2]),
}

#[derive(Debug)]
pub struct Endpoint {
    link: LinkId,
    pub peer: u32,
    pub is_alive: bool,
    pub rebind_count: u32,
    pub profile: LinkProfile,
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
        let mut endpoint = Self {
            link,
            peer: link.0,
            is_alive: true,
            rebind_count: 0,
            profile,
            class_name: class.map_or("origin", |class| &class.name).into(),
            change_interval_s: class.and_then(|class| class.change_interval_s),
            change_factor: class.and_then(|class| class.change_factor),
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
        let mut kbps = [0, 1].map(|i| nominal_rates[i].as_kbps() as f64 * self.factors[i]);
        let (mut is_paused, mut fault, mut side) = (false, None, 0);
        for &(_, effect) in &self.effects {
            match effect {
                Effect::Pause => is_paused = true,
                Effect::Fault(value) => fault = Some(value),
                Effect::Side(value) => side = value,
                Effect::ScaleFactors(factors) => kbps = [0, 1].map(|i| kbps[i] * factors[i]),
                Effect::PinnedKbps(pins) => kbps = [0, 1].map(|i| pins[i].unwrap_or(kbps[i])),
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
        }
    }

    pub fn build_action(&self, time: Instant, kind: ActionKind) -> Action {
        let state = self.get_state();
        let row = TimelineRow {
            time_s: (time - Instant::ZERO).as_secs_f64(),
            peer: state.peer,
            role: state.role,
            class: self.class_name.clone(),
            nat: self.profile.nat_kind,
            relay: self.profile.relay,
            state: state.process,
            side: state.side,
            uplink_kbps: state.uplink.as_kbps() as f64,
            downlink_kbps: state.downlink.as_kbps() as f64,
        };
        Action { time, kind, state, row }
    }
}

/// Returns the actions that lead from `old` to `new` for a process that stays alive.
pub fn list_changes(old: &TrueState, new: &TrueState) -> impl Iterator<Item = ActionKind> + use<> {
    let changes = [
        (old.is_running() && !new.is_running(), ActionKind::Pause),
        (!old.is_running() && new.is_running(), ActionKind::Resume),
        ((old.uplink, old.downlink) != (new.uplink, new.downlink), ActionKind::SetCapacity),
        (old.side != new.side, ActionKind::SetSide),
        (old.address != new.address, ActionKind::Rebind),
        (old.fault != new.fault, ActionKind::SetFault),
    ];
    changes.into_iter().filter_map(|(has_changed, kind)| has_changed.then_some(kind))
}

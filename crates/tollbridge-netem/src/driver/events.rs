//! Expands a scenario's events into tasks for single peers.

use fastrand::Rng;
use tollbridge_proto::{Duration, Instant};

use super::{Driver, EmptySelectionError, Ranking, Task, TrueState};
use crate::LinkId;
use crate::scenario::{EventKind, Operation, Select};

impl Driver {
    pub(super) fn schedule_joins(&mut self) {
        let mut joins: Vec<(f64, f64, f64)> = (self.scenario.events.iter())
            .filter_map(|event| match event.kind {
                EventKind::Join { fraction, over_s } => Some((event.at_s, fraction, over_s)),
                _ => None,
            })
            .collect();
        joins.sort_by(|first, second| first.0.total_cmp(&second.0));
        let viewers_per_unit =
            f64::from(self.scenario.viewers) / joins.iter().map(|join| join.1).sum::<f64>();
        let (mut joined_fraction, mut first_viewer) = (0.0, 0);
        for (at_s, fraction, over_s) in joins {
            joined_fraction += fraction;
            let count = (joined_fraction * viewers_per_unit).round() as u32 - first_viewer;
            for index in 0..count {
                let link = LinkId(self.scenario.origins.count + first_viewer + index);
                if self.owns_link(link) {
                    let time = self
                        .clock
                        .convert_to_instant(at_s + over_s * f64::from(index) / f64::from(count));
                    self.schedule_task(time, Task::Join(link));
                    self.audience.push(link);
                }
            }
            first_viewer += count;
        }
    }

    pub(super) fn start_event(
        &mut self,
        time: Instant,
        event_index: usize,
        measure_peer: &mut dyn FnMut(Ranking, &TrueState) -> u64,
    ) -> Result<(), EmptySelectionError> {
        let event = self.scenario.events[event_index].clone();
        let (targets, operation, over_s) = match event.kind {
            EventKind::Join { .. }
            | EventKind::Steady { .. }
            | EventKind::CrashPublisher
            | EventKind::AddRelays { .. } => {
                return Ok(());
            }
            EventKind::Churn { .. } => {
                let rng = self.create_event_rng(event_index, Some(self.host.index));
                self.schedule_churn(time, event_index, rng);
                return Ok(());
            }
            EventKind::CrashHost { count } => {
                (self.select_host_viewers(event_index, count), Operation::Crash, 0.0)
            }
            EventKind::Apply { selector, operation } => (
                self.select_peers(event_index, &selector, measure_peer),
                operation,
                selector.over_s,
            ),
        };
        if targets.is_empty() && self.host.count == 1 {
            return Err(EmptySelectionError { event_index, at_s: event.at_s });
        }
        let side = self.allocate_side(operation);
        self.schedule_targets(time, over_s, &targets, operation, side);
        if let Operation::Partition { origin_count, .. } = operation {
            let mut origins = self.shuffle_running_servers(event_index, Select::Origins);
            origins.retain(|origin| !targets.contains(origin));
            origins.truncate(origin_count as usize);
            self.schedule_targets(time, over_s, &origins, operation, side);
        }
        Ok(())
    }

    /// Each partition has its own side, so two that overlap are also cut off from each other.
    pub(super) fn allocate_side(&mut self, operation: Operation) -> u32 {
        self.side_count += u32::from(matches!(operation, Operation::Partition { .. }));
        self.side_count
    }

    pub(super) fn schedule_targets(
        &mut self,
        time: Instant,
        over_s: f64,
        targets: &[TrueState],
        operation: Operation,
        side: u32,
    ) {
        for (index, &TrueState { link, peer, .. }) in targets.iter().enumerate() {
            let offset = Duration::from_secs_f64(over_s * index as f64 / targets.len() as f64);
            self.schedule_task(time + offset, Task::Apply { link, peer, operation, side });
        }
    }

    pub(super) fn is_steady(&self, time: Instant) -> bool {
        self.scenario.events.iter().any(|event| match event.kind {
            EventKind::Steady { duration_s } => (self.clock.convert_to_instant(event.at_s)
                ..self.clock.convert_to_instant(event.at_s + duration_s))
                .contains(&time),
            _ => false,
        })
    }

    /// Draws exits at the rate of the whole audience. [`run_churn`](Self::run_churn) discards those
    /// of viewers that do not run, which leaves a Poisson process over the running ones.
    fn schedule_churn(&mut self, time: Instant, event_index: usize, mut rng: Rng) {
        let event = &self.scenario.events[event_index];
        let EventKind::Churn { duration_s, fraction_per_minute, .. } = event.kind else { return };
        let exits_per_second = fraction_per_minute / 60.0 * self.audience.len() as f64;
        let next_time = time + Duration::from_secs_f64(-(1.0 - rng.f64()).ln() / exits_per_second);
        if exits_per_second > 0.0
            && next_time < self.clock.convert_to_instant(event.at_s + duration_s)
        {
            self.schedule_task(next_time, Task::Churn { event_index, rng });
        }
    }

    pub(super) fn run_churn(&mut self, time: Instant, event_index: usize, mut rng: Rng) {
        let EventKind::Churn { crash_share, .. } = self.scenario.events[event_index].kind else {
            return;
        };
        let index = rng.usize(..self.audience.len());
        let operation = if rng.f64() < crash_share { Operation::Crash } else { Operation::Leave };
        let link = self.audience[index];
        if !self.is_steady(time) && self.get_state(link).is_some_and(|state| state.is_running()) {
            self.apply_operation(time, link, operation, 0);
            self.audience[index] = LinkId(self.allocate_peer_number());
            self.start_endpoint(time, self.audience[index]);
        }
        self.schedule_churn(time, event_index, rng);
    }
}

//! Debounces alarms, and records when each one started and ended.

use std::collections::VecDeque;

use serde::Serialize;
use tollbridge_proto::{Duration, Instant};

use super::alarms::{Alarm, AlarmKind};

pub(super) const MAX_ENDED_COUNT: usize = 500;
/// An alarm ends once its condition has been false for this long.
const CLEAR_DELAY: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Serialize)]
pub(crate) struct Incident {
    #[serde(flatten)]
    pub alarm: Alarm,
    pub start_unix_ms: u64,
    pub end_unix_ms: Option<u64>,
}

#[derive(Debug)]
struct Condition {
    newest: Alarm,
    /// The first alarm of the highest severity since the raise delay, if that has passed.
    worst: Option<Alarm>,
    started_at: Instant,
    start_unix_ms: u64,
    observed_at: Instant,
}

#[derive(Debug, Default)]
pub(super) struct IncidentLog {
    conditions: Vec<Condition>,
    ended: VecDeque<Incident>,
}

impl IncidentLog {
    /// Records the `alarms` whose conditions hold at `now`, which is `unix_ms` on the wall clock.
    pub fn record_alarms(&mut self, now: Instant, unix_ms: u64, alarms: Vec<Alarm>) {
        for alarm in alarms {
            let is_same = |other: &Alarm| other.kind == alarm.kind && other.server == alarm.server;
            match self.conditions.iter_mut().find(|condition| is_same(&condition.newest)) {
                Some(condition) => (condition.newest, condition.observed_at) = (alarm, now),
                None => self.conditions.push(Condition {
                    newest: alarm,
                    worst: None,
                    started_at: now,
                    start_unix_ms: unix_ms,
                    observed_at: now,
                }),
            }
        }
        self.conditions.retain(|other| other.worst.is_some() || other.observed_at == now);
        for Condition { newest, worst, started_at, .. } in &mut self.conditions {
            if now - *started_at >= get_raise_delay(newest.kind)
                && worst.as_ref().is_none_or(|worst| newest.severity < worst.severity)
            {
                tracing::warn!(alarm = newest.message, "an alarm has started");
                *worst = Some(newest.clone());
            }
        }
        let has_ended = |condition: &mut Condition| now - condition.observed_at >= CLEAR_DELAY;
        for condition in self.conditions.extract_if(.., has_ended).collect::<Vec<_>>() {
            let Condition { newest, worst, started_at, start_unix_ms, observed_at } = condition;
            tracing::info!(alarm = newest.message, "an alarm has ended");
            self.add_incident(worst.unwrap_or(newest), start_unix_ms, observed_at - started_at);
        }
    }

    /// Adds an incident that has ended.
    pub fn add_incident(&mut self, alarm: Alarm, start_unix_ms: u64, duration: Duration) {
        if self.ended.len() == MAX_ENDED_COUNT {
            self.ended.pop_front();
        }
        let end_unix_ms = Some(start_unix_ms + duration.as_millis());
        self.ended.push_back(Incident { alarm, start_unix_ms, end_unix_ms });
    }

    /// Returns the incidents that have not ended, the most important first.
    pub fn list_alarms(&self) -> Vec<Incident> {
        let mut alarms: Vec<_> = (self.conditions.iter())
            .filter(|condition| condition.worst.is_some())
            .map(|condition| Incident {
                alarm: condition.newest.clone(),
                start_unix_ms: condition.start_unix_ms,
                end_unix_ms: None,
            })
            .collect();
        alarms.sort_by_key(|incident| (incident.alarm.severity, incident.alarm.kind));
        alarms
    }

    /// Returns all incidents, the newest first.
    pub fn list_incidents(&self) -> Vec<Incident> {
        let mut incidents = self.list_alarms();
        incidents.extend(self.ended.iter().cloned());
        incidents.sort_by_key(|incident| std::cmp::Reverse(incident.start_unix_ms));
        incidents
    }
}

/// Returns how long a condition must hold. Joins, starts and takeovers cause shorter ones.
fn get_raise_delay(kind: AlarmKind) -> Duration {
    match kind {
        // The lifetime of a report has passed already.
        AlarmKind::OriginDown | AlarmKind::PublisherDown => Duration::from_millis(400),
        AlarmKind::NoFeed | AlarmKind::NoInput => Duration::from_millis(400),
        _ => Duration::from_millis(1_400),
    }
}

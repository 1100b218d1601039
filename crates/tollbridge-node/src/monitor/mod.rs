//! Monitors a broadcast from an origin or a publisher. See `journal/operator-dashboard.md`.

mod alarms;
mod exchange;
mod history;
mod incidents;
mod overview;
mod report;
mod server_table;
#[cfg(test)]
mod tests;

use serde::Serialize;
use tollbridge_proto::{Duration, Instant, Phase, Status};

use alarms::{Alarm, AlarmKind, Severity, find_alarms, find_lost_relays};
pub use exchange::ServerNames;
pub(crate) use exchange::{MonitorReceiver, start_monitor};
use history::{History, MAX_SAMPLE_COUNT, Point};
use incidents::{Incident, IncidentLog};
pub(crate) use overview::Overview;
pub(crate) use server_table::ServerState;
use server_table::{Server, ServerTable};

/// The newest overview, and the history and the incidents that led to it.
#[derive(Debug, Default)]
pub(crate) struct Monitor {
    overview: Overview,
    updated_at: Instant,
    history: History,
    incidents: IncidentLog,
    live_publisher: Option<Server>,
    /// When this node first saw the latest broadcast live, and when that ended.
    broadcast: Option<(Instant, Option<Instant>)>,
}

/// The body of `GET /history`.
#[derive(Debug, Serialize)]
pub(crate) struct HistoryBody {
    start_unix_s: u64,
    end_unix_s: u64,
    step_s: u64,
    points: Vec<Point>,
    incidents: Vec<Incident>,
}

impl Monitor {
    pub fn get_overview(&self) -> &Overview {
        &self.overview
    }

    /// Returns the time since the overview was made.
    pub fn get_age(&self, now: Instant) -> Duration {
        now - self.updated_at
    }

    /// Returns the last `duration_s` seconds or, without it, the latest broadcast.
    pub fn get_history(&self, duration_s: Option<u64>) -> HistoryBody {
        let now_s = convert_to_seconds(self.updated_at);
        let (start_s, end_s) = match (duration_s, self.broadcast) {
            (None, Some((start, end))) => {
                (convert_to_seconds(start), end.map_or(now_s, convert_to_seconds))
            }
            _ => (now_s.saturating_sub(duration_s.unwrap_or(600)), now_s),
        };
        let start_s = start_s.max(end_s.saturating_sub(MAX_SAMPLE_COUNT));
        let now_ms = (self.updated_at - Instant::ZERO).as_millis();
        let offset_s = self.overview.unix_ms.saturating_sub(now_ms) / 1_000;
        let (step_s, points) = self.history.list_points(start_s, end_s, offset_s);
        let (start_unix_s, end_unix_s) = (start_s + offset_s, end_s + offset_s);
        let incidents = self.incidents.list_incidents();
        HistoryBody { start_unix_s, end_unix_s, step_s, points, incidents }
    }

    fn update_overview(
        &mut self,
        now: Instant,
        unix_ms: u64,
        status: &Status,
        table: &ServerTable,
    ) {
        let (origins, publishers) = (table.list_servers(now, true), table.list_servers(now, false));
        let mut overview = Overview::new(unix_ms, status, origins, publishers);
        match (overview.phase, &mut self.broadcast) {
            (Phase::Live, None | Some((_, Some(_)))) => self.broadcast = Some((now, None)),
            (Phase::Ended, Some((_, end @ None))) => {
                (*end, self.live_publisher) = (Some(now), None)
            }
            _ => {}
        }
        let takeover = self.detect_takeover(&overview, table);
        for alarm in takeover.into_iter().chain(find_lost_relays(&self.overview, &overview)) {
            self.incidents.add_incident(alarm, unix_ms, Duration::ZERO);
        }
        self.incidents.record_alarms(now, unix_ms, find_alarms(&overview));
        overview.alarms = self.incidents.list_alarms();
        if let Some(figures) = overview.figures {
            self.history.record_sample(convert_to_seconds(now), figures);
        }
        (self.overview, self.updated_at) = (overview, now);
    }

    /// Records the live publisher, and returns an alarm if it has changed within one broadcast.
    fn detect_takeover(&mut self, overview: &Overview, table: &ServerTable) -> Option<Alarm> {
        self.live_publisher.take_if(|previous| table.has_publisher_ended(&previous.id));
        let live =
            overview.find_live_publisher().filter(|live| !table.has_publisher_ended(&live.id))?;
        let previous = self.live_publisher.replace(live.clone())?;
        let is_restart = previous.name == live.name
            && overview.publishers.iter().all(|publisher| publisher.id != previous.id);
        (previous.id != live.id && !is_restart).then(|| {
            let message = format!("Publisher {} took over from {}", live.name, previous.name);
            Alarm::new(Severity::Warning, AlarmKind::Takeover, &live.name, message)
        })
    }
}

fn convert_to_seconds(time: Instant) -> u64 {
    time.as_micros() / 1_000_000
}

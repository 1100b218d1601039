//! The newest report of every origin and publisher.
//!
//! Sessions exist only between a publisher and an origin, so each server forwards the reports of the
//! other role. A report therefore takes at most two hops, and cannot circulate.

use serde::Serialize;
use tollbridge_proto::session::PublicKey;
use tollbridge_proto::{Duration, Instant, MAX_SERVER_REPORTS_BYTES, Phase};

use super::report::{ServerId, ServerReport};

/// The age above which a report is stale. It outlasts three lost reports on two hops.
const REPORT_LIFETIME: Duration = Duration::from_millis(2_500);
/// A publisher without a report for this long is removed.
const PUBLISHER_LIFETIME: Duration = Duration::from_secs(3 * 3_600);
const MAX_PUBLISHER_COUNT: usize = 16;

/// Whether a server's report is current.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ServerState {
    Up,
    /// It has not reported since a time at which a report could have arrived.
    Down,
    /// No server could forward its report, or this node has just started.
    Unknown,
}

/// One server as this node sees it.
#[derive(Debug, Clone, Serialize)]
pub(crate) struct Server {
    #[serde(skip)]
    pub id: ServerId,
    pub name: String,
    pub state: ServerState,
    pub is_this_node: bool,
    pub report_age_ms: Option<u64>,
    pub report: Option<ServerReport>,
}

impl Server {
    /// Returns the report unless it is stale.
    pub fn get_current_report(&self) -> Option<&ServerReport> {
        self.report.as_ref().filter(|_| self.state == ServerState::Up)
    }
}

#[derive(Debug)]
struct Entry {
    id: ServerId,
    name: String,
    /// When the report was made or, without one, when the table was.
    reported_at: Instant,
    report: Option<ServerReport>,
    /// Whether it has been found down since that report. The loss of the forwarders is no recovery.
    is_down: bool,
    /// Whether its uptime has grown. A forwarder that was paused repeats a report of any age.
    has_advanced: bool,
}

#[derive(Debug)]
pub(super) struct ServerTable {
    own_id: ServerId,
    entries: Vec<Entry>,
    created_at: Instant,
    has_ended: bool,
    end_number: Option<u64>,
    /// When this node last saw a broadcast end.
    ended_at: Option<Instant>,
}

impl ServerTable {
    /// `origins` has the key and the name of each origin. The first name of a key applies.
    pub fn new(now: Instant, own_id: ServerId, origins: Vec<(PublicKey, String)>) -> Self {
        let mut entries = Vec::<Entry>::new();
        for (key, name) in origins {
            let id = ServerId::Origin(key);
            if entries.iter().all(|entry| entry.id != id) {
                entries.push(Entry {
                    id,
                    name,
                    reported_at: now,
                    report: None,
                    is_down: false,
                    has_advanced: false,
                });
            }
        }
        Self {
            own_id,
            entries,
            created_at: now,
            has_ended: false,
            end_number: None,
            ended_at: None,
        }
    }

    /// Starts a reporting interval. Call it after the payloads that have arrived.
    pub fn set_own_report(&mut self, now: Instant, report: ServerReport) {
        self.set_report(now, self.own_id.clone(), report);
        self.detect_down_servers(now);
    }

    /// Records the reports of `payload`, up to the first malformed one.
    pub fn handle_payload(&mut self, arrival: Instant, mut payload: &[u8]) {
        while let Ok(((age, id, report), rest)) =
            postcard::take_from_bytes::<(Duration, _, _)>(payload)
        {
            self.set_report(arrival - age, id, report);
            payload = rest;
        }
    }

    /// Returns this node's report and the current ones of the other role, in one payload per datagram.
    pub fn build_payloads(&self, now: Instant) -> Vec<Vec<u8>> {
        let mut payloads = Vec::<Vec<u8>>::new();
        for entry in self.entries.iter().filter(|entry| entry.is_current(now)) {
            if (entry.id == self.own_id || self.is_neighbour(entry))
                && let Some(report) = &entry.report
                && let Ok(bytes) =
                    postcard::to_stdvec(&(now - entry.reported_at, &entry.id, report))
            {
                match payloads.last_mut() {
                    Some(last) if last.len() + bytes.len() <= MAX_SERVER_REPORTS_BYTES => {
                        last.extend(bytes)
                    }
                    _ => payloads.push(bytes),
                }
            }
        }
        payloads
    }

    /// Records the `number` of the latest end. This node may have missed that end's phase.
    pub fn record_end_number(&mut self, now: Instant, number: u64) {
        if self.end_number.replace(number).is_some_and(|previous| previous < number) {
            self.ended_at = Some(now);
        }
    }

    /// Removes the publishers that are no longer expected. `has_ended` is whether this node's
    /// broadcast has ended.
    pub fn remove_stale_publishers(&mut self, now: Instant, has_ended: bool) {
        if !std::mem::replace(&mut self.has_ended, has_ended) && has_ended {
            self.ended_at = Some(now);
        }
        self.entries.retain(|entry| {
            let lifetime = if entry.has_ended(self.ended_at) || !entry.has_advanced {
                REPORT_LIFETIME
            } else {
                PUBLISHER_LIFETIME
            };
            entry.id.is_origin() || now - entry.reported_at <= lifetime
        });
    }

    /// Returns whether `id` is a listed publisher whose broadcast has ended.
    pub fn has_publisher_ended(&self, id: &ServerId) -> bool {
        self.entries.iter().any(|entry| entry.id == *id && entry.has_ended(self.ended_at))
    }

    /// Lists the origins if `is_origin`, and otherwise the publishers.
    pub fn list_servers(&self, now: Instant, is_origin: bool) -> Vec<Server> {
        let describe = |entry: &Entry| {
            let age = now - entry.reported_at;
            Server {
                id: entry.id.clone(),
                name: entry.name.clone(),
                state: match entry.is_current(now) {
                    true => ServerState::Up,
                    false if entry.is_down => ServerState::Down,
                    false => ServerState::Unknown,
                },
                is_this_node: entry.id == self.own_id,
                report_age_ms: entry.report.as_ref().map(|_| age.as_millis()),
                report: entry.report.clone(),
            }
        };
        self.entries
            .iter()
            .filter(|entry| entry.id.is_origin() == is_origin)
            .map(describe)
            .collect()
    }

    fn detect_down_servers(&mut self, now: Instant) {
        // A neighbour that has just started has not heard from the others yet.
        let has_forwarder = self.entries.iter().any(|entry| {
            self.is_neighbour(entry)
                && now - entry.reported_at <= REPORT_LIFETIME / 2
                && entry.report.as_ref().is_some_and(|r| r.uptime_ms > REPORT_LIFETIME.as_millis())
        });
        for index in 0..self.entries.len() {
            let entry = &self.entries[index];
            let is_reachable = has_forwarder || self.is_neighbour(entry);
            // After the end, no publisher remains to forward the report of a recovery.
            self.entries[index].is_down = (entry.is_down && !self.has_ended)
                || (is_reachable && now - entry.reported_at > REPORT_LIFETIME);
        }
    }

    fn is_neighbour(&self, entry: &Entry) -> bool {
        entry.id.is_origin() != self.own_id.is_origin()
    }

    fn set_report(&mut self, reported_at: Instant, id: ServerId, report: ServerReport) {
        if let Some(entry) = self.entries.iter_mut().find(|entry| entry.id == id) {
            if entry.report.is_none() || entry.reported_at <= reported_at {
                entry.has_advanced |=
                    entry.report.as_ref().is_some_and(|old| old.uptime_ms < report.uptime_ms);
                (entry.reported_at, entry.report, entry.is_down) =
                    (reported_at, Some(report), false);
            }
        } else if let ServerId::Publisher { name, .. } = id.clone() {
            // A publisher replaces the oldest of the same name whose last report precedes its start.
            let started_at = reported_at - Duration::from_millis(report.uptime_ms);
            let predecessors = self.entries.iter().enumerate().filter(|(_, entry)| {
                !entry.id.is_origin() && entry.name == name && entry.reported_at <= started_at
            });
            if let Some((index, _)) = predecessors.min_by_key(|(_, entry)| entry.reported_at) {
                self.entries.remove(index);
            }
            let publishers = self.entries.iter().enumerate().filter(|(_, e)| !e.id.is_origin());
            if publishers.clone().count() >= MAX_PUBLISHER_COUNT
                && let Some((index, _)) = publishers.min_by_key(|(_, entry)| entry.reported_at)
            {
                self.entries.remove(index);
            }
            let is_replaced = self.entries.iter().any(|entry| {
                entry.name == name && entry.get_start_time().is_some_and(|at| at >= reported_at)
            });
            // A report from before this node's start may be the last of an earlier broadcast.
            if !is_replaced && reported_at >= self.created_at {
                self.entries.push(Entry {
                    id,
                    name,
                    reported_at,
                    report: Some(report),
                    is_down: false,
                    has_advanced: false,
                });
            }
        }
    }
}

impl Entry {
    fn is_current(&self, now: Instant) -> bool {
        self.report.is_some() && now - self.reported_at <= REPORT_LIFETIME
    }

    /// Returns whether this is a publisher whose broadcast has ended, so that it exits. One that
    /// started after `ended_at`, or has kept running, belongs to the next broadcast.
    fn has_ended(&self, ended_at: Option<Instant>) -> bool {
        let Some(report) = self.report.as_ref().filter(|_| !self.id.is_origin()) else {
            return false;
        };
        report.phase == Phase::Ended
            || ended_at.is_some_and(|ended_at| {
                self.get_start_time() <= Some(ended_at)
                    && (report.phase == Phase::Draining
                        || self.reported_at <= ended_at + REPORT_LIFETIME)
            })
    }

    fn get_start_time(&self) -> Option<Instant> {
        Some(self.reported_at - Duration::from_millis(self.report.as_ref()?.uptime_ms))
    }
}

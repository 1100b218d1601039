//! The newest report of every origin and publisher.
//!
//! Each server sends its own report, and forwards those of the other role, so a current report takes
//! at most two hops and cannot circulate. It also passes on the publishers that are down.

use serde::{Deserialize, Serialize};
use tollbridge_proto::session::PublicKey;
use tollbridge_proto::{Duration, EndNumbers, Instant, MAX_SERVER_REPORTS_BYTES, Phase};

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

/// One report in a payload.
#[derive(Debug, Serialize, Deserialize)]
struct ReportMessage {
    age: Duration,
    id: ServerId,
    report: ServerReport,
    previous_end_number: u64,
    /// Whether this is the last report of a publisher that is down.
    is_down: bool,
    /// Whether an origin forwards it, which it does only for the publishers.
    is_forwarded_by_origin: bool,
}

#[derive(Debug)]
struct Entry {
    id: ServerId,
    name: String,
    /// When the report was made or, without one, when the table was.
    reported_at: Instant,
    report: Option<ServerReport>,
    /// The number of the latest end before a publisher's broadcast.
    previous_end_number: u64,
    /// Whether it has been found down since that report. The loss of the forwarders is no recovery.
    is_down: bool,
    /// Whether its uptime has grown. A forwarder that was paused repeats a report of any age.
    has_advanced: bool,
    /// When the first report of a publisher arrived, unless it has replaced an earlier process.
    added_at: Option<Instant>,
}

#[derive(Debug)]
pub(super) struct ServerTable {
    own_id: ServerId,
    entries: Vec<Entry>,
    created_at: Instant,
    has_ended: bool,
    end_numbers: EndNumbers,
}

impl ServerTable {
    /// `origins` has the key and the name of each origin. The first name of a key applies.
    pub fn new(now: Instant, own_id: ServerId, origins: Vec<(PublicKey, String)>) -> Self {
        let (entries, end_numbers) = (Vec::new(), EndNumbers::default());
        let mut table = Self { own_id, entries, created_at: now, has_ended: false, end_numbers };
        table.set_origins(now, origins);
        table
    }

    /// Replaces the origins, which are given as to [`Self::new`]. Those that stay keep their reports.
    pub fn set_origins(&mut self, now: Instant, origins: Vec<(PublicKey, String)>) {
        self.entries.retain(|entry| match entry.id {
            ServerId::Origin(key) => origins.iter().any(|(other, _)| *other == key),
            ServerId::Publisher { .. } => true,
        });
        for (key, name) in origins {
            let id = ServerId::Origin(key);
            if self.entries.iter().all(|entry| entry.id != id) {
                self.entries.push(Entry::new(id, name, now));
            }
        }
    }

    /// Starts a reporting interval. Call it after the payloads that have arrived.
    pub fn set_own_report(&mut self, now: Instant, report: ServerReport) {
        let message = ReportMessage {
            age: Duration::ZERO,
            id: self.own_id.clone(),
            report,
            previous_end_number: self.end_numbers.previous,
            is_down: false,
            is_forwarded_by_origin: false,
        };
        self.set_report(now, message);
        self.detect_down_servers(now);
    }

    /// Records the reports of `payload`, up to the first malformed one.
    pub fn handle_payload(&mut self, arrival: Instant, mut payload: &[u8]) {
        while let Ok((message, rest)) = postcard::take_from_bytes::<ReportMessage>(payload) {
            if message.is_down {
                self.add_down_publisher(arrival, message);
            } else if !(message.is_forwarded_by_origin && self.own_id.is_origin()) {
                self.set_report(arrival, message);
            }
            payload = rest;
        }
    }

    /// Returns this node's report, the current ones of the other role, and the last ones of the
    /// publishers that are down, in one payload per datagram.
    pub fn build_payloads(&self, now: Instant) -> Vec<Vec<u8>> {
        let mut payloads = Vec::<Vec<u8>>::new();
        let messages = self.entries.iter().filter_map(|entry| self.build_message(now, entry));
        for bytes in messages.filter_map(|message| postcard::to_stdvec(&message).ok()) {
            match payloads.last_mut() {
                Some(last) if last.len() + bytes.len() <= MAX_SERVER_REPORTS_BYTES => {
                    last.extend(bytes)
                }
                _ => payloads.push(bytes),
            }
        }
        payloads
    }

    /// Records which ends this node knows.
    pub fn set_end_numbers(&mut self, end_numbers: EndNumbers) {
        self.end_numbers = end_numbers;
    }

    /// Removes the publishers that are no longer expected. `has_ended` is whether this node's
    /// broadcast has ended.
    pub fn remove_stale_publishers(&mut self, now: Instant, has_ended: bool) {
        self.has_ended = has_ended;
        self.entries.retain(|entry| {
            let lifetime = if entry.has_ended(self.end_numbers) || !entry.has_advanced {
                REPORT_LIFETIME
            } else {
                PUBLISHER_LIFETIME
            };
            entry.id.is_origin() || now - entry.reported_at <= lifetime
        });
        // A pause of this host hides the time between a process's last report and its successor's start.
        let indices = 0..self.entries.len();
        let mut pairs = indices.clone().flat_map(|old| indices.clone().map(move |new| (old, new)));
        if let Some((old, new)) = pairs.find(|&(old, new)| {
            let (old, new) = (&self.entries[old], &self.entries[new]);
            !old.id.is_origin()
                && old.name == new.name
                && !old.is_current(now)
                && new.is_current(now)
                && Some(old.reported_at) <= new.added_at
        }) {
            self.entries[new].added_at = None;
            self.entries.remove(old);
        }
    }

    /// Returns whether `id` is a listed publisher whose broadcast has ended.
    pub fn has_publisher_ended(&self, id: &ServerId) -> bool {
        self.entries.iter().any(|entry| entry.id == *id && entry.has_ended(self.end_numbers))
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

    fn build_message(&self, now: Instant, entry: &Entry) -> Option<ReportMessage> {
        let is_current = entry.is_current(now);
        let is_sent = match is_current {
            true => entry.id == self.own_id || self.is_neighbour(entry),
            false => entry.is_down && !entry.id.is_origin(),
        };
        Some(ReportMessage {
            age: now - entry.reported_at,
            id: entry.id.clone(),
            report: entry.report.as_ref().filter(|_| is_sent)?.clone(),
            previous_end_number: entry.previous_end_number,
            is_down: !is_current,
            is_forwarded_by_origin: self.own_id.is_origin() && entry.id != self.own_id,
        })
    }

    fn set_report(&mut self, arrival: Instant, message: ReportMessage) {
        let reported_at = arrival - message.age;
        if let Some(entry) = self.entries.iter_mut().find(|entry| entry.id == message.id) {
            if entry.report.is_none() || entry.reported_at <= reported_at {
                entry.set_report(reported_at, message);
            }
        } else if let ServerId::Publisher { name, .. } = message.id.clone() {
            let is_replaced = self.entries.iter().any(|entry| {
                entry.name == name && entry.get_start_time().is_some_and(|at| at >= reported_at)
            });
            // A report from before this node's start may be the last of an earlier broadcast.
            if is_replaced || reported_at < self.created_at {
                return;
            }
            // A publisher replaces the oldest of the same name whose last report precedes its start.
            let started_at = reported_at - Duration::from_millis(message.report.uptime_ms);
            let predecessors = self.entries.iter().enumerate().filter(|(_, entry)| {
                !entry.id.is_origin() && entry.name == name && entry.reported_at <= started_at
            });
            let index = predecessors.min_by_key(|(_, entry)| entry.reported_at).map(|(i, _)| i);
            let predecessor = index.map(|index| self.entries.remove(index));
            let mut entry = Entry::new(message.id.clone(), name, reported_at);
            entry.set_report(reported_at, message);
            match predecessor {
                Some(predecessor) => {
                    entry.has_advanced = predecessor.has_advanced;
                    // A process that fails at its start has not heard of any end.
                    entry.previous_end_number =
                        entry.previous_end_number.max(predecessor.previous_end_number);
                }
                None => entry.added_at = Some(arrival),
            }
            self.add_publisher(entry);
        }
    }

    /// Lists a publisher that went down before this node started, unless its name has returned.
    fn add_down_publisher(&mut self, arrival: Instant, message: ReportMessage) {
        let ServerId::Publisher { name, .. } = message.id.clone() else { return };
        let publishers = self.entries.iter().filter(|entry| !entry.id.is_origin());
        if publishers.clone().count() < MAX_PUBLISHER_COUNT
            && publishers.clone().all(|entry| entry.name != name)
        {
            let mut entry = Entry::new(message.id.clone(), name, arrival);
            entry.set_report(arrival - message.age, message);
            self.entries.push(Entry { has_advanced: true, is_down: true, ..entry });
        }
    }

    fn add_publisher(&mut self, entry: Entry) {
        let publishers = self.entries.iter().enumerate().filter(|(_, e)| !e.id.is_origin());
        if publishers.clone().count() >= MAX_PUBLISHER_COUNT
            && let Some((index, _)) = publishers.min_by_key(|(_, entry)| entry.reported_at)
        {
            self.entries.remove(index);
        }
        self.entries.push(entry);
    }
}

impl Entry {
    fn new(id: ServerId, name: String, reported_at: Instant) -> Self {
        Self {
            id,
            name,
            reported_at,
            report: None,
            previous_end_number: 0,
            is_down: false,
            has_advanced: false,
            added_at: None,
        }
    }

    fn set_report(&mut self, reported_at: Instant, message: ReportMessage) {
        self.has_advanced |=
            self.report.as_ref().is_some_and(|old| old.uptime_ms < message.report.uptime_ms);
        self.previous_end_number = self.previous_end_number.max(message.previous_end_number);
        (self.reported_at, self.report, self.is_down) = (reported_at, Some(message.report), false);
    }

    fn is_current(&self, now: Instant) -> bool {
        self.report.is_some() && now - self.reported_at <= REPORT_LIFETIME
    }

    /// Returns whether this is a publisher whose broadcast has ended, so that it exits.
    fn has_ended(&self, end_numbers: EndNumbers) -> bool {
        let report = self.report.as_ref().filter(|_| !self.id.is_origin());
        report.is_some_and(|report| {
            report.phase == Phase::Ended || self.previous_end_number < end_numbers.latest
        })
    }

    fn get_start_time(&self) -> Option<Instant> {
        Some(self.reported_at - Duration::from_millis(self.report.as_ref()?.uptime_ms))
    }
}

//! The conditions that need an operator's attention.

use serde::Serialize;
use tollbridge_proto::Phase;

use super::Overview;
use super::server_table::{Server, ServerState};

/// The shares of affected viewers or chunks from which a warning and a critical alarm start.
const WARNING_RATIO: f64 = 0.01;
const CRITICAL_RATIO: f64 = 0.05;

/// In the order of display.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Severity {
    Critical,
    Warning,
}

/// In the order of display, which has causes before their effects.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum AlarmKind {
    NoFeed,
    OriginDown,
    OriginFault,
    PublisherDown,
    NoInput,
    PublisherFault,
    RelayUnreachable,
    NoCapacity,
    Skips,
    ReducedOutput,
    /// Only incidents have these two kinds.
    Takeover,
    RelayLost,
}

#[derive(Debug, Clone, PartialEq, Serialize)]
pub(crate) struct Alarm {
    pub severity: Severity,
    pub kind: AlarmKind,
    /// The server's name, or empty for the whole stream.
    pub server: String,
    pub message: String,
}

impl Alarm {
    pub fn new(severity: Severity, kind: AlarmKind, server: &str, message: String) -> Self {
        Self { severity, kind, server: server.into(), message }
    }
}

/// Returns the alarms whose conditions hold in `overview`.
pub(super) fn find_alarms(overview: &Overview) -> Vec<Alarm> {
    let mut alarms = Vec::new();
    if matches!(overview.phase, Phase::Stalled | Phase::Unreachable) {
        let is_view_partial =
            overview.origins.iter().any(|origin| origin.state == ServerState::Unknown);
        let cause = match overview.phase {
            Phase::Stalled if is_view_partial => {
                "no origin receives chunks, except perhaps those in an unknown state"
            }
            Phase::Stalled => "no origin receives chunks",
            _ => "no origin answers",
        };
        let message = format!("No feed: {cause}");
        alarms.push(Alarm::new(Severity::Critical, AlarmKind::NoFeed, "", message));
    }
    let phase = overview.phase;
    alarms.extend(overview.origins.iter().filter_map(|origin| check_origin(origin, phase)));
    alarms.extend(overview.publishers.iter().filter_map(check_publisher));
    alarms.extend(overview.relays.iter().filter(|relay| relay.is_unreachable).map(|relay| {
        let name = relay.address.to_string();
        let message = format!("No viewer reaches relay {name}: open that UDP port in its firewall");
        Alarm::new(Severity::Warning, AlarmKind::RelayUnreachable, &name, message)
    }));
    if phase == Phase::Live {
        alarms.extend(check_audience(overview));
    }
    alarms
}

/// Returns an alarm for each relay server of `previous` that has left `overview` without a drain.
pub(super) fn find_lost_relays(previous: &Overview, overview: &Overview) -> Vec<Alarm> {
    let lost = previous.relays.iter().filter(|relay| {
        !relay.load.is_draining
            && overview.relays.iter().all(|other| other.address != relay.address)
    });
    let alarms = lost.map(|relay| {
        let message = format!("Relay {} is down, unreachable or revoked", relay.address);
        Alarm::new(Severity::Warning, AlarmKind::RelayLost, &relay.address.to_string(), message)
    });
    alarms.collect()
}

fn check_origin(origin: &Server, stream_phase: Phase) -> Option<Alarm> {
    let name = &origin.name;
    if origin.state == ServerState::Down {
        let message = format!("Origin {name} is down or unreachable");
        return Some(Alarm::new(Severity::Critical, AlarmKind::OriginDown, name, message));
    }
    // A live origin's health check fails only for a fault of its publisher, which has its own alarm.
    let report = (origin.get_current_report())
        .filter(|report| stream_phase == Phase::Live && report.phase != Phase::Live)?;
    let message = format!("Origin {name}: {}", report.health_error.as_ref()?);
    Some(Alarm::new(Severity::Critical, AlarmKind::OriginFault, name, message))
}

fn check_publisher(publisher: &Server) -> Option<Alarm> {
    let name = &publisher.name;
    if publisher.state == ServerState::Down {
        let message = format!("Publisher {name} is down or unreachable");
        return Some(Alarm::new(Severity::Warning, AlarmKind::PublisherDown, name, message));
    }
    let report = publisher.get_current_report()?;
    let (severity, fault) = match (report.phase, report.health_error.as_deref()) {
        (Phase::Joining | Phase::Waiting | Phase::Draining | Phase::Ended, _) => return None,
        // The level is absent from the first missing chunk on, 3 s before the phase changes.
        _ if report.ingest.as_ref().is_some_and(|ingest| ingest.audio_level_dbfs.is_none()) => {
            let message = format!("Publisher {name} has no input");
            return Some(Alarm::new(Severity::Warning, AlarmKind::NoInput, name, message));
        }
        (Phase::Live, Some(error)) => (Severity::Critical, error),
        (_, Some(error)) => (Severity::Warning, error),
        (_, None) => {
            let ingest = report.ingest.as_ref().filter(|ingest| ingest.is_output_reduced)?;
            let (height, rate) = (ingest.output_height, ingest.output_frame_rate);
            let message = format!("Publisher {name} lacks CPU time and encodes {height}p{rate}");
            return Some(Alarm::new(Severity::Warning, AlarmKind::ReducedOutput, name, message));
        }
    };
    let message = format!("Publisher {name}: {fault}");
    Some(Alarm::new(severity, AlarmKind::PublisherFault, name, message))
}

fn check_audience(overview: &Overview) -> Vec<Alarm> {
    let Some(figures) = overview.figures else { return Vec::new() };
    let (unserved_count, viewer_count) =
        (overview.viewers.unserved, overview.viewers.get_peer_count());
    let capacity = (
        AlarmKind::NoCapacity,
        unserved_count as f64 / viewer_count.max(1) as f64,
        format!("No capacity for {unserved_count} of {viewer_count} viewers"),
    );
    let skips = (
        AlarmKind::Skips,
        figures.skip_ratio,
        format!("Viewers skip {:.1} % of the chunks", 100.0 * figures.skip_ratio),
    );
    let create_alarm = |(kind, ratio, message): (_, f64, _)| {
        let severity = if ratio >= CRITICAL_RATIO { Severity::Critical } else { Severity::Warning };
        (ratio >= WARNING_RATIO).then(|| Alarm::new(severity, kind, "", message))
    };
    [capacity, skips].into_iter().filter_map(create_alarm).collect()
}

//! Describes a scenario in the run records.

use tollbridge_proto::CHUNK_DURATION;

use super::{Event, EventKind, Operation, Scenario};
use crate::Fault;
use crate::records::{EventMarker, RunInfo, Runner};

impl Scenario {
    /// Returns the content of `run.json` for a run of this scenario on `host_count` hosts.
    pub fn build_run_info(&self, runner: Runner, host_count: usize) -> RunInfo {
        RunInfo {
            duration_s: self.duration_s,
            chunk_ms: CHUNK_DURATION.as_millis() as u32,
            playout_delay_ms: self.playout_delay_ms as u32,
            keyframe_interval_s: self.keyframe_interval_s,
            layer_kbps: self.compute_published_kbps(self.layer_kbps),
            wait_s: self.get_wait_s(),
            scenario: self.name.clone(),
            seed: self.seed,
            viewer_count: self.viewers,
            runner: Some(runner),
            host_count,
            cdn: self.cdn.clone(),
            events: self.events.iter().map(build_marker).collect(),
            ..RunInfo::default()
        }
    }
}

pub(super) fn build_marker(event: &Event) -> EventMarker {
    let (action, duration_s) = match &event.kind {
        EventKind::Join { over_s, .. } => ("join", *over_s),
        EventKind::Churn { duration_s, .. } => ("churn", *duration_s),
        EventKind::Steady { duration_s } => ("steady", *duration_s),
        EventKind::CrashHost { .. } => ("crash_host", 0.0),
        EventKind::AddRelays { .. } => ("add_relays", 0.0),
        EventKind::CrashPublisher => ("crash_publisher", 0.0),
        EventKind::Apply { selector, operation } => {
            let (action, duration_s) = describe_operation(*operation);
            (action, selector.over_s + duration_s)
        }
    };
    EventMarker { at_s: event.at_s, duration_s, action: action.to_owned() }
}

fn describe_operation(operation: Operation) -> (&'static str, f64) {
    match operation {
        Operation::Leave => ("leave", 0.0),
        Operation::Crash => ("crash", 0.0),
        Operation::Rebind => ("rebind", 0.0),
        Operation::Restart { duration_s } => ("restart", duration_s),
        Operation::Pause { duration_s } => ("pause", duration_s),
        Operation::Partition { duration_s, .. } => ("partition", duration_s),
        Operation::ScaleLink { duration_s, .. } => ("scale_link", duration_s),
        Operation::SetLink { duration_s, .. } => ("set_link", duration_s),
        Operation::CrossTraffic { duration_s, .. } => ("cross_traffic", duration_s),
        Operation::Misbehave { duration_s, fault: Fault::Corrupt } => ("corrupt", duration_s),
        Operation::Misbehave { duration_s, .. } => ("misbehave", duration_s),
    }
}

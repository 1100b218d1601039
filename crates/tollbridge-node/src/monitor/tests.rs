//! The monitors of two origins and two publishers, in virtual time.

mod delivery;

use tollbridge_media::IngestStatus;
use tollbridge_proto::audience::{AudienceSummary, ViewerCounts};
use tollbridge_proto::session::PublicKey;
use tollbridge_proto::{EndNumbers, MAX_SERVER_REPORTS_BYTES};

use super::history::{Figures, MAX_INTERVAL_COUNT};
use super::incidents::MAX_ENDED_COUNT;
use super::report::{ServerId, ServerReport};
use super::*;

const START: Instant = Instant::from_micros(1_000_000_000);
const TICK: Duration = Duration::from_millis(500);

struct TestServer {
    name: &'static str,
    is_origin: bool,
    table: ServerTable,
    monitor: Monitor,
    report: ServerReport,
    previous_end_number: u64,
}

struct Deployment {
    now: Instant,
    end_number: u64,
    servers: Vec<TestServer>,
}

impl Deployment {
    fn start() -> Self {
        let mut deployment = Self { now: START, end_number: 0, servers: Vec::new() };
        ["a", "b", "main"].into_iter().for_each(|name| deployment.start_server(name, Phase::Live));
        deployment.start_server("standby", Phase::Standby);
        deployment.assert_alarms_after(10, &[]);
        deployment
    }

    fn start_server(&mut self, name: &'static str, phase: Phase) {
        let origins = ["a", "b"].map(|name| (PublicKey([name.as_bytes()[0]; 32]), name.to_owned()));
        let id = match origins.iter().find(|(_, other)| other == name) {
            Some((key, _)) => ServerId::Origin(*key),
            None => ServerId::Publisher { name: name.into(), run_id: self.now.as_micros() },
        };
        self.servers.push(TestServer {
            name,
            is_origin: id.is_origin(),
            table: ServerTable::new(self.now, id, origins.into()),
            monitor: Monitor::default(),
            report: ServerReport { phase, ..ServerReport::default() },
            previous_end_number: self.end_number,
        });
    }

    fn kill_server(&mut self, name: &str) {
        self.servers.remove(self.servers.iter().position(|server| server.name == name).unwrap());
    }

    fn run_tick(&mut self) {
        self.now += TICK;
        let mut payloads = Vec::new();
        for TestServer { is_origin, table, monitor, report, previous_end_number, .. } in
            &mut self.servers
        {
            table.set_end_numbers(EndNumbers {
                latest: self.end_number,
                previous: *previous_end_number,
            });
            table.set_own_report(self.now, report.clone());
            report.uptime_ms += TICK.as_millis();
            table.remove_stale_publishers(self.now, report.phase == Phase::Ended);
            let mut status = Status { phase: report.phase, ..Status::default() };
            status.audience.origin_count = 2;
            monitor.update_overview(self.now, self.now.as_micros() / 1_000, &status, table);
            payloads.extend(table.build_payloads(self.now).into_iter().map(|p| (*is_origin, p)));
        }
        for (is_origin, payload) in payloads {
            for server in self.servers.iter_mut().filter(|server| server.is_origin || is_origin) {
                server.table.handle_payload(self.now, &payload);
            }
        }
    }

    fn set_phases(&mut self, phase: Phase) {
        self.servers.iter_mut().for_each(|server| server.report.phase = phase);
    }

    /// Ends the broadcast, without a last report from the publishers.
    fn end_broadcast(&mut self) {
        self.servers.retain(|server| server.is_origin);
        self.set_phases(Phase::Ended);
        self.end_number += 1;
    }

    fn count_takeovers(&self) -> usize {
        let incidents = self.servers[0].monitor.get_history(None).incidents;
        incidents.iter().filter(|incident| incident.alarm.kind == AlarmKind::Takeover).count()
    }

    /// Runs for `seconds`, and compares every server's alarms with `expected`.
    #[track_caller]
    fn assert_alarms_after(&mut self, seconds: u64, expected: &[&str]) {
        (0..2 * seconds).for_each(|_| self.run_tick());
        for server in &self.servers {
            let alarms = &server.monitor.get_overview().alarms;
            let messages: Vec<_> = alarms.iter().map(|incident| &incident.alarm.message).collect();
            assert_eq!(messages, expected, "at {}", server.name);
        }
    }
}

#[test]
fn lost_origin_is_one_incident_at_every_server() {
    let mut deployment = Deployment::start();
    deployment.kill_server("b");
    deployment.assert_alarms_after(4, &["Origin b is down or unreachable"]);
    deployment.start_server("b", Phase::Live);
    deployment.assert_alarms_after(4, &[]);
    let incidents = deployment.servers[0].monitor.get_history(None).incidents;
    assert!(matches!(&incidents[..], [Incident { end_unix_ms: Some(_), .. }]), "{incidents:?}");
}

#[test]
fn restarted_publisher_replaces_its_entry_and_a_running_one_of_that_name_does_not() {
    let mut deployment = Deployment::start();
    deployment.start_server("standby", Phase::Standby);
    deployment.assert_alarms_after(4, &[]);
    deployment.kill_server("standby");
    deployment.assert_alarms_after(4, &["Publisher standby is down or unreachable"]);
    deployment.start_server("standby", Phase::Standby);
    deployment.assert_alarms_after(4, &[]);
    assert_eq!(deployment.servers[0].monitor.get_overview().publishers.len(), 3);
}

#[test]
fn stopped_origin_is_unknown_without_a_publisher_and_the_end_is_no_fault() {
    let mut deployment = Deployment::start();
    deployment.end_broadcast();
    let origin = deployment.servers.remove(1);
    deployment.assert_alarms_after(10, &[]);
    assert_eq!(deployment.servers[0].monitor.get_overview().origins[1].state, ServerState::Unknown);
    deployment.servers.push(origin);
    deployment.start_server("main", Phase::Waiting);
    deployment.assert_alarms_after(10, &[]);
    let history = deployment.servers[0].monitor.get_history(None);
    assert!(history.incidents.is_empty());
    // The last report of the other origin said "live", and counted for 2.5 s more.
    assert_eq!(history.end_unix_s - history.start_unix_s, 13);
}

#[test]
fn publisher_that_crashes_before_a_second_broadcast_is_down() {
    let mut deployment = Deployment::start();
    deployment.end_broadcast();
    deployment.assert_alarms_after(4, &[]);
    ["main", "standby"].into_iter().for_each(|name| deployment.start_server(name, Phase::Waiting));
    deployment.assert_alarms_after(4, &[]);
    deployment.kill_server("standby");
    deployment.assert_alarms_after(8, &["Publisher standby is down or unreachable"]);
}

#[test]
fn next_broadcast_is_no_takeover_and_does_not_miss_the_previous_publishers() {
    for interval_s in [1, 7] {
        let mut deployment = Deployment::start();
        deployment.end_broadcast();
        deployment.assert_alarms_after(interval_s, &[]);
        deployment.start_server("next", Phase::Live);
        deployment.set_phases(Phase::Live);
        deployment.assert_alarms_after(10, &[]);
        assert_eq!(deployment.count_takeovers(), 0);
    }
}

#[test]
fn publishers_with_one_name_hide_neither_a_takeover_nor_a_crash() {
    let mut deployment = Deployment::start();
    deployment.start_server("main", Phase::Standby);
    deployment.assert_alarms_after(4, &[]);
    deployment.kill_server("main");
    deployment.servers[3].report.phase = Phase::Live;
    deployment.assert_alarms_after(6, &["Publisher main is down or unreachable"]);
    assert_eq!(deployment.count_takeovers(), 1);
    deployment.kill_server("main");
    deployment.start_server("main", Phase::Live);
    (0..20).for_each(|_| deployment.run_tick());
    let alarms = &deployment.servers[0].monitor.get_overview().alarms;
    assert!(alarms.iter().map(|incident| incident.alarm.kind).eq([AlarmKind::PublisherDown]));
}

#[test]
fn origin_stays_down_without_a_publisher_until_the_end() {
    let mut deployment = Deployment::start();
    deployment.kill_server("b");
    let expected = ["Origin b", "Publisher main", "Publisher standby"]
        .map(|server| format!("{server} is down or unreachable"));
    deployment.assert_alarms_after(4, &[&expected[0]]);
    deployment.servers.truncate(1);
    deployment.assert_alarms_after(30, &expected.each_ref().map(String::as_str));
    deployment.end_broadcast();
    deployment.assert_alarms_after(4, &[]);
}

#[test]
fn origin_that_returns_without_a_publisher_clears_its_alarm() {
    let mut deployment = Deployment::start();
    deployment.kill_server("b");
    deployment.assert_alarms_after(4, &["Origin b is down or unreachable"]);
    deployment.servers.truncate(1);
    deployment.start_server("b", Phase::Joining);
    let expected =
        ["main", "standby"].map(|name| format!("Publisher {name} is down or unreachable"));
    deployment.assert_alarms_after(20, &expected.each_ref().map(String::as_str));
}

#[test]
fn restarted_origin_learns_that_a_publisher_is_down() {
    let mut deployment = Deployment::start();
    let expected = ["Publisher standby is down or unreachable"];
    deployment.kill_server("standby");
    deployment.assert_alarms_after(8, &expected);
    deployment.kill_server("b");
    deployment.start_server("b", Phase::Live);
    deployment.assert_alarms_after(20, &expected);
}

#[test]
fn origin_that_is_still_ended_does_not_suppress_no_feed() {
    let mut deployment = Deployment::start();
    deployment.set_phases(Phase::Stalled);
    deployment.servers[1].report.phase = Phase::Ended;
    deployment.assert_alarms_after(4, &["No feed: no origin receives chunks"]);
}

#[test]
fn restarted_origins_learn_of_a_lost_feed_from_publishers_or_viewers() {
    let mut deployment = Deployment::start();
    deployment.set_phases(Phase::Stalled);
    for name in ["a", "b"] {
        deployment.kill_server(name);
        deployment.start_server(name, Phase::Joining);
    }
    deployment.assert_alarms_after(4, &["No feed: no origin receives chunks"]);

    for (recent_skip_count, expected) in [(0, Phase::Waiting), (50, Phase::Stalled)] {
        let mut status = Status { phase: Phase::Joining, ..Status::default() };
        status.audience.recent_skip_count = recent_skip_count;
        assert_eq!(Overview::new(0, &status, Vec::new(), Vec::new()).phase, expected);
    }
}

#[test]
fn only_a_lasting_lack_of_parents_is_a_capacity_alarm() {
    let mut deployment = Deployment::start();
    for (unserved, seconds, expected) in
        [(9, 1, &[][..]), (0, 1, &[]), (9, 1, &[]), (9, 3, &["No capacity for 9 of 90 viewers"])]
    {
        deployment.servers[1].report.viewer_counts =
            ViewerCounts { native: 40, webrtc: 50, unserved };
        deployment.assert_alarms_after(seconds, expected);
    }
}

#[test]
fn lost_input_is_an_alarm_before_the_phase_changes() {
    let mut deployment = Deployment::start();
    for (audio_level_dbfs, expected) in
        [(Some(-96.0), &[][..]), (None, &["Publisher main has no input"])]
    {
        deployment.servers[2].report.ingest =
            Some(IngestStatus { audio_level_dbfs, ..IngestStatus::default() });
        deployment.assert_alarms_after(2, expected);
    }
}

#[test]
fn reports_of_64_origins_are_split_into_payloads_that_fit() {
    let origins: Vec<_> = (0..64).map(|byte| (PublicKey([byte; 32]), byte.to_string())).collect();
    let create_table = |id| ServerTable::new(START, id, origins.clone());
    let mut publisher = create_table(ServerId::Publisher { name: "main".into(), run_id: 0 });
    for (key, _) in &origins {
        let mut origin = create_table(ServerId::Origin(*key));
        origin.set_own_report(START, ServerReport::default());
        publisher.handle_payload(START, &origin.build_payloads(START)[0]);
    }
    let mut origin = create_table(ServerId::Origin(origins[0].0));
    for payload in publisher.build_payloads(START) {
        assert!(payload.len() <= MAX_SERVER_REPORTS_BYTES);
        origin.handle_payload(START, &payload);
    }
    assert!(origin.list_servers(START, true).iter().all(|other| other.state == ServerState::Up));
}

#[test]
fn history_is_bounded_and_keeps_a_fault_of_one_second() {
    let (mut history, end_s) = (History::default(), 2 * MAX_SAMPLE_COUNT);
    for now_s in 0..=end_s {
        let no_picture_count = (now_s == 7 || now_s == end_s - 7).into();
        history.record_sample(now_s, Figures { no_picture_count, ..Figures::default() });
    }
    let (_, points) = history.list_points(0, end_s, 0);
    assert!(points.len() as u64 <= MAX_INTERVAL_COUNT / 2 + 1);
    assert_eq!(points.iter().map(|point| point.figures.no_picture_count).sum::<u64>(), 1);
}

#[test]
fn incident_log_keeps_the_newest() {
    let mut log = IncidentLog::default();
    let alarm = Alarm::new(Severity::Warning, AlarmKind::Skips, "", String::new());
    (0..=600).for_each(|start_ms| log.add_incident(alarm.clone(), start_ms, TICK));
    let incidents = log.list_incidents();
    assert_eq!((incidents.len(), incidents[0].start_unix_ms), (MAX_ENDED_COUNT, 600));
}

#[test]
fn skips_are_a_warning_from_one_percent_and_critical_from_five() {
    for (recent_skip_count, expected) in [
        (10_000, None),
        (20_000, Some((Severity::Warning, "Viewers skip 1.0 % of the chunks"))),
        (100_000, Some((Severity::Critical, "Viewers skip 5.0 % of the chunks"))),
    ] {
        let audience = AudienceSummary {
            layer_counts: [0, 0, 0, 0, 0, 40_000],
            recent_skip_count,
            origin_count: 10,
            ..AudienceSummary::default()
        };
        let status = Status { audience, ..Status::default() };
        let overview =
            Overview { phase: Phase::Live, ..Overview::new(0, &status, Vec::new(), Vec::new()) };
        let expected = expected
            .map(|(severity, message)| Alarm::new(severity, AlarmKind::Skips, "", message.into()));
        assert_eq!(super::alarms::find_alarms(&overview), Vec::from_iter(expected));
    }
}

#[test]
fn figures_follow_from_the_audience_summary() {
    let audience = AudienceSummary {
        layer_counts: [200, 1_800, 0, 8_000, 10_000, 20_000],
        recent_skip_count: 10_000,
        viewer_budget_kbps: 200_000_000,
        viewer_granted_kbps: 136_000_000,
        origin_budget_kbps: 9_500_000,
        origin_granted_kbps: 4_000_000,
        viewer_media_kbps: 117_000_000,
        origin_media_kbps: 3_000_000,
        origin_sent_kbps: 3_200_000,
        origin_count: 10,
        ..AudienceSummary::default()
    };
    let expected = Figures {
        viewer_count: 40_000,
        no_picture_count: 200,
        skip_ratio: 0.005,
        origin_kbps: 3_200_000,
        offload_ratio: 0.975,
        spare_kbps: 69_500_000,
    };
    let status = Status { audience, ..Status::default() };
    assert_eq!(Overview::new(0, &status, Vec::new(), Vec::new()).figures, Some(expected));
}

/// The clock of a paused virtual machine stops, so its last reports of the publishers stay current.
#[test]
fn origin_that_was_paused_across_an_end_reports_no_former_publisher() {
    let mut deployment = Deployment::start();
    deployment.servers.truncate(1);
    deployment.end_number += 1;
    deployment.now = deployment.now - TICK * 10;
    ["b", "main"].into_iter().for_each(|name| deployment.start_server(name, Phase::Live));
    let paused_origin = deployment.servers.remove(0);
    (0..10).for_each(|_| deployment.run_tick());
    deployment.servers.push(paused_origin);
    deployment.assert_alarms_after(10, &[]);
}

#[test]
fn restart_that_fails_at_once_does_not_clear_the_alarm() {
    let mut deployment = Deployment::start();
    let expected = ["Publisher standby is down or unreachable"];
    deployment.kill_server("standby");
    deployment.assert_alarms_after(8, &expected);
    deployment.start_server("standby", Phase::Joining);
    deployment.run_tick();
    deployment.kill_server("standby");
    deployment.assert_alarms_after(10, &expected);
}

#[test]
fn publisher_that_restarts_while_an_origin_is_paused_replaces_its_entry() {
    let mut deployment = Deployment::start();
    let paused_origin = deployment.servers.remove(0);
    deployment.kill_server("standby");
    deployment.start_server("standby", Phase::Standby);
    // The clock of the paused origin omits the first 10 s of the new process.
    deployment.servers[2].report.uptime_ms = 10_000;
    deployment.servers.push(paused_origin);
    deployment.assert_alarms_after(10, &[]);
}

#[test]
fn publisher_that_exits_long_after_its_end_is_not_down() {
    let mut deployment = Deployment::start();
    deployment.end_number += 1;
    deployment.kill_server("standby");
    deployment.start_server("next", Phase::Live);
    deployment.servers[2].report.phase = Phase::Stalled;
    deployment.assert_alarms_after(4, &[]);
    deployment.kill_server("main");
    deployment.assert_alarms_after(10, &[]);
}

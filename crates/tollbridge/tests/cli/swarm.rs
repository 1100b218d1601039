//! `tollbridge swarm`, on one host and on several loopback addresses.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use procfs::process::{Process, all_processes};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tollbridge_netem::LinkId;
use tollbridge_netem::records::{Outcome, PeerRole, PeerState, RunRecords, TimelineRow};
use tollbridge_testbed::check::check_run;

use crate::harness::wait_until;

const SMOKE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/smoke.toml");
const EVENTS_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/every-event.toml");
#[cfg(feature = "webrtc")]
const BROWSERS_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/browsers.toml");
const TAKEOVER_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/takeover.toml");

/// A runner, which is killed when this value is dropped.
pub struct Runner(pub Child);

impl Drop for Runner {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn build_command(scenario_path: &str, output_directory: &Path, flags: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollbridge"));
    command.args(["swarm", scenario_path, "--output"]).arg(output_directory);
    command.args(flags.split_whitespace()).stdin(Stdio::null());
    command
}

fn start_runner(scenario_path: &str, output_directory: &Path, flags: &str) -> Runner {
    Runner(build_command(scenario_path, output_directory, flags).spawn().unwrap())
}

/// Reads the records, and asserts that they show promises 1 and 2 kept by viewers that played.
fn assert_integrity(directory: &Path) -> RunRecords {
    let records = RunRecords::read(directory).unwrap();
    let result = check_run(&records).unwrap();
    assert_eq!([result.promises[&1], result.promises[&2]], [Some(true); 2], "{result}");
    assert!(records.playback.iter().any(|row| row.layers.contains(['2', '3', '4', '5'])));
    records
}

/// Asserts that the chunks after the crash at 10 s are skips for all, and that most viewers play
/// again within 2 s. The others may be in an outage of their link.
fn assert_takeover(records: &RunRecords) {
    let count_players = |chunk: u32| {
        let rows = records.playback.iter();
        let digits =
            rows.filter_map(|row| row.layers.chars().nth((chunk - row.first_chunk) as usize));
        digits.filter(|&digit| digit != '0').count()
    };
    let counts = [45, 52, 60].map(count_players);
    assert!(counts[0] >= 8 && counts[1] == 0 && counts[2] >= 8, "{counts:?} of 12 viewers play");
}

#[test]
fn simulated_standby_takes_over_as_in_the_swarm() {
    let directory = TempDir::new().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollbridge"));
    command.args(["simulate", TAKEOVER_PATH, "--output"]).arg(directory.path());
    assert!(command.status().unwrap().success());
    assert_takeover(&assert_integrity(directory.path()));
}

#[test]
fn invalid_settings_are_refused_before_any_peer_starts() {
    let directory = TempDir::new().unwrap();
    let two_hosts = "--hosts 127.0.0.2,127.0.0.3";
    let cases = [
        (two_hosts.to_owned(), "--host-index"),
        (format!("{two_hosts} --host-index 2 --start-time 1"), "host index 2"),
        (format!("{two_hosts} --host-index 0 --start-time 1"), "start time 1 has passed"),
        (format!("{two_hosts} --host-index 0 --start-time 99999999999"), "more than a day"),
        (format!("{two_hosts} --host-index 0 --start-time 1 --origin-hosts 2"), "leave none"),
        ("--hosts 127.0.0.2,127.0.0.2 --host-index 0 --start-time 1".to_owned(), "twice"),
        ("--base-port 65500".to_owned(), "more ports than follow 65500"),
    ];
    for (flags, expected) in cases {
        let output = build_command(SMOKE_PATH, directory.path(), &flags).output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.code() == Some(2) && message.contains(expected), "{message}");
    }
}

#[test]
fn unwritable_output_directory_is_refused_before_the_run() {
    // It exists, and not even root can create a file in it.
    let output =
        build_command(SMOKE_PATH, Path::new("/proc/self"), "--viewers 3").output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(message.contains("error: cannot write to --output"), "{message}");
}

mod real_time {
    use super::*;

    #[test]
    fn smoke_scenario_keeps_promises_1_and_2() {
        let directory = TempDir::new().unwrap();
        let core_count = std::thread::available_parallelism().unwrap().get();
        let viewer_count = (core_count * 10).min(200);
        let mut runner =
            start_runner(SMOKE_PATH, directory.path(), &format!("--viewers {viewer_count}"));
        assert!(runner.0.wait().unwrap().success());

        let records = assert_integrity(directory.path());
        assert_eq!(records.playback.len(), viewer_count);
        let crash = records.timeline.iter().find(|row| row.state == PeerState::Stopped).unwrap();
        let traffic = records.traffic.iter().find(|row| row.peer == crash.peer).unwrap();
        let counters = records.counters.iter().find(|row| row.peer == crash.peer).unwrap();
        assert!(counters.media_bytes > 0, "the busiest viewer relayed");
        assert!(traffic.sent_bytes > counters.media_bytes, "its byte count outlived it");

        let loads = &records.origin_loads;
        assert!(loads.iter().map(|row| row.handshake_count).sum::<u64>() >= viewer_count as u64);
        assert!(loads.iter().any(|row| row.loop_cpu_share > 0.0 && row.datagram_count > 0));
    }

    #[test]
    #[cfg(feature = "webrtc")]
    fn browsers_of_both_kinds_play_and_relay() {
        let directory = TempDir::new().unwrap();
        assert!(start_runner(BROWSERS_PATH, directory.path(), "").0.wait().unwrap().success());
        let records = assert_integrity(directory.path());
        for class in ["rtp", "channel", "native"] {
            let has_class =
                |peer| records.timeline.iter().any(|own| own.peer == peer && own.class == class);
            let rows = records.counters.iter().filter(|row| has_class(row.peer));
            let media_bytes: u64 = rows.map(|row| row.media_bytes).sum();
            assert!(media_bytes > 100_000, "the class {class} has relayed {media_bytes} bytes");
        }
        assert_eq!(records.playback.len(), 12);
        for row in &records.playback {
            assert!(
                !row.layers.ends_with("00000"),
                "viewer {} has played {}",
                row.peer,
                row.layers
            );
        }
    }

    #[test]
    fn every_event_takes_effect_across_hosts() {
        let directory = TempDir::new().unwrap();
        // The process ID keeps these addresses apart from those of other test runs.
        let [.., high, low] = std::process::id().to_be_bytes();
        let hosts = [1, 2, 3].map(|index| format!("127.{index}.{high}.{low}")).join(",");
        let start_time = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 3;
        let runners = [0, 1, 2].map(|index| {
            let flags = format!(
                "--hosts {hosts} --host-index {index} --origin-hosts 1 --start-time {start_time}"
            );
            start_runner(EVENTS_PATH, &directory.path().join(index.to_string()), &flags)
        });
        for mut runner in runners {
            assert!(runner.0.wait().unwrap().success());
        }

        let records = assert_integrity(directory.path());
        let has_skips = |peer| {
            let delivery = records.deliveries.iter().find(|row| row.peer == peer).unwrap();
            delivery.runs.iter().any(|run| run.outcome == Outcome::Skipped)
        };
        let rows = || records.timeline.iter().filter(|row| row.role == PeerRole::Viewer);
        let paused = rows().find(|row| row.state == PeerState::Paused).unwrap();
        let partitioned = rows().find(|row| row.side != 0).unwrap();
        let throttled = rows().find(|row| row.downlink_kbps == 50.0).unwrap();
        assert!([paused, partitioned, throttled].iter().all(|row| has_skips(row.peer)));
        assert!(records.counters.iter().any(|row| row.corrupt_segment_count > 0));
        let relays = records.timeline.iter().filter(|row| row.class == "relay_server");
        let stopped: Vec<_> = relays.filter(|row| row.state == PeerState::Stopped).collect();
        let mut counters = records.counters.iter();
        assert_eq!(stopped.iter().map(|row| row.role).collect::<Vec<_>>(), [PeerRole::Origin; 2]);
        assert!(
            counters
                .any(|row| stopped.iter().any(|own| own.peer == row.peer) && row.media_bytes > 0)
        );
        let has_packets = |host| records.hosts.iter().any(|r| r.host == host && r.packet_count > 0);
        assert!((0..2).all(has_packets));
        // The third host runs only servers, whose datagrams count as their own load.
        assert!(records.hosts.iter().any(|row| row.host == 2));
        let loads = &records.origin_loads;
        let table = std::fs::read_to_string(directory.path().join("2/origin_load.csv")).unwrap();
        assert_eq!(table.lines().skip(1).count(), loads.len());
        assert!(loads.iter().any(|row| row.datagram_count > row.socket_drop_count));
    }

    /// Without the privileges of root, the runner must say that it has no watchdog.
    #[test]
    fn watchdog_records_its_own_freeze_for_every_viewer() {
        let directory = TempDir::new().unwrap();
        let mut command = build_command(SMOKE_PATH, directory.path(), "--viewers 5");
        let mut runner = Runner(command.stderr(Stdio::piped()).spawn().unwrap());
        let mut messages = runner.0.stderr.take().unwrap();
        // The first line of progress, at 5 s.
        std::io::Read::read_exact(&mut messages, &mut [0]).unwrap();
        let watchdog = all_processes().unwrap().flatten().find(|process| {
            process.stat().is_ok_and(|stat| stat.ppid == runner.0.id() as i32)
                && process.cmdline().is_ok_and(|words| words.contains(&"swarm-watchdog".into()))
        });
        if let Some(watchdog) = &watchdog {
            assert_eq!(watchdog.stat().unwrap().rt_priority, Some(99));
            assert!(watchdog.status().unwrap().vmlck > Some(0));
            for signal in [Signal::STOP, Signal::CONT] {
                kill_process(Pid::from_raw(watchdog.pid).unwrap(), signal).unwrap();
                std::thread::sleep(std::time::Duration::from_millis(500));
            }
        }
        kill_process(Pid::from_child(&runner.0), Signal::INT).unwrap();
        let messages = std::io::read_to_string(messages).unwrap();
        runner.0.wait().unwrap();

        assert_eq!(messages.contains("no watchdog ran"), watchdog.is_none(), "{messages}");
        let records = RunRecords::read(directory.path()).unwrap();
        for &TimelineRow { peer, role, .. } in &records.timeline {
            let has_stall = (records.host_stalls.iter())
                .any(|row| row.peer == peer && row.end_s > 5.4 && row.end_s - row.start_s > 0.45);
            assert_eq!(has_stall, role == PeerRole::Viewer && watchdog.is_some(), "peer {peer}");
        }
    }

    #[test]
    fn standby_takes_over_on_real_links_with_recorded_sizes() {
        let directory = TempDir::new().unwrap();
        assert!(start_runner(TAKEOVER_PATH, directory.path(), "").0.wait().unwrap().success());
        assert_takeover(&assert_integrity(directory.path()));
    }

    #[test]
    fn killed_runner_leaves_no_process_even_a_paused_one() {
        let directory = TempDir::new().unwrap();
        let mut runner = start_runner(EVENTS_PATH, directory.path(), "");
        let runner_id = runner.0.id() as i32;
        let get_state = |process: &Process| process.stat().map(|stat| stat.state).ok();
        let mut children = Vec::new();
        wait_until("a peer is paused", || {
            let is_child = |process: &Process| process.stat().is_ok_and(|s| s.ppid == runner_id);
            children = all_processes().unwrap().flatten().filter(is_child).collect();
            children.iter().any(|child| get_state(child) == Some('T'))
        });
        assert!(children.len() > 10);
        runner.0.kill().unwrap();
        wait_until("no peer is left", || {
            children.iter().all(|child| get_state(child).is_none_or(|state| state == 'Z'))
        });
    }

    /// Starts a small swarm with `signal_option` of env(1), and waits for its first line of progress.
    fn start_small_swarm(directory: &Path, signal_option: &str) -> Runner {
        let swarm = build_command(TAKEOVER_PATH, directory, "--viewers 3");
        let mut command = Command::new("env");
        command.arg(signal_option).arg(swarm.get_program()).args(swarm.get_args());
        let mut runner = Runner(command.stderr(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(runner.0.stderr.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("skips")));
        runner
    }

    #[track_caller]
    fn assert_exit_with_records(mut runner: Runner, directory: &TempDir, expected_code: i32) {
        assert_eq!(runner.0.wait().unwrap().code(), Some(expected_code));
        let records = RunRecords::read(directory.path()).unwrap();
        assert!(records.run.start_unix_ms.is_some());
        assert_eq!(check_run(&records).unwrap().promises[&1], Some(true));
    }

    #[test]
    fn failure_of_the_publisher_keeps_the_records() {
        let directory = TempDir::new().unwrap();
        let runner = start_small_swarm(directory.path(), "--default-signal=HUP");
        let link = format!("\"link\":{},", LinkId::PUBLISHER.0);
        let publisher = all_processes().unwrap().flatten().find(|process| {
            process.stat().is_ok_and(|stat| stat.ppid == runner.0.id() as i32)
                && process.cmdline().is_ok_and(|words| words.concat().contains(&link))
        });
        kill_process(Pid::from_raw(publisher.unwrap().pid).unwrap(), Signal::KILL).unwrap();
        assert_exit_with_records(runner, &directory, 1);
    }

    #[test]
    fn hangup_ends_the_run_with_its_records_unless_it_is_ignored() {
        for (option, expected_code) in [("--default-signal=HUP", 1), ("--ignore-signal=HUP", 0)] {
            let directory = TempDir::new().unwrap();
            let runner = start_small_swarm(directory.path(), option);
            kill_process(Pid::from_child(&runner.0), Signal::HUP).unwrap();
            assert_exit_with_records(runner, &directory, expected_code);
        }
    }

    #[test]
    fn runner_that_is_interrupted_while_it_is_stopped_records_that_stop_and_every_due_chunk() {
        let directory = TempDir::new().unwrap();
        let mut runner = start_small_swarm(directory.path(), "--default-signal=TERM");
        let pid = Pid::from_child(&runner.0);
        kill_process(pid, Signal::STOP).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(1_500));
        [Signal::TERM, Signal::CONT].iter().for_each(|&signal| kill_process(pid, signal).unwrap());
        assert_eq!(runner.0.wait().unwrap().code(), Some(1));

        let records = RunRecords::read(directory.path()).unwrap();
        let run = &records.run;
        assert_eq!(records.deliveries.len(), 3);
        for row in &records.deliveries {
            let mut stalls = records.host_stalls.iter().filter(|stall| stall.peer == row.peer);
            assert!(stalls.any(|stall| stall.end_s - stall.start_s > 1.0), "peer {}", row.peer);
            // A busy host may miss one chunk.
            let next_due_s = row.runs.last().map(|last| run.get_due_s(last.last_chunk + 2));
            assert!(next_due_s.is_none_or(|due_s| due_s >= run.duration_s), "{row:?}");
        }
    }

    #[test]
    fn stop_of_the_runner_delays_the_recorded_actions_and_no_chunk() {
        let directory = TempDir::new().unwrap();
        let mut runner = start_small_swarm(directory.path(), "--default-signal=TERM");
        let pid = Pid::from_child(&runner.0);
        kill_process(pid, Signal::STOP).unwrap();
        std::thread::sleep(std::time::Duration::from_secs(4));
        [Signal::TERM, Signal::CONT].iter().for_each(|&signal| kill_process(pid, signal).unwrap());
        assert_eq!(runner.0.wait().unwrap().code(), Some(1));

        let records = RunRecords::read(directory.path()).unwrap();
        // About 20 chunks are due in the stop, and the runner reads only the last two on time.
        let stop = records.host_stalls.iter().find(|stall| stall.end_s - stall.start_s > 3.0);
        let stop_s = stop.map(|stop| stop.start_s..stop.end_s).unwrap();
        let mut played_counts = records.playback.iter().map(|row| {
            let is_played = |&(chunk, digit): &(u32, char)| {
                digit != '0' && stop_s.contains(&records.run.get_due_s(chunk))
            };
            (row.first_chunk..).zip(row.layers.chars()).filter(is_played).count()
        });
        assert!(played_counts.any(|count| count >= 10), "{:?}", records.playback);
        // The scenario changes a link between 5 and 9 s.
        let mut times_s = records.timeline.iter().map(|row| row.time_s);
        let inner_stop_s = stop_s.start + 0.01..stop_s.end - 0.01;
        assert_eq!(times_s.find(|time_s| inner_stop_s.contains(time_s)), None, "{stop_s:?}");
    }

    #[test]
    fn stop_of_the_runner_across_the_start_time_delays_the_first_actions() {
        let directory = TempDir::new().unwrap();
        let start_time = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 7;
        let flags =
            format!("--viewers 3 --hosts 127.0.0.1 --host-index 0 --start-time {start_time}");
        let mut command = build_command(TAKEOVER_PATH, directory.path(), &flags);
        let mut runner = Runner(command.stderr(Stdio::piped()).spawn().unwrap());
        let pid = Pid::from_child(&runner.0);
        for (signal, time_s) in [(Signal::STOP, start_time - 3), (Signal::CONT, start_time + 3)] {
            let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(time_s);
            std::thread::sleep(time.duration_since(std::time::SystemTime::now()).unwrap());
            kill_process(pid, signal).unwrap();
        }
        let lines = BufReader::new(runner.0.stderr.as_mut().unwrap()).lines();
        assert!(lines.map(Result::unwrap).filter(|line| line.contains("skips")).nth(2).is_some());
        kill_process(pid, Signal::TERM).unwrap();
        assert_eq!(runner.0.wait().unwrap().code(), Some(1));

        let RunRecords { host_stalls, timeline, .. } = RunRecords::read(directory.path()).unwrap();
        let has_stop = host_stalls.iter().any(|stall| stall.start_s == 0.0 && stall.end_s > 2.5);
        assert!(has_stop, "{host_stalls:?}");
        assert!(timeline.iter().all(|row| row.time_s > 2.5), "{timeline:?}");
    }

    #[test]
    fn unwritable_standard_error_does_not_stop_the_run() {
        let directory = TempDir::new().unwrap();
        let mut command = build_command(TAKEOVER_PATH, directory.path(), "--viewers 3");
        command.stderr(std::fs::File::options().write(true).open("/dev/full").unwrap());
        assert_exit_with_records(Runner(command.spawn().unwrap()), &directory, 0);
    }

    #[test]
    fn interrupted_runner_writes_its_records() {
        let directory = TempDir::new().unwrap();
        let mut command = build_command(SMOKE_PATH, directory.path(), "--viewers 10");
        let mut runner = Runner(command.stderr(Stdio::piped()).spawn().unwrap());
        // The first line of progress.
        std::io::Read::read_exact(runner.0.stderr.as_mut().unwrap(), &mut [0]).unwrap();
        kill_process(Pid::from_child(&runner.0), Signal::INT).unwrap();
        assert_eq!(runner.0.wait().unwrap().code(), Some(1));

        let records = RunRecords::read(directory.path()).unwrap();
        assert!(records.run.duration_s < 40.0 && !records.playback.is_empty());
        assert_eq!(check_run(&records).unwrap().promises[&1], Some(true));
    }
}

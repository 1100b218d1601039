//! The process that records when the whole host freezes, as a virtual machine may.
//!
//! It runs at real-time priority with locked memory, so neither the peers' use of the CPU nor
//! paging can delay it. Its standard output carries one [`Message`] per line.

use std::io::{self, BufRead, BufReader, Write};
use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};

use rustix::mm::{MlockAllFlags, mlockall};
use serde::{Deserialize, Serialize};
use thread_priority::{
    RealtimeThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy,
    set_thread_priority_and_policy, thread_native_id,
};
use tollbridge_netem::records::HostStallRow;
use tollbridge_node::{read_clock, sleep_until};
use tollbridge_proto::{Duration, Instant};

use super::process::bind_to_runner;
use super::{SwarmConfig, SwarmError};

/// A freeze is measured from the next wake-up, so it is recorded up to this much too short.
const WAKE_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Debug, Serialize, Deserialize)]
enum Message {
    /// The priority is set and the memory is locked.
    Ready,
    /// One of those failed, for this reason.
    Refused(String),
    /// A freeze, in microseconds of the host's clock.
    Stall(Range<u64>),
}

/// Runs the watchdog until the runner with `runner_pid` kills it or ends.
pub fn run_watchdog(runner_pid: u32) -> Result<(), SwarmError> {
    bind_to_runner(runner_pid)?;
    if let Err(cause) = acquire_privileges() {
        return send_message(&Message::Refused(cause));
    }
    send_message(&Message::Ready)?;
    loop {
        let due_at = read_clock() + WAKE_INTERVAL;
        sleep_until(due_at);
        let now = read_clock();
        if (now - due_at).as_secs_f64() >= HostStallRow::MIN_DURATION_S {
            send_message(&Message::Stall(due_at.as_micros()..now.as_micros()))?;
        }
    }
}

fn acquire_privileges() -> Result<(), String> {
    let policy = ThreadSchedulePolicy::Realtime(RealtimeThreadSchedulePolicy::Fifo);
    set_thread_priority_and_policy(thread_native_id(), ThreadPriority::Max, policy)
        .map_err(|error| format!("it needs CAP_SYS_NICE for real-time priority: {error}"))?;
    mlockall(MlockAllFlags::CURRENT | MlockAllFlags::FUTURE)
        .map_err(|error| format!("it needs CAP_IPC_LOCK to lock its memory: {error}"))
}

fn send_message(message: &Message) -> Result<(), SwarmError> {
    let line = serde_json::to_string(message)? + "\n";
    Ok(io::stdout().write_all(line.as_bytes())?)
}

/// The runner's handle of the process. Dropping it kills and reaps the process.
#[derive(Debug)]
pub struct Watchdog {
    child: Child,
    /// Reads at once, so that the process never blocks on its output.
    reader: Option<JoinHandle<Vec<Range<Instant>>>>,
}

impl Watchdog {
    /// Starts the process and waits until it measures. The error says why it cannot.
    pub fn start(config: &SwarmConfig) -> Result<Self, String> {
        let (output, output_writer) = io::pipe().map_err(|error| error.to_string())?;
        let mut command = Command::new(&config.peer_program);
        command
            .args(&config.watchdog_arguments)
            .arg(std::process::id().to_string())
            .stdin(Stdio::null())
            .stdout(output_writer)
            .process_group(0);
        let (start_sender, start_receiver) = mpsc::channel();
        // The kernel kills the process when the thread that started it ends, so it never lacks a reader.
        let reader = thread::spawn(move || {
            let child = command.spawn();
            drop(command);
            let lines = BufReader::new(output).lines();
            let mut messages = lines.map_while(|line| serde_json::from_str(&line.ok()?).ok());
            _ = start_sender.send((child, messages.next()));
            let stalls = messages.filter_map(|message| match message {
                Message::Stall(micros) => {
                    Some(Instant::from_micros(micros.start)..Instant::from_micros(micros.end))
                }
                Message::Ready | Message::Refused(_) => None,
            });
            stalls.collect()
        });
        let (child, message) = start_receiver.recv().map_err(|error| error.to_string())?;
        let watchdog =
            Self { child: child.map_err(|error| error.to_string())?, reader: Some(reader) };
        match message {
            Some(Message::Ready) => Ok(watchdog),
            Some(Message::Refused(cause)) => Err(cause),
            Some(Message::Stall(_)) | None => Err("it ended before it was ready".into()),
        }
    }

    /// Ends the process, and returns the freezes on the host's clock.
    pub fn collect_stalls(mut self) -> Vec<Range<Instant>> {
        let reader = self.reader.take();
        drop(self);
        reader.and_then(|reader| reader.join().ok()).unwrap_or_default()
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

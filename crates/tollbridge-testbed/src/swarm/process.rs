//! Starting and signalling peer processes.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc;

use rayon::{ThreadPool, ThreadPoolBuilder};
use rustix::process::{Pid, Resource, Rlimit, Signal};
use tollbridge_netem::{CoreNetwork, LinkId, LinkProfile, TraceChoice};
use tollbridge_proto::{Duration, Instant};

use super::config::StreamSettings;
use super::peer::PeerSpecification;
use super::{SwarmConfig, SwarmError};
use crate::emulator::{EmulatorConfig, HostDirectory, TraceSettings};

/// Starting a process blocks until the child has been scheduled, which takes tens of milliseconds
/// on a busy host, so this many threads do it side by side.
const SPAWN_THREAD_COUNT: usize = 16;

/// Starts the processes of one host. The kernel kills each when the thread that started it ends,
/// which is when the launcher is dropped.
#[derive(Debug)]
pub struct Launcher {
    config: SwarmConfig,
    directory: HostDirectory,
    start: Instant,
    shared_file: File,
    threads: ThreadPool,
}

impl Launcher {
    /// Creates a launcher whose processes map `shared_file`, for a run that begins at `start`.
    pub fn new(
        config: SwarmConfig,
        directory: HostDirectory,
        start: Instant,
        shared_file: File,
    ) -> Result<Self, SwarmError> {
        // The runner holds a pipe and a connection per viewer.
        let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
        rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let threads = ThreadPoolBuilder::new().num_threads(SPAWN_THREAD_COUNT).build();
        Ok(Self {
            config,
            directory,
            start,
            shared_file,
            threads: threads.map_err(io::Error::other)?,
        })
    }

    /// Begins to start the peer on `link`, and returns it with its standard output. If the start
    /// fails, that output ends, and the next operation on the process returns the error.
    pub fn spawn_peer(
        &self,
        link: LinkId,
        slot_index: usize,
    ) -> Result<(PeerProcess, OwnedFd), SwarmError> {
        let scenario = &self.config.scenario;
        let specification = PeerSpecification {
            runner_pid: std::process::id(),
            slot_index,
            start_micros: (self.start + Duration::from_secs(scenario.get_wait_s().into()))
                .as_micros(),
            stream: StreamSettings::new(scenario),
            feed: self.config.feed.clone(),
            adapts_layer_rates: self.config.adapts_layer_rates,
            emulator: EmulatorConfig {
                link,
                profile: LinkProfile::derive_for_link(scenario, link),
                trace: TraceChoice::derive_for_link(scenario, link).map(|choice| TraceSettings {
                    source: choice.pair.get_source().clone(),
                    start_micros: self.start.as_micros(),
                    offset: choice.offset,
                }),
                core: CoreNetwork::new(scenario),
                directory: self.directory.clone(),
                run_id: scenario.seed ^ self.config.hosts.start_time.as_micros(),
                has_browsers: scenario.find_browser_class().is_some(),
                seed: scenario.seed,
                tick: self.config.tick,
            },
        };
        let (output, output_writer) = io::pipe().map_err(SwarmError::Spawn)?;
        let mut command = Command::new(&self.config.peer_program);
        command
            .args(&self.config.peer_arguments)
            .arg(serde_json::to_string(&specification)?)
            .stdin(Stdio::from(self.shared_file.try_clone().map_err(SwarmError::Spawn)?))
            .stdout(output_writer)
            // Ctrl-C in a terminal is then for the runner alone.
            .process_group(0);
        let (sender, spawn_result) = mpsc::sync_channel(1);
        // The process waits for the result before it is dropped, so the receiver is open.
        self.threads.spawn_fifo(move || drop(sender.send(command.spawn())));
        Ok((PeerProcess { spawn_result, child: None }, output.into()))
    }
}

/// A child process that has not been reaped. Dropping it kills and reaps it.
#[derive(Debug)]
pub struct PeerProcess {
    spawn_result: mpsc::Receiver<io::Result<Child>>,
    child: Option<Child>,
}

impl PeerProcess {
    /// Sends `signal`. The process ID cannot have been reused, since only `self` reaps it.
    pub fn send_signal(&mut self, signal: Signal) -> Result<(), SwarmError> {
        Ok(rustix::process::kill_process(Pid::from_child(self.wait_for_start()?), signal)?)
    }

    /// Returns how the process ended. The signal does not change the status of one that is exiting.
    pub fn kill_and_reap(mut self) -> Result<ExitStatus, SwarmError> {
        let child = self.wait_for_start()?;
        child.kill()?;
        Ok(child.wait()?)
    }

    fn wait_for_start(&mut self) -> Result<&mut Child, SwarmError> {
        let child = match self.child.take() {
            Some(child) => Ok(child),
            None => self.spawn_result.recv().map_err(io::Error::other)?,
        };
        Ok(self.child.insert(child.map_err(SwarmError::Spawn)?))
    }
}

impl Drop for PeerProcess {
    fn drop(&mut self) {
        if let Ok(child) = self.wait_for_start() {
            // `Child` sends no signal to a process that it has reaped.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// Makes the kernel kill the calling process, even while it is paused, when its parent, the runner
/// with `runner_pid`, ends in any way.
pub fn bind_to_runner(runner_pid: u32) -> Result<(), SwarmError> {
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if rustix::process::getppid() != Pid::from_raw(runner_pid as i32) {
        return Err(SwarmError::PeerFailed("the runner has exited".into()));
    }
    Ok(())
}

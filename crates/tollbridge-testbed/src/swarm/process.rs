//! Starting and signalling peer processes.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Resource, Rlimit, Signal};
use tollbridge_netem::{CoreNetwork, LinkId, LinkProfile};
use tollbridge_proto::Instant;

use super::config::StreamSettings;
use super::peer::PeerSpecification;
use super::{SwarmConfig, SwarmError};
use crate::emulator::{EmulatorConfig, HostDirectory};

/// Starts the processes of one host.
#[derive(Debug)]
pub struct Launcher {
    config: SwarmConfig,
    directory: HostDirectory,
    start: Instant,
    shared_file: File,
}

impl Launcher {
    /// Creates a launcher whose processes map `shared_file`, and publish chunk 0 at `start`.
    pub fn new(
        config: SwarmConfig,
        directory: HostDirectory,
        start: Instant,
        shared_file: File,
    ) -> Result<Self, SwarmError> {
        // The runner holds a pipe and a connection per viewer.
        let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
        rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        Ok(Self { config, directory, start, shared_file })
    }

    /// Starts the peer on `link`, and returns it with its standard output.
    pub fn spawn_peer(
        &self,
        link: LinkId,
        slot_index: usize,
    ) -> Result<(PeerProcess, OwnedFd), SwarmError> {
        let scenario = &self.config.scenario;
        let specification = PeerSpecification {
            runner_pid: std::process::id(),
            slot_index,
            start_micros: self.start.as_micros(),
            stream: StreamSettings::new(scenario),
            feed: self.config.feed.clone(),
            emulator: EmulatorConfig {
                link,
                profile: LinkProfile::derive_for_link(scenario, link),
                core: CoreNetwork::new(scenario),
                directory: self.directory.clone(),
                run_id: scenario.seed ^ self.config.hosts.start_time.as_micros(),
                seed: scenario.seed,
                tick: self.config.tick,
            },
        };
        let (output, output_writer) = std::io::pipe().map_err(SwarmError::Spawn)?;
        let child = Command::new(&self.config.peer_program)
            .args(&self.config.peer_arguments)
            .arg(serde_json::to_string(&specification)?)
            .stdin(Stdio::from(self.shared_file.try_clone().map_err(SwarmError::Spawn)?))
            .stdout(output_writer)
            // Ctrl-C in a terminal is then for the runner alone.
            .process_group(0)
            .spawn()
            .map_err(SwarmError::Spawn)?;
        Ok((PeerProcess(child), output.into()))
    }
}

/// A child process that has not been reaped. Dropping it kills and reaps it.
#[derive(Debug)]
pub struct PeerProcess(Child);

impl PeerProcess {
    /// Sends `signal`. The process ID cannot have been reused, since only `self` reaps it.
    pub fn send_signal(&self, signal: Signal) -> Result<(), SwarmError> {
        Ok(rustix::process::kill_process(Pid::from_child(&self.0), signal)?)
    }

    /// Returns how the process ended. The signal does not change the status of one that is exiting.
    pub fn kill_and_reap(mut self) -> Result<ExitStatus, SwarmError> {
        self.0.kill()?;
        Ok(self.0.wait()?)
    }
}

impl Drop for PeerProcess {
    fn drop(&mut self) {
        // `Child` sends no signal to a process that it has reaped.
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

//! Moves packets, jobs and timers through the connections of one thread, whoever has opened them.

use std::net::SocketAddr;
use std::sync::Arc;

use tollbridge_proto::transport::ConnectionProperties;
use tollbridge_proto::{Instant, Locator, Peer, StandardSuite};
use tollbridge_webrtc::MAX_PACKET_BYTES;
use tollbridge_webrtc::stun::Message;

use super::connection::Connection;
use super::directory::{ConnectionId, SharedDirectory};
use super::handshake::JobQueue;
use super::outlet::{BatchSender, Outlet};
use super::table::ConnectionTable;
use crate::transport::DatagramHandler;
use crate::workers::{WORKER_TICK, WorkerQueue};

pub(super) struct ConnectionSet {
    pub table: ConnectionTable,
    pub outlet: Outlet,
    pub directory: SharedDirectory,
    jobs: JobQueue,
    updated_at: Instant,
}

/// A change that the event loop must learn of.
pub(super) struct ConnectionChange {
    pub locator: Locator,
    id: ConnectionId,
    /// `None` if the connection has ended.
    properties: Option<ConnectionProperties>,
}

impl ConnectionChange {
    /// Updates `directory` and `peer`, unless the connection has been replaced since. Returns its
    /// locator if it has ended.
    pub fn apply_to(
        self,
        directory: &SharedDirectory,
        peer: &mut Peer<StandardSuite>,
    ) -> Option<Locator> {
        let Self { locator, id, properties } = self;
        directory.lock().get_entry(locator).filter(|entry| entry.id == id)?;
        peer.set_connection_properties(locator, properties);
        let Some(ConnectionProperties { outbound, inbound, .. }) = properties else {
            directory.lock().remove_connection(locator);
            return Some(locator);
        };
        tracing::debug!(%locator, ?outbound, ?inbound, "a WebRTC connection has new carriers");
        None
    }
}

impl ConnectionSet {
    pub fn new(directory: SharedDirectory, workers: Option<Arc<WorkerQueue>>) -> Self {
        Self {
            table: ConnectionTable::default(),
            outlet: Outlet::default(),
            directory,
            jobs: JobQueue::new(workers),
            updated_at: Instant::ZERO,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.table.get_connection_count() + self.jobs.get_running_count() == 0
    }

    /// Returns when [`Self::update_connections`] is due.
    pub fn poll_timeout(&self) -> Instant {
        match self.jobs.get_running_count() {
            0 => self.table.poll_timeout(),
            _ => self.table.poll_timeout().min(self.updated_at + WORKER_TICK),
        }
    }

    /// Returns whether `message` has the credentials of the connection to `locator`.
    pub fn handle_stun(
        &mut self,
        now: Instant,
        source: SocketAddr,
        locator: Locator,
        message: &Message<'_>,
    ) -> bool {
        let handle_message = |own: &mut Connection| {
            let is_listed = own.is_open() && own.ice.get_remote_address() == Some(source);
            (own.handle_stun(now, source, message, &mut self.outlet), is_listed)
        };
        let (is_authentic, is_listed) =
            self.table.update_connection(locator, handle_message).unwrap_or_default();
        if is_authentic && !is_listed {
            self.directory.lock().add_address(locator, source);
        }
        is_authentic
    }

    /// Handles a DTLS or SRTP `packet` of the connection to `locator`.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        source: SocketAddr,
        locator: Locator,
        packet: &mut [u8],
        handle_datagram: DatagramHandler<'_>,
    ) {
        if packet.len() <= MAX_PACKET_BYTES {
            let deliver = &mut |datagram: &mut [u8]| handle_datagram(now, locator, datagram);
            self.table.update_connection(locator, |connection| {
                connection.handle_packet(now, source, packet, &mut self.outlet, deliver);
            });
        }
    }

    /// Sends all that waits in the outlet.
    pub fn flush_output(&mut self, send: BatchSender<'_>, now: Instant) {
        self.outlet.send_packets(send, now);
        self.outlet.flush_payloads(send);
    }

    /// Closes the connection to `locator`, if there is one, and returns its ID.
    pub fn close_connection(&mut self, now: Instant, locator: Locator) -> Option<ConnectionId> {
        let connection = self.table.remove_connection(locator)?;
        let id = connection.id;
        connection.close(now, &mut self.outlet);
        Some(id)
    }

    /// Gives the connection to `old` the locator `new`, which must have none.
    pub fn rename_connection(&mut self, old: Locator, new: Locator) {
        self.directory.lock().rename_connection(old, new);
        if let Some(mut connection) = self.table.remove_connection(old) {
            connection.reset_report();
            self.table.insert_connection(new, connection);
        }
    }

    /// Runs the handshakes and the timers.
    pub fn update_connections(
        &mut self,
        send: BatchSender<'_>,
        now: Instant,
    ) -> Vec<ConnectionChange> {
        self.updated_at = now;
        let mut changes = Vec::new();
        // Without workers, the first pass runs the jobs, and the second handles their results.
        for _ in 0..2 {
            self.finish_jobs(send, now);
            for locator in self.table.take_due_locators(now) {
                if !self.run_timers(send, now, locator, &mut changes)
                    && let Some(id) = self.close_connection(now, locator)
                {
                    changes.push(ConnectionChange { locator, id, properties: None });
                }
            }
        }
        self.flush_output(send, now);
        changes
    }

    fn finish_jobs(&mut self, send: BatchSender<'_>, now: Instant) {
        while let Some(job) = self.jobs.poll_finished_job() {
            self.table.update_connection(job.locator, |connection| {
                if connection.finish_job(now, job, &mut self.outlet) {
                    // The remote end can open the probe only after the last flight.
                    self.outlet.send_packets(send, now);
                    connection.start_rtp(send, now, &mut self.outlet);
                }
            });
        }
    }

    /// Returns whether the connection to `locator` continues.
    fn run_timers(
        &mut self,
        send: BatchSender<'_>,
        now: Instant,
        locator: Locator,
        changes: &mut Vec<ConnectionChange>,
    ) -> bool {
        let Self { table, outlet, jobs, .. } = self;
        let run_timers = |connection: &mut Connection| {
            if connection.is_expired(now) {
                return false;
            }
            if let Some(job) = connection.update_state(now, locator, outlet, jobs) {
                jobs.start_job(job);
            }
            if let properties @ Some(_) = connection.poll_properties() {
                changes.push(ConnectionChange { locator, id: connection.id, properties });
            }
            for datagram in connection.take_held_datagrams() {
                // The packet that has opened the channel goes first.
                outlet.send_packets(send, now);
                connection.send_datagram(send, now, &datagram, outlet);
            }
            true
        };
        table.update_connection(locator, run_timers) == Some(true)
    }
}

//! Moves packets, jobs and timers through a node's connections, whoever has opened them.

use std::net::SocketAddr;

use tollbridge_proto::transport::ConnectionProperties;
use tollbridge_proto::{Instant, Locator, Peer, StandardSuite};
use tollbridge_webrtc::MAX_PACKET_BYTES;
use tollbridge_webrtc::stun::Message;

use super::connection::Connection;
use super::handshake::JobQueue;
use super::outlet::Outlet;
use super::table::ConnectionTable;
use crate::DatagramSocket;
use crate::transport::DatagramHandler;
use crate::workers::Workers;

pub(super) struct ConnectionSet {
    pub table: ConnectionTable,
    pub outlet: Outlet,
    pub jobs: JobQueue,
}

impl ConnectionSet {
    pub fn new(capacity: usize) -> Self {
        Self {
            table: ConnectionTable::new(capacity),
            outlet: Outlet::default(),
            jobs: JobQueue::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.table.get_connection_count() + self.jobs.get_running_count() == 0
    }

    /// Returns whether `message` has the credentials of the connection to `locator`.
    pub fn handle_stun(
        &mut self,
        now: Instant,
        source: SocketAddr,
        locator: Locator,
        message: &Message<'_>,
    ) -> bool {
        let handle = |own: &mut Connection| own.handle_stun(now, source, message, &mut self.outlet);
        let is_authentic = self.table.update_connection(locator, handle) == Some(true);
        if is_authentic {
            self.table.add_address(locator, source);
        }
        is_authentic
    }

    /// Handles a DTLS or SRTP `packet`.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        source: SocketAddr,
        packet: &mut [u8],
        handle_datagram: DatagramHandler<'_>,
    ) {
        if packet.len() <= MAX_PACKET_BYTES
            && let Some(locator) = self.table.find_by_address(source)
        {
            let deliver = &mut |datagram: &mut [u8]| handle_datagram(now, locator, datagram);
            self.table.update_connection(locator, |connection| {
                connection.handle_packet(now, source, packet, &mut self.outlet, deliver);
            });
        }
    }

    /// Sends all that waits in the outlet.
    pub fn flush_output(&mut self, socket: &mut dyn DatagramSocket, now: Instant) {
        self.outlet.send_packets(socket, now);
        self.outlet.flush_payloads(socket, now);
    }

    /// Closes the connection to `locator`, if there is one, and tells `peer`.
    pub fn close_connection(
        &mut self,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        locator: Locator,
    ) {
        if let Some(connection) = self.table.remove_connection(locator) {
            connection.close(now, &mut self.outlet);
            peer.set_connection_properties(locator, None);
        }
    }

    /// Runs the handshakes and the timers, and returns the connections that have ended.
    pub fn update_connections(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        mut workers: Option<&mut Workers>,
    ) -> Vec<Locator> {
        self.outlet.update_limit(now, peer);
        let mut ended = Vec::new();
        // Without workers, the first pass runs the jobs, and the second handles their results.
        for _ in 0..2 {
            self.finish_jobs(socket, now);
            for locator in self.table.take_due_locators(now) {
                if !self.run_timers(socket, now, peer, locator, workers.as_deref_mut()) {
                    self.close_connection(now, peer, locator);
                    ended.push(locator);
                }
            }
        }
        self.flush_output(socket, now);
        self.outlet.update_limit(now, peer);
        ended
    }

    fn finish_jobs(&mut self, socket: &mut dyn DatagramSocket, now: Instant) {
        while let Some(job) = self.jobs.poll_finished_job() {
            self.table.update_connection(job.locator, |connection| {
                if connection.finish_job(now, job, &mut self.outlet) {
                    // The remote end can open the probe only after the last flight.
                    self.outlet.send_packets(socket, now);
                    connection.start_rtp(socket, now, &mut self.outlet);
                }
            });
        }
    }

    /// Returns whether the connection to `locator` continues.
    fn run_timers(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        locator: Locator,
        workers: Option<&mut Workers>,
    ) -> bool {
        let Self { table, outlet, jobs } = self;
        let run_timers = |connection: &mut Connection| {
            if connection.is_expired(now) {
                return false;
            }
            if let Some(job) = connection.update_state(now, locator, outlet, jobs) {
                jobs.start_job(job, workers);
            }
            if let Some(properties) = connection.poll_properties() {
                let ConnectionProperties { outbound, inbound, .. } = properties;
                tracing::debug!(%locator, ?outbound, ?inbound, "a WebRTC connection has new carriers");
                peer.set_connection_properties(locator, Some(properties));
            }
            for datagram in connection.take_held_datagrams() {
                // The packet that has opened the channel goes first.
                outlet.send_packets(socket, now);
                connection.send_datagram(socket, now, &datagram, outlet);
            }
            true
        };
        table.update_connection(locator, run_timers) == Some(true)
    }
}

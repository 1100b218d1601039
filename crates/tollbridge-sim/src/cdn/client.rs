//! One viewer's requests, on their way to the edge and back.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tollbridge_netem::records::CdnTrafficRow;
use tollbridge_netem::scenario::CdnFault;
use tollbridge_proto::http::{HttpCommand, HttpFailure, HttpSources, RequestId, ResourceName};
use tollbridge_proto::{Duration, Instant};

use super::Edge;
use super::connection::{Connection, HEADER_BYTES};

/// The compressed headers of HTTP/2, with their TLS record.
const REQUEST_BYTES: usize = 100;
const RESPONSE_HEADER_BYTES: usize = 120;
/// The handshakes of TCP and TLS 1.3.
const SETUP_ROUND_TRIP_COUNT: u64 = 2;
/// The viewer acknowledges every second packet.
const ACKNOWLEDGED_PACKET_COUNT: u64 = 2;

/// What a viewer's process gets at its start.
pub struct ClientSetup {
    pub edge: Arc<Edge>,
    pub peer_number: u32,
    pub is_browser: bool,
    /// One-way delay from the access link to the edge.
    pub edge_delay: Duration,
    /// The viewer's network drops all UDP before this time.
    pub udp_start: Instant,
    pub seed: u64,
}

enum Step {
    /// The request reaches the edge.
    Arrive(ResourceName),
    /// The edge looks it up again.
    Wait(ResourceName, Option<CdnFault>),
    /// The response, of this size, starts to reach the downlink.
    Send(usize),
    /// The effect of a cancellation reaches the downlink.
    Cancel,
}

pub struct CdnClient {
    setup: ClientSetup,
    /// One-way delay to the edge, without queues.
    delay: Duration,
    connected_at: Option<Instant>,
    connection: Connection,
    /// By time and request.
    steps: BTreeMap<(Instant, RequestId), Step>,
    /// Each response, with the bytes that have not arrived.
    responses: BTreeMap<RequestId, (Result<Vec<u8>, HttpFailure>, usize)>,
    completed: VecDeque<(RequestId, Result<Vec<u8>, HttpFailure>)>,
    arrival_count: u64,
    traffic: CdnTrafficRow,
    random: fastrand::Rng,
}

impl CdnClient {
    /// Creates the client behind an access link with `link_delay` in each direction.
    pub fn new(now: Instant, setup: ClientSetup, link_delay: Duration) -> Self {
        let delay = link_delay + setup.edge_delay;
        Self {
            delay,
            connected_at: None,
            connection: Connection::new(now, delay * 2),
            steps: BTreeMap::new(),
            responses: BTreeMap::new(),
            completed: VecDeque::new(),
            arrival_count: 0,
            traffic: CdnTrafficRow { peer: setup.peer_number, ..CdnTrafficRow::default() },
            random: fastrand::Rng::with_seed(setup.seed),
            setup,
        }
    }

    pub fn get_sources(&self) -> HttpSources {
        HttpSources { has_cdn: true, has_origin: false, is_immediate: self.setup.is_browser }
    }

    pub fn get_traffic(&self) -> CdnTrafficRow {
        self.traffic
    }

    pub fn has_udp(&self, now: Instant) -> bool {
        now >= self.setup.udp_start
    }

    /// Executes the peer's `command`, whose packet waits `uplink_delay`. Returns the bytes that it
    /// puts on the uplink.
    pub fn handle_command(
        &mut self,
        now: Instant,
        command: HttpCommand,
        uplink_delay: Duration,
    ) -> usize {
        let setup_duration = self.delay * 2 * SETUP_ROUND_TRIP_COUNT;
        let sent_at = now.max(*self.connected_at.get_or_insert(now + setup_duration));
        let arrival_time = sent_at + uplink_delay + self.delay;
        match command {
            HttpCommand::Fetch { id, name, .. } => {
                self.traffic.request_count += 1;
                self.steps.insert((arrival_time, id), Step::Arrive(name));
            }
            HttpCommand::Cancel { id } => {
                self.steps.insert((arrival_time + self.delay, id), Step::Cancel);
            }
            HttpCommand::ChangeServer { .. } => return 0,
        }
        HEADER_BYTES + REQUEST_BYTES
    }

    pub fn poll_timeout(&self) -> Instant {
        let step_time = self.steps.keys().next().map_or(Instant::NEVER, |&(time, _)| time);
        step_time.min(self.connection.poll_timeout())
    }

    /// Returns the number and the size of the next packet that reaches the downlink at `now`.
    pub fn poll_packet(&mut self, now: Instant) -> Option<(u64, usize)> {
        while let Some(entry) = self.steps.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((_, id), step) = entry.remove_entry();
            self.run_step(now, id, step);
        }
        let transmission = self.connection.poll_transmission(now)?;
        Some((transmission.number, HEADER_BYTES + transmission.payload_bytes))
    }

    /// Records that the packet `number` has passed the downlink. Returns the bytes that the viewer
    /// puts on the uplink, where they wait `uplink_delay`.
    pub fn handle_arrival(&mut self, now: Instant, number: u64, uplink_delay: Duration) -> usize {
        let acknowledged_at = now + uplink_delay + self.delay * 2;
        if let Some(arrived) = self.connection.record_arrival(number, acknowledged_at) {
            self.traffic.received_bytes += arrived.payload_bytes as u64;
            if let Some((_, missing_bytes)) = self.responses.get_mut(&arrived.id) {
                *missing_bytes -= arrived.payload_bytes;
                if *missing_bytes == 0 {
                    let result = self.responses.remove(&arrived.id).map(|(result, _)| result);
                    self.completed.extend(result.map(|result| (arrived.id, result)));
                }
            }
        }
        self.arrival_count += 1;
        if self.arrival_count.is_multiple_of(ACKNOWLEDGED_PACKET_COUNT) { HEADER_BYTES } else { 0 }
    }

    pub fn poll_response(&mut self) -> Option<(RequestId, Result<Vec<u8>, HttpFailure>)> {
        self.completed.pop_front()
    }

    fn run_step(&mut self, now: Instant, id: RequestId, step: Step) {
        let edge = &self.setup.edge;
        let (name, fault) = match step {
            Step::Arrive(name) => (name, edge.draw_fault(now, &mut self.random)),
            Step::Wait(name, fault) => (name, fault),
            Step::Send(bytes) => return self.connection.push_response(now, id, bytes),
            Step::Cancel => {
                self.steps.retain(|(_, other), _| *other != id);
                self.responses.remove(&id);
                return self.connection.cancel_response(id);
            }
        };
        match edge.answer_request(now, name, fault, &mut self.random) {
            Ok(response) => {
                let bytes = RESPONSE_HEADER_BYTES + response.body_bytes;
                self.responses.insert(id, (response.result, bytes));
                self.steps.insert((now + response.delay + self.delay, id), Step::Send(bytes));
            }
            Err(time) => drop(self.steps.insert((time, id), Step::Wait(name, fault))),
        }
    }
}

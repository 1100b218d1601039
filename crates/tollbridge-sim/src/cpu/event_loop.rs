//! The event loop of `tollbridge-node`, behind a finite socket buffer, on a thread of finite speed.

use std::collections::VecDeque;
use std::net::SocketAddr;

use tollbridge_netem::LinkId;
use tollbridge_netem::records::OriginLoadRow;
use tollbridge_proto::link::Link;
use tollbridge_proto::{Duration, Instant, Transmit};

use super::costs::{CpuCosts, OriginSize};
use super::thread::Thread;
use crate::SimulatedPeer;
use crate::engine::Clock;
use crate::suite::count_key_exchanges;

/// The loop runs without delay until it owes this much work for viewers. One packet of a small run
/// stands for many that are spread over time, so its cost must not hold up the next one.
const MAX_UNPAID_WORK_S: f64 = 0.002;
/// The limit of the time that this work takes, so that the smallest run still shows overload.
const MAX_UNPAID_TIME_S: f64 = 0.1;
/// Linux doubles the 4 MiB that the node requests, and charges about 832 bytes for a small datagram.
const SOCKET_DATAGRAM_COUNT: f64 = 10_000.0;
/// One iteration receives this many datagrams, and then sends for this long.
const MAX_RECEIVE_COUNT: f64 = 256.0;
const MAX_SEND_TIME_US: f64 = 500.0;

/// The processor of an origin.
#[derive(Debug, Clone, Copy)]
pub struct OriginCpu {
    pub costs: CpuCosts,
    /// The scenario's `origins.cpu_factor`.
    pub factor: f64,
}

#[derive(Debug, Clone, Copy)]
enum Stage {
    Receive,
    Send,
}

#[derive(Debug)]
struct Datagram {
    arrival: Instant,
    source: SocketAddr,
    bytes: Vec<u8>,
}

/// Runs one origin's state machine. All times are true times.
#[derive(Debug)]
pub struct EventLoop {
    cpu: OriginCpu,
    clock: Clock,
    thread: Thread,
    max_unpaid_time: Duration,
    stage: Stage,
    /// What the stages have used of their limits. An excess is carried to the next iteration.
    receive_count: f64,
    send_time_us: f64,
    /// The destination of the run of datagrams that one system call sends.
    destination: Option<SocketAddr>,
    socket: VecDeque<Datagram>,
    /// The sum of the weights of the datagrams in `socket`.
    socket_weight: f64,
    /// The latest time passed to the peer.
    peer_time: Instant,
    peer_timeout: Instant,
    next_tick: Instant,
    size: OriginSize,
    /// The counts since `load_start`.
    load: OriginLoadRow,
    load_start: Instant,
}

impl EventLoop {
    pub fn new(now: Instant, cpu: OriginCpu, clock: Clock) -> Self {
        Self {
            cpu,
            clock,
            thread: Thread::default(),
            max_unpaid_time: Duration::from_secs_f64(
                (MAX_UNPAID_WORK_S / cpu.factor).min(MAX_UNPAID_TIME_S),
            ),
            stage: Stage::Receive,
            receive_count: 0.0,
            send_time_us: 0.0,
            destination: None,
            socket: VecDeque::new(),
            socket_weight: 0.0,
            peer_time: now,
            peer_timeout: Instant::NEVER,
            next_tick: now,
            size: OriginSize::default(),
            load: OriginLoadRow::default(),
            load_start: now,
        }
    }

    /// Queues a datagram in the socket, or drops it if the socket is full.
    pub fn push_datagram(&mut self, arrival: Instant, source: SocketAddr, bytes: &[u8]) {
        self.load.datagram_count += 1;
        if self.socket_weight < SOCKET_DATAGRAM_COUNT {
            self.socket_weight += self.get_weight(source);
            self.socket.push_back(Datagram { arrival, source, bytes: bytes.to_vec() });
        } else {
            self.load.socket_drop_count += 1;
        }
    }

    /// Records that the peer was called at `now` from outside the loop.
    pub fn advance_peer_time(&mut self, now: Instant) {
        self.peer_time = now;
    }

    /// Runs `peer` until it has a datagram to send, which is appended to `buffer`. Returns `None`
    /// once it is idle or the thread must pay for its work.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        peer: &mut impl SimulatedPeer,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        while self.get_resume_time(now).is_none() {
            match self.stage {
                Stage::Receive => self.run_receive(now, peer),
                Stage::Send if self.send_time_us >= MAX_SEND_TIME_US => {
                    self.send_time_us -= MAX_SEND_TIME_US;
                    self.stage = Stage::Receive;
                }
                Stage::Send => {
                    self.peer_time = now;
                    let transmit = peer.poll_transmit(self.clock.convert_to_local(now), buffer);
                    match &transmit {
                        Some(transmit) => self.charge_transmit(now, transmit.destination),
                        None => (self.stage, self.send_time_us) = (Stage::Receive, 0.0),
                    }
                    if transmit.is_some() || self.socket.is_empty() {
                        return transmit;
                    }
                }
            }
        }
        None
    }

    /// Takes the peer's next timeout, and returns when the loop must run next.
    pub fn arm_timer(&mut self, now: Instant, peer_timeout: Instant) -> Instant {
        self.peer_timeout = peer_timeout;
        self.get_resume_time(now).unwrap_or(peer_timeout)
    }

    /// Returns the load from the previous call until `now`, if any time has passed.
    pub fn take_load(&mut self, now: Instant, peer_number: u32) -> Option<OriginLoadRow> {
        let interval = now - std::mem::replace(&mut self.load_start, now);
        (interval > Duration::ZERO).then(|| OriginLoadRow {
            time_s: (now - Instant::ZERO).as_secs_f64(),
            peer: peer_number,
            loop_cpu_share: (self.thread.take_busy_time(now).as_secs_f64() / interval.as_secs_f64())
                as f32,
            ..std::mem::take(&mut self.load)
        })
    }

    /// Returns when the thread may continue, if that is after `now`.
    fn get_resume_time(&self, now: Instant) -> Option<Instant> {
        Some(self.thread.get_idle_time() - self.max_unpaid_time).filter(|&time| time > now)
    }

    /// Handles the next datagram, or ends the stage with the timers.
    fn run_receive(&mut self, now: Instant, peer: &mut impl SimulatedPeer) {
        if self.receive_count < MAX_RECEIVE_COUNT
            && let Some(datagram) = self.socket.pop_front()
        {
            return self.handle_datagram(now, peer, datagram);
        }
        self.receive_count = (self.receive_count - MAX_RECEIVE_COUNT).max(0.0);
        let local_time = self.clock.convert_to_local(now);
        if self.peer_timeout <= now {
            (self.peer_timeout, self.peer_time) = (Instant::NEVER, now);
            peer.handle_timeout(local_time);
        }
        if self.next_tick <= now {
            self.next_tick = now + Link::UPDATE_INTERVAL;
            let status = peer.get_status(local_time);
            let scale_count = |count: usize| count as f64 / self.cpu.factor;
            self.size = OriginSize {
                child_count: scale_count(status.child_count),
                backlog_mb: scale_count(status.backlog_bytes as usize) / 1e6,
            };
            let entry_count = scale_count(status.neighbour_count + status.child_count);
            self.thread.charge_work(now, self.cpu.costs.tick_per_entry_us * entry_count);
        }
        self.stage = Stage::Send;
    }

    fn handle_datagram(&mut self, now: Instant, peer: &mut impl SimulatedPeer, datagram: Datagram) {
        let Datagram { arrival, source, mut bytes } = datagram;
        let weight = self.get_weight(source);
        self.receive_count += weight;
        self.socket_weight -= weight;
        let cost_us = self.cpu.costs.compute_datagram_cost(&bytes, self.size);
        self.peer_time = self.peer_time.max(arrival);
        let local_time = self.clock.convert_to_local(self.peer_time);
        let handshake_count =
            count_key_exchanges(|| peer.handle_datagram(local_time, source, &mut bytes));
        self.load.handshake_count += handshake_count;
        self.load.max_wait_ms = self.load.max_wait_ms.max((now - arrival).as_millis());
        let cost_us = cost_us + self.cpu.costs.key_exchange_us * handshake_count as f64;
        self.thread.charge_work(now, cost_us * weight);
    }

    fn charge_transmit(&mut self, now: Instant, destination: SocketAddr) {
        let CpuCosts { send_call_us, send_datagram_us, .. } = self.cpu.costs;
        let is_new_call = self.destination.replace(destination) != Some(destination);
        let cost_us = (send_datagram_us + send_call_us * f64::from(is_new_call))
            * self.get_weight(destination);
        self.thread.charge_work(now, cost_us);
        self.send_time_us += cost_us;
    }

    /// Returns the number of datagrams of a full-size origin that one to or from `address` stands
    /// for.
    fn get_weight(&self, address: SocketAddr) -> f64 {
        let is_feed = address.ip() == *LinkId::PUBLISHER.get_address(0).ip();
        if is_feed { 1.0 } else { 1.0 / self.cpu.factor }
    }
}

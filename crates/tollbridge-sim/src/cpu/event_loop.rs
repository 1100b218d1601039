//! The event loop of `tollbridge-node`, behind a finite socket buffer, on a thread of finite speed.
//!
//! The stages follow `Node::run_once`. This loop wakes for every datagram and timer, so an origin
//! with time to spare behaves like one whose work takes none.

use std::net::SocketAddr;

use tollbridge_netem::records::OriginLoadRow;
use tollbridge_proto::audience::MAX_SAMPLE_SIZE;
use tollbridge_proto::inbox::{
    BusiestThread, INBOX_CAPACITY, INPUT_SLICE, Inbox, InputClass, MAX_READ_COUNT, QueuedInput,
    get_send_slice,
};
use tollbridge_proto::link::Link;
use tollbridge_proto::session::MAX_INITIATION_AGE;
use tollbridge_proto::transport::{Carrier, TransportId};
use tollbridge_proto::{Duration, Instant, Locator, PacketBuffer, Peer, Transmit};

use super::OriginCpu;
use super::costs::{CpuCosts, OriginSize};
use super::shards::Shards;
use super::socket::SocketBuffer;
use super::thread::Thread;
use super::workers::{JOBS_PER_HANDSHAKE, Workers};
use crate::SimulatedSuite;
use crate::engine::Clock;

/// An iteration may send for this long, however little input it has had.
const MIN_SEND_SLICE: Duration = Duration::from_micros(500);

/// An origin has as many send threads as handshake workers, up to this number.
const MAX_SEND_THREAD_COUNT: u32 = 2;

type Origin = Peer<SimulatedSuite>;

/// A part of an iteration. Each `end` is a value of [`EventLoop::get_elapsed`].
#[derive(Debug, Clone, Copy)]
enum Stage {
    Wake,
    ReadSocket { read_count: f64, is_in_order: bool },
    HandleInbox { end: Duration },
    Send { end: Duration },
}

/// Runs one origin's state machine. Its arguments are true times.
pub struct EventLoop {
    cpu: OriginCpu,
    clock: Clock,
    thread: Thread,
    workers: Workers,
    /// The send threads, as one thread with the speed of all. The loop waits while they are behind.
    senders: Thread,
    shards: Shards,
    busiest_thread: BusiestThread,
    /// The viewers' datagrams so far: over WebRTC, and in all.
    viewer_datagram_counts: [f64; 2],
    /// The datagrams that wait for the loop, whichever thread has read them.
    socket: SocketBuffer,
    /// The publishers that have a receive buffer of their own.
    feed_sources: Vec<Locator>,
    inbox: Inbox,
    stage: Stage,
    /// The work of this iteration so far.
    elapsed_us: f64,
    /// The part of it that was sending, and the time for which the loop has waited for other threads.
    send_us: f64,
    send_wait_us: f64,
    send_wait_end: Instant,
    /// The destination of the run of datagrams that one system call sends.
    destination: Option<SocketAddr>,
    /// The latest time passed to the peer, on its own clock.
    peer_time: Instant,
    peer_timeout: Instant,
    next_tick: Instant,
    size: OriginSize,
    /// The counts since `load_start`, and the inbox's total of drops at that time.
    load: OriginLoadRow,
    load_start: (Instant, u64),
}

impl EventLoop {
    pub fn new(now: Instant, cpu: OriginCpu, clock: Clock, peer: &mut Origin) -> Self {
        peer.set_worker_count(cpu.worker_count);
        peer.scale_handshake_budget(cpu.factor * f64::from(cpu.worker_count));
        peer.set_sample_size((f64::from(MAX_SAMPLE_SIZE) * cpu.factor).ceil() as u32);
        Self {
            cpu,
            clock,
            thread: Thread::new(cpu.factor),
            workers: Workers::new(&cpu),
            senders: Thread::new(cpu.factor),
            shards: Shards::new(&cpu),
            busiest_thread: BusiestThread::default(),
            viewer_datagram_counts: [0.0; 2],
            socket: SocketBuffer::default(),
            feed_sources: Vec::new(),
            inbox: Inbox::new((INBOX_CAPACITY as f64 * cpu.factor) as usize),
            stage: Stage::Wake,
            elapsed_us: 0.0,
            send_us: 0.0,
            send_wait_us: 0.0,
            send_wait_end: now,
            destination: None,
            peer_time: clock.convert_to_local(now),
            peer_timeout: Instant::NEVER,
            next_tick: now,
            size: OriginSize::default(),
            load: OriginLoadRow::default(),
            load_start: (now, 0),
        }
    }

    /// Queues a datagram in the socket, or drops it if the socket is full.
    pub fn push_datagram(&mut self, now: Instant, source: Locator, datagram: &[u8]) {
        let arrival = self.clock.convert_to_local(now);
        let input = QueuedInput { arrival, source, datagram: datagram.to_vec() };
        let weight = self.cpu.get_weight(source.get_address());
        let is_feed = self.feed_sources.contains(&source);
        let is_queued = (is_feed || self.receive_datagram(now, source, weight))
            && self.socket.push_datagram(input, weight, is_feed);
        self.load.datagram_count += 1;
        self.load.socket_drop_count += u64::from(!is_queued);
    }

    /// Returns the time to pass to the peer at `now`. No later datagram gets an earlier one.
    pub fn advance_peer_time(&mut self, now: Instant) -> Instant {
        self.peer_time = self.clock.convert_to_local(now);
        self.peer_time
    }

    /// Runs `peer` until it has a datagram to send, which is appended to `buffer`. Returns `None`
    /// once it is idle or the thread must pay for its work.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        peer: &mut Origin,
        buffer: &mut impl PacketBuffer,
    ) -> Option<Transmit> {
        while self.get_resume_time() <= now {
            self.stage = match self.stage {
                Stage::Wake => {
                    let loop_times = [self.elapsed_us, self.send_us]
                        .map(|work_us| Duration::from_micros((work_us + self.send_wait_us) as u64));
                    let [busy_time, send_time] =
                        self.busiest_thread.record_times(loop_times, self.shards.get_totals(now));
                    peer.record_busy_time(busy_time, send_time);
                    (self.elapsed_us, self.send_us, self.send_wait_us) = (0.0, 0.0, 0.0);
                    let is_behind = self.inbox.is_overloaded(self.clock.convert_to_local(now));
                    peer.set_overloaded(is_behind || self.shards.is_behind(now));
                    Stage::ReadSocket { read_count: 0.0, is_in_order: self.inbox.is_empty() }
                }
                Stage::ReadSocket { read_count, is_in_order } => {
                    self.read_datagram(now, peer, read_count, is_in_order)
                }
                Stage::HandleInbox { end } => self.handle_queued_input(now, peer, end),
                Stage::Send { end } if self.get_elapsed() < end => {
                    let transmit = peer.poll_transmit(self.advance_peer_time(now), buffer);
                    match &transmit {
                        Some(transmit) => self.charge_transmit(now, transmit.destination),
                        None => self.stage = Stage::Wake,
                    }
                    if transmit.is_some() || (self.socket.is_empty() && self.inbox.is_empty()) {
                        return transmit;
                    }
                    Stage::Wake
                }
                Stage::Send { .. } => Stage::Wake,
            };
        }
        None
    }

    /// Charges what a datagram that is sent on `carrier` costs beyond one over UDP.
    pub fn charge_webrtc_datagram(&mut self, now: Instant, carrier: Carrier) {
        let costs_us = match carrier {
            Carrier::Rtp => self.cpu.costs.rtp_us,
            Carrier::Channel => self.cpu.costs.data_channel_us,
        };
        self.shards.charge_output(now, self.scale_costs(costs_us));
        self.charge_sending(now, self.cpu.costs.webrtc_send_us / self.cpu.factor);
    }

    /// Charges the DTLS handshake of a new connection. It delays other work, but not that connection.
    pub fn charge_dtls_handshake(&mut self, now: Instant) {
        let [loop_us, worker_us] = self.cpu.costs.dtls_handshake_us;
        self.workers.charge_work(now, worker_us);
        self.shards.charge_input(now, self.scale_costs(self.cpu.costs.webrtc_setup_us));
        self.charge_work(now, loop_us / self.cpu.factor);
    }

    /// Takes the peer's next timeout, and returns when the loop must run next.
    pub fn arm_timer(&mut self, now: Instant, peer_timeout: Instant) -> Instant {
        self.peer_timeout = peer_timeout;
        match self.get_resume_time() {
            resume_time if resume_time > now => resume_time,
            _ => peer_timeout.min(self.workers.get_next_result_time()).max(now),
        }
    }

    /// Returns the load from the previous call until `now`, if any time has passed.
    pub fn take_load(&mut self, now: Instant, peer_number: u32) -> Option<OriginLoadRow> {
        let (start, start_drop_count) = self.load_start;
        let interval_s = Some((now - start).as_secs_f64()).filter(|&seconds| seconds > 0.0)?;
        let get_share = |busy_time: Duration| (busy_time.as_secs_f64() / interval_s) as f32;
        let (worker_time, handshake_count) = self.workers.take_load(now);
        self.load_start = (now, self.inbox.get_dropped_count());
        Some(OriginLoadRow {
            peer: peer_number,
            loop_cpu_share: get_share(self.thread.take_busy_time(now)),
            sender_cpu_share: get_share(
                self.senders.take_busy_time(now).max(self.shards.take_busy_time(now)),
            ),
            worker_cpu_share: get_share(worker_time),
            inbox_drop_count: self.inbox.get_dropped_count() - start_drop_count,
            handshake_count,
            ..std::mem::take(&mut self.load)
        })
    }

    fn get_resume_time(&self) -> Instant {
        self.thread.get_resume_time().max(self.send_wait_end)
    }

    fn scale_costs(&self, costs_us: [f64; 2]) -> [f64; 2] {
        costs_us.map(|cost_us| cost_us / self.cpu.factor)
    }

    /// Returns whether the receive thread, and for a browser its shard, pass a datagram on.
    fn receive_datagram(&mut self, now: Instant, source: Locator, weight: f64) -> bool {
        let is_webrtc = source.get_transport() == TransportId::WEBRTC;
        self.viewer_datagram_counts[0] += f64::from(is_webrtc);
        self.viewer_datagram_counts[1] += 1.0;
        let is_passed = self.shards.read_datagram(now, self.cpu.costs.read_us * weight)
            && !(is_webrtc && self.shards.is_behind(now));
        if is_passed && is_webrtc {
            self.shards.charge_input(now, self.scale_costs(self.cpu.costs.webrtc_receive_us));
        }
        is_passed
    }

    fn get_elapsed(&self) -> Duration {
        Duration::from_micros(self.elapsed_us as u64)
    }

    fn charge_work(&mut self, now: Instant, cost_us: f64) {
        self.thread.charge_work(now, cost_us);
        self.elapsed_us += cost_us;
    }

    fn read_datagram(
        &mut self,
        now: Instant,
        peer: &mut Origin,
        read_count: f64,
        is_in_order: bool,
    ) -> Stage {
        let next = self.socket.pop_datagram(read_count >= MAX_READ_COUNT as f64);
        let Some((input, weight)) = next else {
            return Stage::HandleInbox { end: self.get_elapsed() + INPUT_SLICE };
        };
        let CpuCosts { read_us, dequeue_us, .. } = self.cpu.costs;
        let cost_us = if self.feed_sources.contains(&input.source) { read_us } else { dequeue_us };
        self.charge_work(now, cost_us * self.cpu.get_weight(input.source.get_address()));
        let local_time = self.clock.convert_to_local(now);
        let is_stale = local_time - input.arrival > MAX_INITIATION_AGE;
        match peer.classify_datagram(input.source, &input.datagram) {
            InputClass::Unknown if !is_in_order || is_stale => {
                self.inbox.push_input(local_time, None, input);
            }
            InputClass::Session(id) if !is_in_order => {
                self.inbox.push_input(local_time, Some(id), input);
            }
            _ => self.handle_datagram(now, peer, input),
        }
        let is_in_order = is_in_order && self.get_elapsed() < INPUT_SLICE;
        Stage::ReadSocket { read_count: read_count + weight, is_in_order }
    }

    /// Handles the next datagram of the inbox, or ends the stage with the jobs and the timers.
    fn handle_queued_input(&mut self, now: Instant, peer: &mut Origin, end: Duration) -> Stage {
        if self.get_elapsed() < end
            && let Some(input) = self.inbox.pop_input(self.clock.convert_to_local(now))
        {
            self.handle_datagram(now, peer, input);
            return Stage::HandleInbox { end };
        }
        self.exchange_jobs(now, peer);
        if self.peer_timeout <= now {
            self.peer_timeout = Instant::NEVER;
            peer.handle_timeout(self.advance_peer_time(now));
        }
        if self.next_tick <= now {
            self.charge_tick(now, peer);
        }
        let input_time = self.get_elapsed();
        Stage::Send { end: input_time + get_send_slice(input_time).max(MIN_SEND_SLICE) }
    }

    fn handle_datagram(&mut self, now: Instant, peer: &mut Origin, mut input: QueuedInput) {
        let cost_us = self.cpu.costs.compute_datagram_cost(&input.datagram, self.size);
        self.charge_work(now, cost_us * self.cpu.get_weight(input.source.get_address()));
        let wait = self.clock.convert_to_local(now) - input.arrival;
        self.load.max_wait_ms = self.load.max_wait_ms.max(wait.as_millis());
        self.peer_time = self.peer_time.max(input.arrival);
        peer.handle_datagram(self.peer_time, input.source, &mut input.datagram);
    }

    fn exchange_jobs(&mut self, now: Instant, peer: &mut Origin) {
        loop {
            while let Some(job) = peer.poll_key_exchange() {
                self.workers.submit_job(now, job);
            }
            let Some(result) = self.workers.poll_result(now, self.clock) else { return };
            peer.handle_key_exchange(self.advance_peer_time(now), result);
            let cost_us = self.cpu.costs.handshake_us / JOBS_PER_HANDSHAKE;
            self.charge_work(now, cost_us / self.cpu.factor);
        }
    }

    fn charge_tick(&mut self, now: Instant, peer: &Origin) {
        self.next_tick = now + Link::UPDATE_INTERVAL;
        self.feed_sources = peer.iter_publisher_locators().collect();
        let status = peer.get_status(self.clock.convert_to_local(now));
        let factor = self.cpu.factor;
        let scale_count = |count: usize| count as f64 / factor;
        self.size = OriginSize {
            child_count: scale_count(status.child_count),
            backlog_mb: scale_count(status.backlog_bytes as usize) / 1e6,
        };
        let entry_count = scale_count(status.neighbour_count + status.child_count);
        self.charge_work(now, self.cpu.costs.tick_per_entry_us * entry_count);
        // The browsers have about the same share of the sessions as of the datagrams.
        let [webrtc_count, datagram_count] = self.viewer_datagram_counts;
        let connection_count =
            scale_count(status.neighbour_count) * webrtc_count / datagram_count.max(1.0);
        let connection_s = connection_count * Link::UPDATE_INTERVAL.as_secs_f64();
        if !self.shards.is_behind(now) {
            let costs_us = self.cpu.costs.consent_us.map(|cost_us| cost_us * connection_s);
            self.shards.charge_input(now, costs_us);
        }
    }

    fn charge_transmit(&mut self, now: Instant, locator: Locator) {
        let CpuCosts { send_call_us, send_datagram_us, seal_us, .. } = self.cpu.costs;
        let destination = locator.get_address();
        let is_new_call = self.destination.replace(destination) != Some(destination);
        let weight = self.cpu.get_weight(destination);
        let cost_us = (send_datagram_us + send_call_us * f64::from(is_new_call)) * weight;
        let resume_time = if locator.get_transport() == TransportId::WEBRTC {
            self.shards.charge_output(now, [0.0, cost_us])
        } else {
            let sender_count = f64::from(self.cpu.worker_count.min(MAX_SEND_THREAD_COUNT));
            self.senders.charge_work(now, cost_us / sender_count);
            self.senders.get_resume_time()
        };
        self.charge_sending(now, seal_us * weight);
        self.send_wait_us += (resume_time - self.get_resume_time().max(now)).as_micros() as f64;
        self.send_wait_end = resume_time;
    }

    fn charge_sending(&mut self, now: Instant, cost_us: f64) {
        self.charge_work(now, cost_us);
        self.send_us += cost_us;
    }
}

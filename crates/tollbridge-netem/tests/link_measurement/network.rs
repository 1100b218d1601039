//! A few peers that exchange stripe-shaped traffic through emulated links, with no overlay logic.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use fastrand::Rng;
use tollbridge_netem::scenario::DelayEpisode;
use tollbridge_netem::{Link as EmulatedLink, LinkId, LinkSettings, falsify_report};
use tollbridge_proto::link::{Link, LinkLoad, LinkPath, PacketKind, Priority, Report, Stamp};
use tollbridge_proto::{Bitrate, CHUNK_DURATION, Duration, Instant};

const MAX_PACKET_BYTES: u64 = 1_260;
const CONTROL_BYTES: usize = 70;
/// Each peer sends a control packet to each neighbour this often.
const CONTROL_INTERVAL: Duration = Duration::from_millis(1_500);
/// A burst that has waited this long has missed its playout time.
const MAX_BACKLOG_AGE: Duration = Duration::from_millis(1_500);
const CORE_DELAY: Duration = Duration::from_millis(8);
const STRIPE_COUNT: u64 = 16;

/// One subscription.
#[derive(Debug, Clone, Copy)]
pub struct Flow {
    pub child: usize,
    pub stripe: u64,
    pub rate: Bitrate,
}

/// What a peer does wrong.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    None,
    FalseReports,
    FalseStamps,
    /// Stops for 5 to 30 ms, about twice a second.
    Stalls,
    /// Runs on while its link passes nothing for 50 to 400 ms, about every 5 s.
    Outages,
}

struct Packet {
    sender: usize,
    receiver: usize,
    stamp: Stamp,
    wire_bytes: usize,
    is_media: bool,
    report: Option<Report>,
}

struct Burst {
    time: Instant,
    child: usize,
    packet_bytes: u64,
    packet_count: u64,
    sent_count: u64,
}

pub struct Node {
    pub link: Link,
    pub load: LinkLoad,
    pub flows: Vec<Flow>,
    /// The neighbours that receive padding.
    pub parents: Vec<usize>,
    pub fault: Fault,
    pub uplink: EmulatedLink<usize>,
    pub downlink: EmulatedLink<usize>,
    /// The uplink's queueing delay at each 16th media packet.
    pub queue_delays: Vec<Duration>,
    pub padding_bytes: u64,
    pub report_count: u64,
    paths: BTreeMap<usize, (LinkPath, Instant)>,
    /// Base and enhancement bursts.
    queues: [VecDeque<Burst>; 2],
    inbound: VecDeque<(Instant, usize)>,
    clock_offset: Duration,
    clock_rate: f64,
    stripe_lags: [Duration; STRIPE_COUNT as usize],
    last_run_time: Instant,
    next_segment_time: Instant,
    next_update_time: Instant,
    reporting_paths: Vec<usize>,
    stall_end: Instant,
    outage_end: Instant,
    /// Packets that wait for the end of an outage, with their sizes.
    outbound: Vec<(usize, usize)>,
    wake_time: Instant,
    media_count: u64,
}

pub struct Network {
    pub now: Instant,
    pub nodes: Vec<Node>,
    pub rng: Rng,
    /// Extra delay in the core, each with its seed.
    pub episodes: Vec<(DelayEpisode, u64)>,
    packets: Vec<Option<Packet>>,
    free_indexes: Vec<usize>,
    wakeups: BinaryHeap<Reverse<(Instant, usize)>>,
}

impl Network {
    pub fn new(seed: u64) -> Self {
        Self {
            now: Instant::ZERO,
            nodes: Vec::new(),
            rng: Rng::with_seed(seed),
            episodes: Vec::new(),
            packets: Vec::new(),
            free_indexes: Vec::new(),
            wakeups: BinaryHeap::new(),
        }
    }

    /// Adds a peer whose links run at their nominal rates, and returns its index.
    pub fn add_node(&mut self, uplink: LinkSettings, downlink: LinkSettings) -> usize {
        let rng = &mut self.rng;
        let clock_offset = Duration::from_micros(rng.u64(..1 << 36));
        self.nodes.push(Node {
            link: Link::new(self.now + clock_offset),
            load: LinkLoad::default(),
            flows: Vec::new(),
            parents: Vec::new(),
            fault: Fault::None,
            uplink: EmulatedLink::new(uplink, uplink.nominal_rate, rng.u64(..)),
            downlink: EmulatedLink::new(downlink, downlink.nominal_rate, rng.u64(..)),
            queue_delays: Vec::new(),
            padding_bytes: 0,
            report_count: 0,
            paths: BTreeMap::new(),
            queues: Default::default(),
            inbound: VecDeque::new(),
            clock_offset,
            clock_rate: 1.0 + (rng.f64() - 0.5) * 1e-4,
            stripe_lags: std::array::from_fn(|_| Duration::from_micros(rng.u64(..200_000))),
            last_run_time: self.now,
            next_segment_time: self.now,
            next_update_time: self.now + Duration::from_micros(rng.u64(..100_000)),
            reporting_paths: Vec::new(),
            stall_end: Instant::ZERO,
            outage_end: Instant::ZERO,
            outbound: Vec::new(),
            wake_time: Instant::NEVER,
            media_count: 0,
        });
        let index = self.nodes.len() - 1;
        self.schedule_wakeup(index, self.now);
        index
    }

    /// Exchanges the control packets that open a session.
    pub fn connect(&mut self, first: usize, second: usize) {
        for (sender, receiver) in [(first, second), (second, first)] {
            self.send_packet(sender, receiver, CONTROL_BYTES, PacketKind::Control, None);
            self.schedule_wakeup(sender, self.now);
        }
    }

    pub fn run_until(&mut self, end: Instant) {
        while let Some(&Reverse((time, index))) =
            self.wakeups.peek().filter(|wakeup| wakeup.0.0 <= end)
        {
            self.wakeups.pop();
            if self.nodes[index].wake_time == time {
                self.now = time;
                self.nodes[index].wake_time = Instant::NEVER;
                let next_time = self.run_node(index);
                self.schedule_wakeup(index, next_time);
            }
        }
        self.now = end;
    }

    fn schedule_wakeup(&mut self, index: usize, time: Instant) {
        let time = time.max(self.now);
        if time < self.nodes[index].wake_time {
            self.nodes[index].wake_time = time;
            self.wakeups.push(Reverse((time, index)));
        }
    }

    /// Does the peer's due work, and returns when it has more.
    fn run_node(&mut self, index: usize) -> Instant {
        let now = self.now;
        let node = &mut self.nodes[index];
        while let Some((_, packet)) =
            node.inbound.pop_front_if(|(time, _)| node.outage_end.max(*time) <= now)
        {
            node.downlink.push_packet(
                now,
                self.packets[packet].as_ref().map_or(0, |packet| packet.wire_bytes),
                packet,
            );
        }
        let mut next_time = node.stall_end;
        if now >= node.stall_end {
            self.receive_packets(index);
            self.update_node(index);
            next_time = self.nodes[index]
                .queue_segments(now)
                .min(self.send_reports(index))
                .min(self.send_media(index));
            let node = &self.nodes[index];
            next_time = next_time.min(node.next_update_time).min(node.downlink.get_next_exit());
        }
        let node = &mut self.nodes[index];
        if now >= node.outage_end {
            for (packet, wire_bytes) in node.outbound.drain(..) {
                node.uplink.push_packet(now, wire_bytes, packet);
            }
        } else {
            next_time = next_time.min(node.outage_end);
        }
        while let Some((exit_time, packet)) = self.nodes[index].uplink.poll_departed(now) {
            let receiver = self.packets[packet].as_ref().map_or(0, |packet| packet.receiver);
            let [source, destination] = [index, receiver].map(|index| LinkId(index as u32));
            let exit_time = self.episodes.iter().fold(exit_time, |time, (episode, seed)| {
                episode.get_release_time(*seed, time, source, destination)
            });
            let (inbound, arrival_time) =
                (&mut self.nodes[receiver].inbound, exit_time + CORE_DELAY);
            inbound.insert(
                inbound.partition_point(|&(time, _)| time <= arrival_time),
                (arrival_time, packet),
            );
            self.schedule_wakeup(receiver, arrival_time);
        }
        let node = &self.nodes[index];
        let inbound_time =
            node.inbound.front().map_or(Instant::NEVER, |&(time, _)| time.max(node.outage_end));
        next_time.min(inbound_time).min(node.uplink.get_next_departure())
    }

    fn receive_packets(&mut self, index: usize) {
        let local_time = self.nodes[index].read_clock(self.now);
        while let Some((_, packet_index)) = self.nodes[index].downlink.poll_packet(self.now) {
            let packet = self.packets[packet_index].take().expect("a packet is delivered once");
            self.free_indexes.push(packet_index);
            let node = &mut self.nodes[index];
            let (path, _) = node.paths.entry(packet.sender).or_default();
            node.link.handle_packet(
                local_time,
                path,
                packet.stamp,
                packet.wire_bytes,
                packet.is_media,
            );
            if let Some(report) = &packet.report {
                node.report_count += 1;
                node.link.handle_report(local_time, path, report);
            }
            if path.get_report_deadline().is_some()
                && !node.reporting_paths.contains(&packet.sender)
            {
                node.reporting_paths.push(packet.sender);
            }
        }
    }

    /// Sends the reports that are due, and returns when the next one is.
    fn send_reports(&mut self, index: usize) -> Instant {
        let local_time = self.nodes[index].read_clock(self.now);
        let mut next_time = Instant::NEVER;
        for neighbour in std::mem::take(&mut self.nodes[index].reporting_paths) {
            let node = &mut self.nodes[index];
            let (path, _) = node.paths.entry(neighbour).or_default();
            if let Some(report) = node.link.take_report(local_time, path) {
                self.send_packet(
                    index,
                    neighbour,
                    CONTROL_BYTES,
                    PacketKind::Control,
                    Some(report),
                );
            } else if let Some(deadline) = path.get_report_deadline() {
                next_time = next_time.min(self.now + (deadline - local_time));
                node.reporting_paths.push(neighbour);
            }
        }
        next_time
    }

    fn update_node(&mut self, index: usize) {
        let (now, node) = (self.now, &mut self.nodes[index]);
        if now < node.next_update_time {
            return;
        }
        node.next_update_time += Link::UPDATE_INTERVAL;
        if node.fault == Fault::Stalls && self.rng.u8(..5) == 0 {
            node.stall_end = now + Duration::from_millis(self.rng.u64(5..=30));
        }
        if node.fault == Fault::Outages && now >= node.outage_end && self.rng.u8(..50) == 0 {
            node.outage_end = now + Duration::from_millis(self.rng.u64(50..=400));
        }
        let local_time = node.read_clock(now);
        node.load.granted = node.flows.iter().map(|flow| flow.rate).sum();
        node.load.may_relay = !node.parents.is_empty();
        node.link.update(local_time, &node.load);
        let mut neighbours = Vec::new();
        for (&neighbour, (_, control_time)) in &mut node.paths {
            if now >= *control_time {
                *control_time = now + CONTROL_INTERVAL.scale_by(0.5 + self.rng.f64());
                neighbours.push(neighbour);
            }
        }
        for neighbour in neighbours {
            self.send_packet(index, neighbour, CONTROL_BYTES, PacketKind::Control, None);
        }
        for parent in self.nodes[index].parents.clone().into_iter().cycle() {
            let Some(bytes) = self.nodes[index].link.poll_padding(local_time) else { break };
            self.nodes[index].padding_bytes += bytes as u64;
            self.send_packet(index, parent, bytes, PacketKind::Padding, None);
        }
    }

    /// Sends what the pacer allows, and returns when it allows more.
    fn send_media(&mut self, index: usize) -> Instant {
        loop {
            let (now, node) = (self.now, &mut self.nodes[index]);
            let [base, enhancement] = &mut node.queues;
            let (queue, priority) = if base.is_empty() {
                (enhancement, Priority::Enhancement)
            } else {
                (base, Priority::Base)
            };
            while queue.pop_front_if(|burst| now > burst.time + MAX_BACKLOG_AGE).is_some() {}
            let local_time =
                Instant::from_micros((now.as_micros() as f64 * node.clock_rate) as u64)
                    + node.clock_offset;
            let Some(burst) = queue.front_mut() else {
                return Instant::NEVER;
            };
            let send_time = node.link.get_send_time(local_time, priority, burst.sent_count > 0);
            if send_time > local_time {
                return now + (send_time - local_time) + Duration::from_micros(self.rng.u64(..500));
            }
            burst.sent_count += 1;
            let is_last = burst.sent_count == burst.packet_count;
            let kind = PacketKind::Media { is_first: burst.sent_count == 1, is_last };
            let (child, bytes) = (burst.child, burst.packet_bytes as usize);
            queue.pop_front_if(|_| is_last);
            node.media_count += 1;
            if node.media_count.is_multiple_of(16) {
                node.queue_delays.push(node.uplink.get_queue_delay(now));
            }
            self.send_packet(index, child, bytes, kind, None);
        }
    }

    fn send_packet(
        &mut self,
        sender: usize,
        receiver: usize,
        wire_bytes: usize,
        kind: PacketKind,
        mut report: Option<Report>,
    ) {
        let node = &mut self.nodes[sender];
        let local_time = node.read_clock(self.now);
        let (path, _) = node.paths.entry(receiver).or_default();
        let mut stamp = node.link.stamp_packet(local_time, path, wire_bytes, kind);
        match (node.fault, &mut report) {
            (Fault::FalseStamps, _) => stamp = Stamp::from_bytes(self.rng.u32(..).to_le_bytes()),
            (Fault::FalseReports, Some(report)) => falsify_report(report, &mut self.rng),
            _ => {}
        }
        let is_media = matches!(kind, PacketKind::Media { .. });
        let packet_index = self.free_indexes.pop().unwrap_or_else(|| {
            self.packets.push(None);
            self.packets.len() - 1
        });
        self.packets[packet_index] =
            Some(Packet { sender, receiver, stamp, wire_bytes, is_media, report });
        if self.now < node.outage_end || !node.outbound.is_empty() {
            node.outbound.push((packet_index, wire_bytes));
        } else {
            node.uplink.push_packet(self.now, wire_bytes, packet_index);
        }
    }
}

impl Node {
    pub fn read_clock(&self, now: Instant) -> Instant {
        Instant::from_micros((now.as_micros() as f64 * self.clock_rate) as u64) + self.clock_offset
    }

    /// Queues the segments that became available since the last call, and returns when the next
    /// does.
    fn queue_segments(&mut self, now: Instant) -> Instant {
        if now < self.next_segment_time {
            return self.next_segment_time;
        }
        let period = CHUNK_DURATION.as_micros();
        let previous_time = std::mem::replace(&mut self.last_run_time, now);
        let mut next_time = Instant::NEVER;
        for (stripe, lag) in (0..).zip(self.stripe_lags) {
            let get_chunk = |time: Instant| (time.as_micros() + period - lag.as_micros()) / period;
            let chunk = get_chunk(now);
            next_time = next_time.min(Instant::from_micros(chunk * period) + lag);
            if chunk == get_chunk(previous_time) {
                continue;
            }
            let size_factor = if chunk.is_multiple_of(5) { 1.5 } else { 0.875 };
            for flow in self.flows.iter().filter(|flow| flow.stripe == stripe) {
                let bytes = flow.rate.scale_by(size_factor).get_transfer_bytes(CHUNK_DURATION);
                let packet_count = bytes.div_ceil(MAX_PACKET_BYTES);
                self.queues[usize::from(stripe > 0)].push_back(Burst {
                    time: now,
                    child: flow.child,
                    packet_bytes: bytes / packet_count,
                    packet_count,
                    sent_count: 0,
                });
            }
        }
        self.next_segment_time = next_time;
        next_time
    }
}

//! One access link with its NAT and the process behind it.

mod cdn_traffic;

use std::collections::VecDeque;
use std::net::{SocketAddr, SocketAddrV4};
use std::sync::Arc;

use tollbridge_netem::records::{NatKind, RunRecords, TimelineRow};
use tollbridge_netem::{
    Action, ActionKind, Link, LinkId, LinkProfile, LinkSettings, Nat, Scenario, SeedPurpose,
    TraceChoice, derive_seed,
};
use tollbridge_proto::http::HttpTerms;
use tollbridge_proto::stream::Segment;
use tollbridge_proto::{Duration, Instant, SourceState, ViewerLimits};

use self::cdn_traffic::{CDN_ADDRESS, CDN_LINK};
use super::packet::{Envelope, Packet, PacketHeader, Router, prefetch_bytes};
use super::process::{Process, SocketBuffer};
use super::runtime::downcast_peer;
use crate::SimulatedPeer;
use crate::broadcast::PeerSetup;
use crate::cdn::{CdnClient, ClientSetup};

/// The resolution of time. An event at `end - TICK` is the last one before `end`.
pub const TICK: Duration = Duration::from_micros(1);

const MAX_PREFETCHED_PACKETS: usize = 8;

/// Something that happens to a node from outside.
pub enum Command {
    /// Starts a process. The action is `None` for the publisher.
    Start(Box<PeerSetup>, Option<Box<Action>>),
    /// Applies an action of the scenario, other than a start.
    Apply(Box<Action>),
    /// Ends the process without a timeline row.
    Kill,
    Publish(Vec<Arc<Segment>>),
    /// Tells a standby that its source has yielded a chunk.
    RecordSource,
    SetLimits(ViewerLimits),
    /// Gives a viewer that has just started its HTTP client.
    ConnectCdn(Box<ClientSetup>),
    SetHttpTerms(HttpTerms),
}

pub struct Node<P> {
    link: LinkId,
    /// Packets sent before this time are dropped. Whether the node existed to take them would
    /// otherwise depend on how the run is cut into steps.
    created_at: Instant,
    side: u32,
    address: SocketAddrV4,
    nat_kind: NatKind,
    /// The downlink's fixed delay. It is applied before the queue, with which it commutes, so that
    /// it adds to the lookahead.
    pub delay: Duration,
    commands: VecDeque<(Instant, Command)>,
    /// Each packet is queued with its destination, so that routing it does not load it again.
    pub uplink: Link<(LinkId, Box<Packet>)>,
    pub downlink: Link<Box<Packet>>,
    nat: Nat,
    cdn: Option<Box<CdnClient>>,
    pub process: Option<Box<Process<P>>>,
}

/// What a node needs from its thread and its shard while it runs.
pub struct Context<'a> {
    pub router: &'a mut Router,
    pub records: &'a mut RunRecords,
}

impl<P: SimulatedPeer> Node<P> {
    pub fn new(created_at: Instant, link: LinkId, scenario: &Scenario) -> Self {
        let profile = LinkProfile::derive_for_link(scenario, link);
        let [uplink_trace, downlink_trace] = TraceChoice::derive_for_link(scenario, link)
            .map_or([None, None], |trace| trace.create_cursors().map(Some));
        let derive_link_seed = |purpose| derive_seed(scenario.seed, purpose, link.0.into());
        let downlink_settings = LinkSettings { delay: Duration::ZERO, ..profile.downlink };
        let address = link.get_address(0);
        Self {
            link,
            created_at,
            side: 0,
            address,
            nat_kind: profile.nat_kind,
            delay: profile.downlink.delay,
            commands: VecDeque::new(),
            uplink: Link::new(
                profile.uplink,
                profile.uplink.nominal_rate,
                derive_link_seed(SeedPurpose::Uplink),
            )
            .with_trace(uplink_trace),
            downlink: Link::new(
                downlink_settings,
                profile.downlink.nominal_rate,
                derive_link_seed(SeedPurpose::Downlink),
            )
            .with_trace(downlink_trace),
            nat: Nat::new(profile.nat_kind, *address.ip()),
            cdn: None,
            process: None,
        }
    }

    pub fn push_command(&mut self, time: Instant, command: Command) {
        let index = self.commands.partition_point(|&(other_time, _)| other_time <= time);
        self.commands.insert(index, (time, command));
    }

    /// Starts to load the state that the next run will use first.
    pub fn prefetch_state(&self) {
        if let Some(process) = &self.process {
            prefetch_bytes(&**process, size_of::<Process<P>>());
        }
        self.downlink.iter_packets().take(MAX_PREFETCHED_PACKETS).for_each(|p| p.prefetch_start());
    }

    /// Runs all events before `end`, and returns the time of the next one.
    ///
    /// `inbox` must hold every packet that reaches the downlink before `end`.
    pub fn run_until(
        &mut self,
        end: Instant,
        inbox: &mut Vec<Envelope>,
        context: &mut Context<'_>,
    ) -> Instant {
        // The sort is stable and each source's packets are in order, so the result does not depend
        // on the order in which threads delivered them.
        inbox.sort_by_key(|envelope| (envelope.time, envelope.source));
        while let Some((time, command)) = self.commands.pop_front_if(|(time, _)| *time < end) {
            self.run_traffic(time, inbox, context);
            self.run_command(time, command, context);
        }
        self.run_traffic(end, inbox, context);
        let next_command = self.commands.front().map_or(Instant::NEVER, |&(time, _)| time);
        let next_arrival = inbox.first().map_or(Instant::NEVER, |envelope| envelope.time);
        let next_departure = self.uplink.get_next_departure();
        self.get_next_input().min(next_command).min(next_arrival).min(next_departure)
    }

    fn get_next_input(&self) -> Instant {
        let next_timer = self.process.as_ref().map(|p| p.timeout.min(p.next_sample));
        let next_cdn_timer = self.cdn.as_ref().map_or(Instant::NEVER, |cdn| cdn.poll_timeout());
        self.downlink.get_next_exit().min(next_timer.unwrap_or(Instant::NEVER)).min(next_cdn_timer)
    }

    /// Runs the packets and timers before `end`. No command falls in that time, so the three
    /// stages can run one after the other.
    fn run_traffic(&mut self, end: Instant, inbox: &mut Vec<Envelope>, context: &mut Context<'_>) {
        let arrival_count = inbox.partition_point(|envelope| envelope.time < end);
        for Envelope { time, source, packet, .. } in inbox.drain(..arrival_count) {
            packet.prefetch_all();
            // The CDN's packets depend on earlier input, and must enter the downlink in order too.
            if self.cdn.is_some() {
                self.run_inputs(time, context);
            }
            let header = packet.header;
            let is_connected =
                header.side == self.side || source.is_publisher() || self.link.is_publisher();
            let is_addressed = header.destination.ip() == self.address.ip();
            if is_connected
                && is_addressed
                && header.sent_at >= self.created_at
                && self.has_udp(time)
            {
                let is_queued = self.downlink.push_packet(time, header.wire_bytes, packet);
                tracing::trace!(
                    link = self.link.0,
                    ms = time.as_micros() / 1_000,
                    source = source.0,
                    bytes = header.wire_bytes,
                    is_queued,
                    queue_ms = self.downlink.get_queue_delay(time).as_millis(),
                    "downlink"
                );
            }
        }
        self.run_inputs(end, context);
        while let Some((time, (destination, packet))) = self.uplink.poll_departed(end - TICK) {
            match destination {
                CDN_LINK => context.router.recycle_packet(packet),
                _ => context.router.route_packet(time, self.link, destination, packet),
            }
        }
    }

    fn run_inputs(&mut self, end: Instant, context: &mut Context<'_>) {
        while let now = self.get_next_input()
            && now < end
        {
            self.run_input(now, context);
        }
    }

    /// Runs the packets and timers that are due at `now`.
    fn run_input(&mut self, now: Instant, context: &mut Context<'_>) {
        let _span =
            tracing::debug_span!("", link = self.link.0, ms = now.as_micros() / 1_000).entered();
        let mut has_input = false;
        while let Some((_, mut packet)) = self.downlink.poll_packet(now) {
            if packet.header.source == CDN_ADDRESS {
                self.receive_cdn_packet(now, &mut packet, context.router);
            } else if let Some(process) = &mut self.process
                && self.nat.accepts_inbound(now, packet.header.source, packet.header.destination)
            {
                process.receive_packet(now, &mut packet);
                has_input = true;
            } else {
                tracing::trace!(bytes = packet.header.wire_bytes, "filtered");
            }
            context.router.recycle_packet(packet);
        }
        self.push_cdn_packets(now, context.router);
        has_input |= self.deliver_cdn_responses(now);
        let Some(process) = &mut self.process else { return };
        if process.timeout <= now {
            process.handle_timeout(now);
            has_input = true;
        }
        if process.next_sample <= now {
            process.record_status(now, context.records);
        }
        if has_input {
            self.poll_output(now, context);
        }
    }

    fn poll_output(&mut self, now: Instant, context: &mut Context<'_>) {
        let has_udp = self.has_udp(now);
        let Some(process) = self.process.as_mut().filter(|p| p.socket_buffer.is_none()) else {
            return;
        };
        let router = &mut *context.router;
        while let Some(transmit) = process.poll_transmit(now, &mut router.datagram) {
            if let SocketAddr::V4(destination) = transmit.destination.get_address()
                && let Some(destination_link) = LinkId::from_ip(*destination.ip())
                && has_udp
            {
                let source = self.nat.translate_outbound(now, destination);
                let (side, wire_bytes) = (self.side, transmit.wire_bytes);
                let header = PacketHeader { source, destination, side, sent_at: now, wire_bytes };
                self.uplink.push_packet(
                    now,
                    wire_bytes,
                    (destination_link, router.take_packet(header)),
                );
                tracing::trace!(
                    destination = destination_link.0,
                    bytes = wire_bytes,
                    queue_ms = self.uplink.get_queue_delay(now).as_millis(),
                    "uplink"
                );
            }
            router.datagram.clear();
        }
        process.finish_input(now);
        if process.is_draining && process.peer.is_drained() {
            self.stop_process(now, context.records);
        }
        self.execute_http_commands(now, context);
    }

    fn run_command(&mut self, now: Instant, command: Command, context: &mut Context<'_>) {
        match (command, &mut self.process) {
            (Command::Start(setup, action), _) => {
                self.stop_process(now, context.records);
                let row: Option<&TimelineRow> = action.as_ref().map(|action| &action.row);
                self.process = Some(Box::new(Process::new(now, *setup, row, context.records)));
                if let Some(action) = action {
                    self.apply_action(&action, context.records);
                }
            }
            (Command::Apply(action), _) => self.apply_action(&action, context.records),
            (Command::Kill, _) => self.stop_process(now, context.records),
            (Command::Publish(segments), Some(process)) => {
                process.peer.publish_chunk(process.clock.convert_to_local(now), segments);
            }
            (Command::RecordSource, Some(process)) => {
                let source = SourceState { has_chunk: true, ..SourceState::default() };
                process.peer.record_source(process.clock.convert_to_local(now), source);
            }
            (Command::SetLimits(limits), Some(process)) => process.set_limits(now, limits),
            (Command::ConnectCdn(setup), _) => self.connect_cdn(now, *setup),
            (Command::SetHttpTerms(terms), Some(process)) => {
                downcast_peer(&mut process.peer).into_iter().for_each(|p| p.set_http_terms(terms));
            }
            (_, None) => {}
        }
        self.poll_output(now, context);
    }

    fn apply_action(&mut self, action: &Action, records: &mut RunRecords) {
        let (now, state) = (action.time, &action.state);
        let [uplink_mode, downlink_mode] = state.modes;
        self.uplink.set_capacity(now, state.uplink, uplink_mode);
        self.downlink.set_capacity(now, state.downlink, downlink_mode);
        self.side = state.side;
        self.address = state.address;
        let Some(process) = &mut self.process else { return };
        process.record_change(&action.row);
        match action.kind {
            ActionKind::SetCapacity | ActionKind::SetSide => {}
            ActionKind::Start | ActionKind::Rebind => {
                self.nat = Nat::new(self.nat_kind, *state.address.ip());
            }
            ActionKind::SetFault => {
                let seed = (u64::from(state.address.ip().to_bits()) << u32::BITS) ^ now.as_micros();
                process.set_fault(state.fault, seed);
            }
            ActionKind::Crash => self.stop_process(now, records),
            ActionKind::Pause => {
                process.socket_buffer = Some(SocketBuffer::default());
                process.timeout = Instant::NEVER;
            }
            ActionKind::Resume | ActionKind::Leave => {
                for mut packet in process.socket_buffer.take().unwrap_or_default().packets {
                    process.receive_packet(now, &mut packet);
                }
                if action.kind == ActionKind::Leave {
                    process.is_draining = true;
                    let local_time = process.advance_peer_time(now);
                    process.peer.start_drain(local_time);
                }
            }
        }
    }

    pub fn stop_process(&mut self, now: Instant, records: &mut RunRecords) {
        records.cdn_traffic.extend(self.cdn.take().map(|client| client.get_traffic()));
        if let Some(mut process) = self.process.take() {
            process.record_exit(now, records);
        }
    }
}

//! From the peer to the real socket: the uplink, then bundling.

use std::collections::BTreeMap;
use std::net::UdpSocket;

use tollbridge_netem::{Link, LinkId, SeedPurpose, derive_seed};
use tollbridge_node::read_clock;
use tollbridge_proto::{Bitrate, Duration, Instant};

use super::bundle::{Bundle, Header, Route};
use super::{EmulatorConfig, Packet};

/// A bundle waits for more packets until this long, plus one tick, before its first packet is to
/// leave the core. The margin covers scheduling delay and real transit time.
const TRANSIT_MARGIN: Duration = Duration::from_millis(8);
/// The longest wait for more packets, which bounds what a crash takes out of the network.
const MAX_BUNDLING_TIME: Duration = Duration::from_millis(30);

/// The sending half of an emulated link.
#[derive(Debug)]
pub struct Outbound {
    uplink: Link<Packet>,
    /// The latest time passed to `uplink`.
    now: Instant,
    /// At most one bundle per destination link.
    pending: BTreeMap<LinkId, PendingBundle>,
    /// Packets sent so far, by destination link.
    sequences: BTreeMap<LinkId, u32>,
}

#[derive(Debug)]
struct PendingBundle {
    route: Route,
    bundle: Bundle,
    deadline: Instant,
}

impl Outbound {
    pub fn new(config: &EmulatorConfig, rate: Bitrate) -> Self {
        let seed = derive_seed(config.seed, SeedPurpose::Uplink, config.link.0.into());
        Self {
            uplink: Link::new(config.profile.uplink, rate, seed),
            now: Instant::ZERO,
            pending: BTreeMap::new(),
            sequences: BTreeMap::new(),
        }
    }

    pub fn set_rate(&mut self, now: Instant, rate: Bitrate) {
        self.now = self.now.max(now);
        self.uplink.set_rate(self.now, rate);
    }

    pub fn push_packet(&mut self, now: Instant, packet: Packet) {
        self.now = self.now.max(now);
        self.uplink.push_packet(self.now, packet.get_wire_bytes(), packet);
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty() && self.uplink.get_next_exit() == Instant::NEVER
    }

    /// Bundles the packets that have left the uplink's queue, and sends the bundles that are due.
    pub fn send_departed(
        &mut self,
        now: Instant,
        side: u32,
        socket: &UdpSocket,
        config: &EmulatorConfig,
    ) {
        self.now = self.now.max(now);
        let mut send =
            |link, pending| send_bundle(link, pending, &mut self.sequences, socket, config);
        while let Some((exit_time, packet)) = self.uplink.poll_departed(self.now) {
            let Some(link) = LinkId::from_ip(*packet.destination.ip()) else { continue };
            let route = Route { source: packet.source, destination: packet.destination, side };
            let arrival = exit_time + config.core.get_delay(config.link, link);
            let create_pending = || PendingBundle {
                route,
                bundle: Bundle::new(),
                deadline: (arrival - TRANSIT_MARGIN - config.tick).min(now + MAX_BUNDLING_TIME),
            };
            let pending = self.pending.entry(link).or_insert_with(create_pending);
            if pending.route != route || pending.bundle.is_full() {
                send(link, std::mem::replace(pending, create_pending()));
            }
            pending.bundle.append_packet(arrival, &packet.payload);
        }
        for (link, pending) in self.pending.extract_if(.., |_, pending| pending.deadline <= now) {
            send(link, pending);
        }
    }
}

fn send_bundle(
    link: LinkId,
    PendingBundle { route, bundle, .. }: PendingBundle,
    sequences: &mut BTreeMap<LinkId, u32>,
    socket: &UdpSocket,
    config: &EmulatorConfig,
) {
    let Some(address) = config.directory.get_real_address(link) else { return };
    let sequence = sequences.entry(link).or_default();
    let header =
        Header { run_id: config.run_id, sent_at: read_clock(), sequence: *sequence, route };
    *sequence = sequence.wrapping_add(bundle.get_packet_count());
    // The receiver counts a failed send as a gap in the sequence.
    let _ = socket.send_to(&bundle.finish(&header), address);
}

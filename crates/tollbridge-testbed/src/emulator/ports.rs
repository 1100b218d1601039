//! The NAT in front of a process with many local ports, as a browser has.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use tollbridge_netem::Nat;
use tollbridge_netem::records::NatKind;
use tollbridge_node::{create_port_alias, read_unix_time};
use tollbridge_proto::Instant;

/// The newest local ports that have mappings, and the public ports of each.
const SLOT_COUNT: u32 = 1_024;
const PUBLIC_PORT_COUNT: u32 = 32;

/// Each local port has a [`Nat`] of its own, whose public ports are shifted into a range of their own.
#[derive(Debug)]
pub struct PortTable {
    nat_kind: NatKind,
    public_ip: Ipv4Addr,
    /// That of port 0, which is all that a native node uses.
    main_nat: Nat,
    /// By their shifts, each with its local port's number.
    other_nats: BTreeMap<u16, (u32, Nat)>,
    shifts_by_public_port: BTreeMap<u16, u16>,
    /// A restarted browser has other ports.
    first_slot: u32,
}

impl PortTable {
    pub fn new(nat_kind: NatKind, public_ip: Ipv4Addr) -> Self {
        Self {
            nat_kind,
            public_ip,
            main_nat: Nat::new(nat_kind, public_ip),
            other_nats: BTreeMap::new(),
            shifts_by_public_port: BTreeMap::new(),
            first_slot: read_unix_time().as_micros() as u32,
        }
    }

    /// Returns the public source of a packet from the local port `port_number` to `destination`.
    pub fn translate_outbound(
        &mut self,
        now: Instant,
        port_number: u32,
        destination: SocketAddrV4,
    ) -> SocketAddrV4 {
        if port_number == 0 {
            return self.main_nat.translate_outbound(now, destination);
        }
        let slot = self.first_slot.wrapping_add(port_number) % SLOT_COUNT;
        let shift = ((slot + 1) * PUBLIC_PORT_COUNT) as u16;
        let create_entry = || (port_number, Nat::new(self.nat_kind, self.public_ip));
        let entry = self.other_nats.entry(shift).or_insert_with(create_entry);
        if entry.0 != port_number {
            *entry = create_entry();
        }
        let source = entry.1.translate_outbound(now, destination);
        let public_port = source.port().wrapping_add(shift);
        self.shifts_by_public_port.insert(public_port, shift);
        SocketAddrV4::new(*source.ip(), public_port)
    }

    /// Returns the alias of `source` at the local port that a packet to `destination` reaches, if any.
    pub fn translate_inbound(
        &self,
        now: Instant,
        source: SocketAddrV4,
        destination: SocketAddrV4,
    ) -> Option<SocketAddr> {
        let Some(shift) = self.shifts_by_public_port.get(&destination.port()) else {
            return self
                .main_nat
                .accepts_inbound(now, source, destination)
                .then_some(source.into());
        };
        let (port_number, nat) = &self.other_nats[shift];
        let destination =
            SocketAddrV4::new(*destination.ip(), destination.port().wrapping_sub(*shift));
        nat.accepts_inbound(now, source, destination)
            .then(|| create_port_alias(*port_number, source))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_local_port_has_its_own_mapping_and_filter() {
        let [first, second] = ["11.0.0.1:7000", "11.0.0.2:7000"].map(|own| own.parse().unwrap());
        for nat_kind in [NatKind::Open, NatKind::Cone, NatKind::Symmetric] {
            let (now, mut table) = (Instant::ZERO, PortTable::new(nat_kind, [11, 0, 0, 3].into()));
            let sources = [(1, first), (2, first), (2, second)]
                .map(|(number, destination)| table.translate_outbound(now, number, destination));
            assert_ne!(sources[0], sources[1]);
            assert_eq!(sources[1] != sources[2], nat_kind == NatKind::Symmetric);
            for (number, source) in [(1, sources[0]), (2, sources[1])] {
                let expected = Some(create_port_alias(number, first));
                assert_eq!(table.translate_inbound(now, first, source), expected);
            }
            let is_unsolicited_accepted =
                table.translate_inbound(now, second, sources[0]).is_some();
            assert_eq!(is_unsolicited_accepted, nat_kind == NatKind::Open);
        }
    }
}

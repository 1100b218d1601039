//! Accepts SRT callers at one local address, or at all of them.
//!
//! On a wildcard address, libsrt 1.5.1 answers from the address that the kernel chooses, and a caller
//! of another local address ignores that answer. So a plain socket holds the wildcard address, and
//! the first datagram to each local address starts a listener there. The kernel passes all later ones
//! to that listener, and the caller repeats its handshake.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, SocketAddrV6};

use quinn_udp::{RecvMeta, UdpSocketState};
use socket2::{Domain, Socket, Type};

use super::SrtSocket;
use crate::encoder::Secret;

/// Each listener has two threads, and a host can have a whole prefix as local addresses.
const MAX_LISTENER_COUNT: usize = 16;
/// Bounds the time of one poll.
const MAX_DATAGRAM_COUNT: usize = 64;

struct AddressListener {
    address: SocketAddr,
    socket: SrtSocket,
    has_had_caller: bool,
}

pub(in crate::encoder::ingest) struct SrtListener {
    address: SocketAddr,
    passphrase: Option<Secret>,
    latency_ms: Option<u32>,
    /// The socket on `address`, if that is a wildcard.
    wildcard: Option<(Socket, UdpSocketState)>,
    listeners: Vec<AddressListener>,
}

impl SrtListener {
    pub(in crate::encoder::ingest) fn bind_address(
        address: SocketAddr,
        passphrase: Option<Secret>,
        latency_ms: Option<u32>,
    ) -> io::Result<Self> {
        let socket = bind_udp_socket(address, false)?;
        let address = socket.local_addr()?.as_socket().ok_or(io::ErrorKind::InvalidData)?;
        let mut listener =
            Self { address, passphrase, latency_ms, wildcard: None, listeners: Vec::new() };
        if address.ip().is_unspecified() {
            let state = UdpSocketState::new((&socket).into())?;
            listener.wildcard = Some((socket, state));
        } else {
            listener.add_listener(address, socket)?;
        }
        Ok(listener)
    }

    pub(in crate::encoder::ingest) fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns a caller that has completed its handshake, without blocking.
    pub(super) fn accept_caller(&mut self) -> Option<(SrtSocket, SocketAddr)> {
        for _ in 0..MAX_DATAGRAM_COUNT {
            let Some(address) = self.receive_destination() else { break };
            if let Err(error) = self.listen_on_local_address(address) {
                tracing::debug!("cannot listen for SRT on {address}: {error}");
            }
        }
        self.listeners.iter_mut().find_map(|listener| {
            let caller = listener.socket.accept_caller().ok()?;
            listener.has_had_caller = true;
            Some(caller)
        })
    }

    /// Discards a datagram at the wildcard socket, and returns its destination.
    fn receive_destination(&self) -> Option<SocketAddr> {
        let (socket, state) = self.wildcard.as_ref()?;
        let (mut buffer, mut metas) = ([0; 1], [RecvMeta::default()]);
        state.recv(socket.into(), &mut [IoSliceMut::new(&mut buffer)], &mut metas).ok()?;
        let ([meta], port) = (metas, self.address.port());
        Some(match meta.dst_ip?.to_canonical() {
            IpAddr::V6(ip) if ip.is_unicast_link_local() => {
                SocketAddrV6::new(ip, port, 0, meta.interface_index?).into()
            }
            ip => SocketAddr::new(ip, port),
        })
    }

    fn listen_on_local_address(&mut self, address: SocketAddr) -> io::Result<()> {
        let is_bound = self.listeners.iter().any(|listener| listener.address == address);
        let Some((wildcard, _)) = self.wildcard.as_ref().filter(|_| !is_bound) else {
            return Ok(());
        };
        // At any other time, the port must be refused to a second publisher.
        wildcard.set_reuse_address(true)?;
        let socket = bind_udp_socket(address, true);
        wildcard.set_reuse_address(false)?;
        self.add_listener(address, socket?)
    }

    fn add_listener(&mut self, address: SocketAddr, udp_socket: Socket) -> io::Result<()> {
        let socket = SrtSocket::new(self.passphrase.as_ref(), self.latency_ms)?;
        socket.listen_on(udp_socket)?;
        if self.listeners.len() == MAX_LISTENER_COUNT {
            // Only a caller with the passphrase makes its listener stay.
            let index = self.listeners.iter().position(|listener| !listener.has_had_caller);
            self.listeners.remove(index.unwrap_or(0));
        }
        self.listeners.push(AddressListener { address, socket, has_had_caller: false });
        Ok(())
    }
}

fn bind_udp_socket(address: SocketAddr, is_shared: bool) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_reuse_address(is_shared)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

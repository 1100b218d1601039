//! The receive calls of a [`UdpSocket`](super::UdpSocket).

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};

use quinn_udp::{RecvMeta, UdpSocketState};
use tollbridge_proto::inbox::MAX_READ_COUNT;
use tollbridge_proto::{Duration, Instant};

use crate::clock::{read_clock, read_unix_time};

/// Messages read by one `recvmmsg` call.
const SLOT_COUNT: usize = 8;
/// Receive offload can merge datagrams up to the largest IP packet. Only the pages that the
/// kernel has written to become resident.
const SLOT_BYTES: usize = 1 << 16;

/// What the kernel reports about a datagram.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Arrival {
    pub time: Instant,
    pub read_at: Instant,
    pub source: SocketAddr,
    pub local_ip: Option<IpAddr>,
}

/// The buffer into which a node reads.
#[derive(Debug)]
pub(super) struct Reader {
    buffer: Vec<u8>,
}

impl Reader {
    pub fn new() -> Self {
        Self { buffer: vec![0; SLOT_COUNT * SLOT_BYTES] }
    }

    /// Reads up to [`MAX_READ_COUNT`] messages, and returns whether further ones may wait.
    pub fn read_datagrams(
        &mut self,
        socket: &UdpSocket,
        state: &UdpSocketState,
        handle_datagram: &mut impl FnMut(Arrival, &mut [u8]),
    ) -> io::Result<bool> {
        for _ in 0..MAX_READ_COUNT / SLOT_COUNT {
            if self.read_messages(socket, state, handle_datagram)? < SLOT_COUNT {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Reads up to [`SLOT_COUNT`] messages and returns their number.
    fn read_messages(
        &mut self,
        socket: &UdpSocket,
        state: &UdpSocketState,
        handle_datagram: &mut impl FnMut(Arrival, &mut [u8]),
    ) -> io::Result<usize> {
        let mut chunks = self.buffer.chunks_mut(SLOT_BYTES);
        let mut slots: [IoSliceMut<'_>; SLOT_COUNT] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut messages = [RecvMeta::default(); SLOT_COUNT];
        let message_count = match state.recv(socket.into(), &mut slots, &mut messages) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(0),
            result => result?,
        };

        // Kernel timestamps are on the wall clock, so only their age is used.
        let (read_at, unix_time) = (read_clock(), read_unix_time());
        for (message, slot) in messages.iter().zip(&mut slots).take(message_count) {
            let age = message.timestamp.map_or(Duration::ZERO, |time| unix_time - time.into());
            let mut source = message.addr;
            source.set_ip(source.ip().to_canonical());
            let arrival =
                Arrival { time: read_at - age, read_at, source, local_ip: message.dst_ip };
            for datagram in slot[..message.len].chunks_mut(message.stride.max(1)) {
                handle_datagram(arrival, datagram);
            }
        }
        Ok(message_count)
    }
}

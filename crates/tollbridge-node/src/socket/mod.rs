//! The datagram socket beneath the event loop.
#![cfg_attr(not(feature = "webrtc"), allow(dead_code, reason = "only WebRTC has shards"))]

mod feed_sockets;
mod port_alias;
mod reader;
mod receive_thread;
mod reply_addresses;
mod reply_sender;
mod send_threads;
mod udp;
mod udp_sender;

use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;

#[doc(hidden)]
pub use port_alias::{create_port_alias, resolve_port_alias};
pub use send_threads::SendThreads;
use tollbridge_proto::{Duration, Instant, PacketBuffer};
pub use udp::UdpSocket;
#[cfg(feature = "webrtc")]
pub(crate) use {
    reader::Arrival,
    receive_thread::{INPUT_CAPACITY_BYTES, PacketRouter},
    reply_sender::ReplySender,
};

/// What a [`Node`](crate::Node) sends and receives through: a [`UdpSocket`], or a link emulator.
///
/// Each iteration of the loop calls [`receive`](Self::receive), then [`send`](Self::send) any
/// number of times, then [`flush`](Self::flush). No method may wait for the network.
pub trait DatagramSocket {
    /// Passes the datagrams that have arrived to `handle_datagram`, oldest first, each with its
    /// arrival time and source. It may stop early to bound the work of one call.
    fn receive(
        &mut self,
        now: Instant,
        handle_datagram: &mut dyn FnMut(Instant, SocketAddr, &mut [u8]),
    ) -> io::Result<()>;

    /// Sends `batch`. A datagram that cannot be sent is lost, as it would be on the network.
    fn send(&mut self, now: Instant, batch: DatagramBatch<'_>);

    /// Returns the [`UdpSocket`], if an origin's other threads may send and receive on it directly.
    /// Otherwise all their packets pass through the event loop and this trait.
    fn as_udp_socket(&mut self) -> Option<&mut UdpSocket> {
        None
    }

    /// Runs before `_bytes[_start..]` is encrypted. Only a testbed's socket changes them.
    #[doc(hidden)]
    fn edit_plaintext(&mut self, _bytes: &mut Vec<u8>, _start: usize) {}

    /// Returns whether a browser can reach this socket. Otherwise the node does without WebRTC.
    fn is_reachable_by_browsers(&self) -> bool {
        true
    }

    /// Returns whether it understands the addresses of [`create_port_alias`], as a testbed's may.
    #[doc(hidden)]
    fn takes_port_aliases(&self) -> bool {
        false
    }

    /// Ends one iteration's calls to [`send`](Self::send).
    fn flush(&mut self, _now: Instant) {}

    /// Makes the socket keep answering a silent peer from the address that this peer sent to, as
    /// an origin must.
    fn retain_reply_addresses(&mut self) {}

    /// Gives each of `_sources` a receive buffer that no other sender can fill, if the socket can.
    fn set_feed_sources(&mut self, _now: Instant, _sources: &[SocketAddr]) {}

    /// Returns the descriptors that are readable when a datagram of such a source has arrived.
    fn list_feed_fds(&self) -> Vec<BorrowedFd<'_>> {
        Vec::new()
    }

    /// Moves the send calls to `thread_count` threads, which is not 0, if the socket can.
    fn start_send_threads(&mut self, _thread_count: usize) -> io::Result<()> {
        Ok(())
    }

    /// Returns a descriptor that is readable when a datagram has arrived. A socket without one
    /// is read at least once per [read interval](Self::get_read_interval).
    fn get_readiness_fd(&self) -> Option<BorrowedFd<'_>>;

    /// Returns when the loop must run at the latest. It is not rounded to the node's tick.
    fn poll_timeout(&self) -> Instant {
        Instant::NEVER
    }

    /// Returns the longest time between two reads while the node does not wait for the descriptor.
    fn get_read_interval(&self) -> Duration {
        crate::READ_INTERVAL
    }
}

/// The buffer for the datagrams that `socket` will send.
pub(crate) struct SocketBuffer<'a, S> {
    pub bytes: &'a mut Vec<u8>,
    pub socket: &'a mut S,
}

impl<S: DatagramSocket> PacketBuffer for SocketBuffer<'_, S> {
    fn get_bytes(&mut self) -> &mut Vec<u8> {
        self.bytes
    }

    fn edit_plaintext(&mut self, start: usize) {
        self.socket.edit_plaintext(self.bytes, start);
    }
}

/// Consecutive datagrams to one destination. All but the last have the same size.
#[derive(Debug, Clone, Copy)]
pub struct DatagramBatch<'a> {
    /// Where to send them.
    pub destination: SocketAddr,
    /// The datagrams, back to back.
    pub contents: &'a [u8],
    /// The size of each datagram; the last may be shorter. It is not 0.
    pub datagram_bytes: usize,
}

impl<'a> DatagramBatch<'a> {
    /// Returns the datagrams in order.
    pub fn iter_datagrams(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        self.contents.chunks(self.datagram_bytes)
    }
}

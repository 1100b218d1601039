//! A kernel receive buffer of its own for each publisher of an origin.
//!
//! The kernel drops what a full buffer cannot hold, whoever has sent it. A second socket on the same
//! port that is connected to a publisher gets all of that publisher's datagrams, and no others.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};

use quinn_udp::UdpSocketState;
use socket2::{Domain, SockRef, Socket, Type};
use tollbridge_proto::Instant;

use super::reader::{Arrival, Reader};

/// Each costs a system call in every iteration of the event loop.
const MAX_SOCKET_COUNT: usize = 8;

/// The remote and the local address of one publisher's datagrams.
pub(super) type FeedPath = (SocketAddr, SocketAddr);

/// The sockets, and the datagrams that have been read from them.
#[derive(Debug, Default)]
pub(super) struct FeedSockets {
    /// A path whose socket could not be opened has none, and uses the main socket.
    sockets: Vec<(FeedPath, Option<(UdpSocket, UdpSocketState)>)>,
    /// By arrival time.
    datagrams: VecDeque<(Arrival, Vec<u8>)>,
}

impl FeedSockets {
    /// Keeps one socket for each of `paths`, on the port of `main_socket`.
    pub fn set_paths(&mut self, main_socket: &UdpSocket, paths: &[FeedPath]) {
        let paths = &paths[..paths.len().min(MAX_SOCKET_COUNT)];
        self.sockets.retain(|(path, _)| paths.contains(path));
        for &path in paths {
            if self.sockets.iter().all(|(other, _)| *other != path) {
                let socket = open_socket(main_socket, path).inspect_err(|error| {
                    tracing::warn!(%error, publisher = %path.0, "the feed shares the viewers' receive buffer");
                });
                self.sockets.push((path, socket.ok()));
            }
        }
    }

    pub fn iter_fds(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.sockets.iter().filter_map(|(_, socket)| Some(socket.as_ref()?.0.as_fd()))
    }

    /// Reads the datagrams that wait in the kernel.
    pub fn read_datagrams(&mut self, reader: &mut Reader) {
        for (socket, state) in self.sockets.iter().filter_map(|(_, socket)| socket.as_ref()) {
            let mut queue_datagram = |arrival, datagram: &mut [u8]| {
                self.datagrams.push_back((arrival, datagram.to_vec()));
            };
            // A connected socket reports an ICMP error, such as that of a stopped publisher, once.
            _ = reader.read_datagrams(socket, state, &mut queue_datagram);
        }
        self.datagrams.make_contiguous().sort_by_key(|(arrival, _)| arrival.time);
    }

    /// Returns the next datagram that has been read, if it arrived by `time`.
    pub fn pop_datagram(&mut self, time: Instant) -> Option<(Arrival, Vec<u8>)> {
        self.datagrams.pop_front_if(|(arrival, _)| arrival.time <= time)
    }
}

/// The main socket was bound without `SO_REUSEPORT`, as a second origin's is, so that one still fails.
fn open_socket(
    main_socket: &UdpSocket,
    (remote, local): FeedPath,
) -> io::Result<(UdpSocket, UdpSocketState)> {
    let main_socket = SockRef::from(main_socket);
    main_socket.set_reuse_port(true)?;
    let socket = Socket::new(Domain::for_address(local), Type::DGRAM, None)?;
    socket.set_recv_buffer_size(main_socket.recv_buffer_size()?)?;
    socket.set_reuse_port(true)?;
    socket.bind(&local.into())?;
    socket.connect(&remote.into())?;
    let socket = UdpSocket::from(socket);
    let state = UdpSocketState::new((&socket).into())?;
    Ok((socket, state))
}

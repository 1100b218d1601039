//! A kernel UDP socket with segmentation offload and receive timestamps.

use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use quinn_udp::RecvMeta;
use socket2::{Domain, Socket, Type};
use tollbridge_proto::inbox::MAX_READ_COUNT;
use tollbridge_proto::{Duration, Instant};

use super::reply_addresses::ReplyAddresses;
use super::udp_sender::UdpSender;
use super::{DatagramBatch, DatagramSocket, Sealer, SendThreads};
use crate::clock::{read_clock, read_unix_time};

/// Requested size of each kernel buffer: 30 ms at 1 Gbit/s. The kernel caps it at
/// `net.core.rmem_max` or `wmem_max`, and charges only the bytes that are queued.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// Messages read by one `recvmmsg` call.
const SLOT_COUNT: usize = 8;
/// Receive offload can merge datagrams up to the largest IP packet. Only the pages that the
/// kernel has written to become resident.
const SLOT_BYTES: usize = 1 << 16;
/// How long a socket keeps answering a silent peer from the address that this peer sent to. It is
/// short, so that a viewer or a publisher soon follows a change of its route.
const REPLY_DURATION: Duration = Duration::from_secs(1);
/// The same at an origin, whose peers expect one of its published addresses.
const PUBLISHED_REPLY_DURATION: Duration = Duration::from_secs(60);

/// A non-blocking UDP socket. Bound to `[::]`, it carries IPv4 and IPv6, and sends to each peer
/// from the address at which that peer's datagrams arrive.
#[derive(Debug)]
pub struct UdpSocket {
    socket: Arc<std::net::UdpSocket>,
    sender: UdpSender,
    send_threads: Option<SendThreads>,
    local_address: SocketAddr,
    reply_addresses: ReplyAddresses,
    receive_buffer: Vec<u8>,
    has_unread_datagrams: bool,
}

impl UdpSocket {
    /// Binds to `address`. `[::]` stands for all addresses, also on a host without IPv6.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = match Socket::new(Domain::for_address(address), Type::DGRAM, None) {
            Err(_) if address.ip() == Ipv6Addr::UNSPECIFIED => {
                return Self::bind((Ipv4Addr::UNSPECIFIED, address.port()).into());
            }
            result => result?,
        };
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_recv_buffer_size(KERNEL_BUFFER_BYTES)?;
        socket.set_send_buffer_size(KERNEL_BUFFER_BYTES)?;
        socket.bind(&address.into())?;
        let socket = Arc::new(std::net::UdpSocket::from(socket));
        Ok(Self {
            sender: UdpSender::new(&socket)?,
            send_threads: None,
            local_address: socket.local_addr()?,
            socket,
            reply_addresses: ReplyAddresses::new(REPLY_DURATION),
            receive_buffer: vec![0; SLOT_COUNT * SLOT_BYTES],
            has_unread_datagrams: false,
        })
    }

    /// Binds to all addresses, on a port that the operating system chooses.
    pub fn bind_any() -> io::Result<Self> {
        Self::bind((Ipv6Addr::UNSPECIFIED, 0).into())
    }

    /// Returns the bound address.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns whether the kernel granted buffers large enough for an origin's bursts.
    pub fn has_large_buffers(&self) -> bool {
        let socket = socket2::SockRef::from(&self.socket);
        [socket.send_buffer_size(), socket.recv_buffer_size()]
            .into_iter()
            .all(|size| size.is_ok_and(|bytes| bytes >= KERNEL_BUFFER_BYTES))
    }

    /// Reads up to [`SLOT_COUNT`] messages and returns their number.
    fn read_messages(
        &mut self,
        handle_datagram: &mut dyn FnMut(Instant, SocketAddr, &mut [u8]),
    ) -> io::Result<usize> {
        let mut chunks = self.receive_buffer.chunks_mut(SLOT_BYTES);
        let mut slots: [IoSliceMut<'_>; SLOT_COUNT] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut messages = [RecvMeta::default(); SLOT_COUNT];
        let message_count =
            match self.sender.get_state().recv((&self.socket).into(), &mut slots, &mut messages) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(0),
                result => result?,
            };

        // Kernel timestamps are on the wall clock, so only their age is used.
        let (now, unix_time) = (read_clock(), read_unix_time());
        for (message, slot) in messages.iter().zip(&mut slots).take(message_count) {
            let age = message.timestamp.map_or(Duration::ZERO, |time| unix_time - time.into());
            let mut source = message.addr;
            source.set_ip(source.ip().to_canonical());
            if let Some(local_ip) =
                message.dst_ip.filter(|_| self.local_address.ip().is_unspecified())
            {
                self.reply_addresses.record_arrival(now, source, local_ip);
            }
            for datagram in slot[..message.len].chunks_mut(message.stride.max(1)) {
                handle_datagram(now - age, source, datagram);
            }
        }
        Ok(message_count)
    }
}

impl DatagramSocket for UdpSocket {
    fn receive(
        &mut self,
        _now: Instant,
        handle_datagram: &mut dyn FnMut(Instant, SocketAddr, &mut [u8]),
    ) -> io::Result<()> {
        for _ in 0..MAX_READ_COUNT / SLOT_COUNT {
            self.has_unread_datagrams = self.read_messages(handle_datagram)? == SLOT_COUNT;
            if !self.has_unread_datagrams {
                break;
            }
        }
        Ok(())
    }

    fn send(&mut self, now: Instant, batch: DatagramBatch<'_>) {
        let source_ip = self.reply_addresses.get_local_ip(now, batch.destination);
        if let Some(threads) = &mut self.send_threads {
            threads.queue_batch(batch, source_ip);
        } else if !self.sender.send_batch(batch, source_ip) {
            self.reply_addresses.remove_entry(batch.destination);
        }
    }

    fn queue_unsealed(
        &mut self,
        now: Instant,
        batch: DatagramBatch<'_>,
        sealer: &Arc<dyn Sealer>,
    ) -> bool {
        let Some(threads) = &mut self.send_threads else { return false };
        let source_ip = self.reply_addresses.get_local_ip(now, batch.destination);
        threads.queue_unsealed(batch, source_ip, Arc::clone(sealer));
        true
    }

    fn flush(&mut self, _now: Instant) {
        if let Some(threads) = &mut self.send_threads {
            threads.flush();
        }
    }

    fn retain_reply_addresses(&mut self) {
        self.reply_addresses = ReplyAddresses::new(PUBLISHED_REPLY_DURATION);
    }

    fn start_send_threads(&mut self, thread_count: usize) -> io::Result<()> {
        let create_sender = |_| {
            let mut sender = UdpSender::new(&self.socket)?;
            // An unusable reply address lasts until its peer's next datagram, or its session's end.
            Ok(move |batch: DatagramBatch<'_>, source_ip| _ = sender.send_batch(batch, source_ip))
        };
        let senders = (0..thread_count).map(create_sender).collect::<io::Result<_>>()?;
        self.send_threads = Some(SendThreads::start(senders)?);
        Ok(())
    }

    fn get_readiness_fd(&self) -> Option<BorrowedFd<'_>> {
        Some(self.socket.as_fd())
    }

    fn poll_timeout(&self) -> Instant {
        if self.has_unread_datagrams { Instant::ZERO } else { Instant::NEVER }
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use super::*;

    #[test]
    fn dual_stack_socket_splits_a_batch_and_reports_plain_ipv4_sources() {
        let (mut sender, mut receiver) = (UdpSocket::bind_any().unwrap(), bind_loopback());
        send_batch(&mut sender, receiver.get_local_address(), &[7; 2500], 1000);
        let datagrams = receive_datagrams(&mut receiver, 3);
        let sizes: Vec<_> = datagrams.iter().map(|(_, _, size)| *size).collect();
        assert_eq!(sizes, [1000, 1000, 500]);

        send_batch(&mut receiver, datagrams[0].1, &[7; 10], 10);
        assert_eq!(receive_datagrams(&mut sender, 1)[0].1, receiver.get_local_address());
    }

    #[test]
    fn arrival_time_is_not_the_time_of_the_read() {
        let (mut sender, mut receiver) = (bind_loopback(), bind_loopback());
        // The kernel enables timestamps asynchronously for the first socket that asks.
        std::thread::sleep(std::time::Duration::from_millis(100));
        send_batch(&mut sender, receiver.get_local_address(), &[7; 10], 10);
        std::thread::sleep(std::time::Duration::from_millis(200));
        let (arrival, _, _) = receive_datagrams(&mut receiver, 1)[0];
        assert!(read_clock() - arrival >= Duration::from_millis(100));
    }

    #[test]
    fn reply_leaves_from_the_address_that_the_request_arrived_at() {
        let server_ips = [IpAddr::V4(Ipv4Addr::UNSPECIFIED), Ipv6Addr::UNSPECIFIED.into()];
        for (server_ip, has_threads) in
            server_ips.into_iter().flat_map(|ip| [(ip, false), (ip, true)])
        {
            let mut server = UdpSocket::bind((server_ip, 0).into()).unwrap();
            if has_threads {
                server.start_send_threads(2).unwrap();
            }
            let mut client = bind_loopback();
            for last_octet in [2, 3] {
                let address = ([127, 0, 0, last_octet], server.get_local_address().port()).into();
                send_batch(&mut client, address, &[7; 10], 10);
                let source = receive_datagrams(&mut server, 1)[0].1;
                send_batch(&mut server, source, &[7; 2000], 1000);
                assert!(receive_datagrams(&mut client, 2).iter().all(|reply| reply.1 == address));
            }
        }
    }

    #[test]
    fn silent_peer_gets_the_source_of_the_route_except_at_an_origin() {
        for (is_origin, expected_ip) in [(false, [127, 0, 0, 1]), (true, [127, 0, 0, 2])] {
            let bind_port = |port| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port).into()).ok();
            let (mut node, mut peer) =
                ((7_500..7_600).find_map(bind_port).unwrap(), bind_loopback());
            if is_origin {
                node.retain_reply_addresses();
            }
            let address = ([127, 0, 0, 2], node.get_local_address().port()).into();
            send_batch(&mut peer, address, &[7; 10], 10);
            let destination = receive_datagrams(&mut node, 1)[0].1;
            let batch = DatagramBatch { destination, contents: &[7; 10], datagram_bytes: 10 };
            node.send(read_clock() + Duration::from_secs(2), batch);
            assert_eq!(receive_datagrams(&mut peer, 1)[0].1.ip(), IpAddr::from(expected_ip));
        }
    }

    #[test]
    fn reply_address_that_has_left_the_host_loses_no_datagram_and_no_offload() {
        for (client_address, absent_ip) in
            [("127.0.0.1:0", "::ffff:192.0.2.1"), ("[::1]:0", "2001:db8::1")]
        {
            let mut server = UdpSocket::bind_any().unwrap();
            let mut client = UdpSocket::bind(client_address.parse().unwrap()).unwrap();
            let (address, segment_count) =
                (client.get_local_address(), server.sender.get_state().max_gso_segments());
            server.reply_addresses.record_arrival(
                read_clock(),
                address,
                absent_ip.parse().unwrap(),
            );
            send_batch(&mut server, address, &[7; 2000], 1000);
            assert_eq!(receive_datagrams(&mut client, 2)[0].1.ip(), address.ip());
            assert_eq!(server.sender.get_state().max_gso_segments(), segment_count);
        }
    }

    fn bind_loopback() -> UdpSocket {
        UdpSocket::bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap()
    }

    fn send_batch(socket: &mut UdpSocket, destination: SocketAddr, contents: &[u8], size: usize) {
        socket.send(read_clock(), DatagramBatch { destination, contents, datagram_bytes: size });
        socket.flush(read_clock());
    }

    fn receive_datagrams(
        socket: &mut UdpSocket,
        count: usize,
    ) -> Vec<(Instant, SocketAddr, usize)> {
        let deadline = read_clock() + Duration::from_secs(10);
        let mut datagrams = Vec::new();
        while datagrams.len() < count {
            assert!(read_clock() < deadline, "received {} of {count} datagrams", datagrams.len());
            let mut record = |arrival, source, datagram: &mut [u8]| {
                datagrams.push((arrival, source, datagram.len()));
            };
            socket.receive(read_clock(), &mut record).unwrap();
        }
        datagrams
    }
}

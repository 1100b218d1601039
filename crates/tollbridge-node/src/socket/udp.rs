//! A kernel UDP socket with segmentation offload and receive timestamps.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use socket2::{Domain, Socket, Type};
use tollbridge_proto::{Duration, Instant};

use super::feed_sockets::FeedSockets;
use super::reader::{Arrival, Reader};
use super::receive_thread::{PacketRouter, ReceiveThread};
use super::reply_addresses::ReplyAddresses;
use super::reply_sender::ReplySender;
use super::udp_sender::UdpSender;
use super::{DatagramBatch, DatagramSocket, SendThreads};

/// Requested size of each kernel buffer: 30 ms at 1 Gbit/s. The kernel caps it at
/// `net.core.rmem_max` or `wmem_max`, and charges only the bytes that are queued.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;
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
    replies: ReplySender,
    send_threads: Option<SendThreads>,
    receive_thread: Option<ReceiveThread>,
    local_address: SocketAddr,
    reader: Reader,
    feeds: FeedSockets,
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
            replies: ReplySender {
                sender: UdpSender::new(&socket)?,
                reply_addresses: ReplyAddresses::new(REPLY_DURATION),
                is_wildcard: address.ip().is_unspecified(),
            },
            send_threads: None,
            receive_thread: None,
            local_address: socket.local_addr()?,
            socket,
            reader: Reader::new(),
            feeds: FeedSockets::default(),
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

    /// Returns a sender for a thread that handles the packets of one in `thread_count` of the peers.
    pub(crate) fn create_reply_sender(&self, thread_count: usize) -> io::Result<ReplySender> {
        Ok(ReplySender {
            sender: UdpSender::new(&self.socket)?,
            reply_addresses: self.replies.reply_addresses.create_part(thread_count),
            is_wildcard: self.replies.is_wildcard,
        })
    }

    /// Moves the receive calls to a thread, which offers each packet to `router` first. The sockets
    /// of the feed stay with the caller.
    pub(crate) fn start_receive_thread(
        &mut self,
        router: impl PacketRouter + 'static,
    ) -> io::Result<()> {
        self.receive_thread = Some(ReceiveThread::start(Arc::clone(&self.socket), router)?);
        Ok(())
    }

    /// Returns the datagrams that the receive thread has dropped because the caller was behind.
    pub(crate) fn get_dropped_count(&self) -> u64 {
        self.receive_thread.as_ref().map_or(0, ReceiveThread::get_dropped_count)
    }
}

impl DatagramSocket for UdpSocket {
    fn receive(
        &mut self,
        _now: Instant,
        handle_datagram: &mut dyn FnMut(Instant, SocketAddr, &mut [u8]),
    ) -> io::Result<()> {
        let state = Arc::clone(self.replies.sender.get_state());
        let mut deliver_datagram = |arrival: Arrival, datagram: &mut [u8]| {
            self.replies.record_arrival(arrival);
            handle_datagram(arrival.time, arrival.source, datagram);
        };
        // The feed keeps its position in the order of arrival, unless others remain unread.
        self.feeds.read_datagrams(&mut self.reader);
        let mut merge_datagram = |arrival: Arrival, datagram: &mut [u8]| {
            while let Some((earlier, mut feed_datagram)) = self.feeds.pop_datagram(arrival.time) {
                deliver_datagram(earlier, &mut feed_datagram);
            }
            deliver_datagram(arrival, datagram);
        };
        let result = match &mut self.receive_thread {
            Some(thread) => thread.read_datagrams(&mut merge_datagram),
            None => self.reader.read_datagrams(&self.socket, &state, &mut merge_datagram),
        };
        while let Some((arrival, mut datagram)) = self.feeds.pop_datagram(Instant::NEVER) {
            deliver_datagram(arrival, &mut datagram);
        }
        self.has_unread_datagrams = result?;
        Ok(())
    }

    fn set_feed_sources(&mut self, now: Instant, sources: &[SocketAddr]) {
        let find_path = |&source: &SocketAddr| {
            let local_ip = match self.local_address.ip() {
                ip if ip.is_unspecified() => {
                    self.replies.reply_addresses.get_local_ip(now, source)?
                }
                ip => ip,
            };
            Some((source, SocketAddr::new(local_ip.to_canonical(), self.local_address.port())))
        };
        let paths: Vec<_> = sources.iter().filter_map(find_path).collect();
        self.feeds.set_paths(&self.socket, &paths);
    }

    fn list_feed_fds(&self) -> Vec<BorrowedFd<'_>> {
        self.feeds.iter_fds().collect()
    }

    fn send(&mut self, now: Instant, batch: DatagramBatch<'_>) {
        let Some(threads) = &mut self.send_threads else {
            return self.replies.send_batch(now, batch);
        };
        let source_ip = self.replies.reply_addresses.get_local_ip(now, batch.destination);
        threads.queue_batch(batch, source_ip);
    }

    fn as_udp_socket(&mut self) -> Option<&mut UdpSocket> {
        Some(self)
    }

    fn flush(&mut self, _now: Instant) {
        if let Some(threads) = &mut self.send_threads {
            threads.flush();
        }
    }

    fn retain_reply_addresses(&mut self) {
        self.replies.reply_addresses = ReplyAddresses::new(PUBLISHED_REPLY_DURATION);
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
        Some(self.receive_thread.as_ref().map_or(self.socket.as_fd(), |own| own.get_readiness_fd()))
    }

    fn poll_timeout(&self) -> Instant {
        if self.has_unread_datagrams { Instant::ZERO } else { Instant::NEVER }
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use rustix::event::{PollFd, PollFlags, Timespec};

    use super::*;
    use crate::clock::read_clock;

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
                (client.get_local_address(), server.replies.sender.get_state().max_gso_segments());
            server.replies.reply_addresses.record_arrival(
                read_clock(),
                address,
                absent_ip.parse().unwrap(),
            );
            send_batch(&mut server, address, &[7; 2000], 1000);
            assert_eq!(receive_datagrams(&mut client, 2)[0].1.ip(), address.ip());
            assert_eq!(server.replies.sender.get_state().max_gso_segments(), segment_count);
        }
    }

    #[test]
    fn feed_source_loses_no_datagram_to_a_flood_and_keeps_the_order_of_arrival() {
        for (bound, ip) in [
            ("127.0.0.1:0", "127.0.0.1"),
            ("0.0.0.0:0", "127.0.0.2"),
            ("[::]:0", "127.0.0.2"),
            ("[::]:0", "::1"),
        ] {
            let mut origin = UdpSocket::bind(bound.parse().unwrap()).unwrap();
            origin.retain_reply_addresses();
            let address = SocketAddr::new(ip.parse().unwrap(), origin.get_local_address().port());
            let mut senders = [(); 3].map(|()| UdpSocket::bind_any().unwrap());
            senders.iter_mut().for_each(|sender| send_batch(sender, address, &[7], 1));
            let sources: Vec<_> =
                receive_datagrams(&mut origin, 3).iter().map(|own| own.1).collect();
            origin.set_feed_sources(read_clock(), &sources[..2]);
            assert_eq!(origin.list_feed_fds().len(), 2, "{bound} at {ip}");
            assert!(UdpSocket::bind(origin.get_local_address()).is_err(), "the port is shared");

            // The kernel enables timestamps asynchronously for the first socket that asks.
            std::thread::sleep(std::time::Duration::from_millis(100));
            let order = [2, 1, 0, 2, 0];
            order.iter().for_each(|&index| send_batch(&mut senders[index], address, &[7], 1));
            let received = receive_datagrams(&mut origin, order.len());
            assert!(received.iter().map(|own| own.1).eq(order.map(|index| sources[index])));

            socket2::SockRef::from(&origin.socket).set_recv_buffer_size(10_000).unwrap();
            for _ in 0..20 {
                (0..50).for_each(|_| send_batch(&mut senders[2], address, &[7; 1000], 1000));
                send_batch(&mut senders[0], address, &[7; 1000], 1000);
            }
            let received = receive_datagrams(&mut origin, 20);
            assert!(received.len() < 100, "the flood has not filled the buffer");
            assert_eq!(
                received.iter().filter(|own| own.1 == sources[0]).count(),
                20,
                "{bound} at {ip}"
            );
            send_batch(&mut origin, sources[0], &[7], 1);
            assert_eq!(receive_datagrams(&mut senders[0], 1)[0].1, address);
        }
    }

    #[test]
    fn stopped_feed_source_causes_no_error_and_no_lasting_readiness() {
        let (mut origin, source) = (bind_loopback(), bind_loopback().get_local_address());
        origin.set_feed_sources(read_clock(), &[source]);
        send_batch(&mut origin, source, &[7], 1);
        origin.receive(read_clock(), &mut |_, _, _| panic!("nobody has sent a datagram")).unwrap();
        let fd = PollFd::from_borrowed_fd(origin.list_feed_fds()[0], PollFlags::IN);
        assert_eq!(rustix::event::poll(&mut [fd], Some(&Timespec::default())), Ok(0));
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

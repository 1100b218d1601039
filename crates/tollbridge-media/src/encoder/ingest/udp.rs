//! Receives MPEG-TS in unicast or multicast UDP datagrams, with or without RTP headers.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};

use super::rtp::{self, ReorderBuffer};
use super::sink::{FeedSink, Refusal};
use super::{Feed, IDLE_TIMEOUT, POLL_INTERVAL};
use crate::encoder::DatagramSource;
use crate::ingest_protocol::Input;

/// Holds the datagrams that arrive while a session ends. The kernel may cap it (`rmem_max`).
const RECEIVE_BUFFER_BYTES: usize = 8 << 20;
/// A new sender replaces one that has been silent for this long.
const TAKEOVER_DELAY: Duration = Duration::from_millis(500);
/// The least time between two warnings about datagrams that are ignored.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub(super) fn bind_socket(source: &DatagramSource) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(source.address), Type::DGRAM, None)?;
    // A standby or a monitor on the same host may receive the same group.
    socket.set_reuse_address(source.address.ip().is_multicast())?;
    socket.bind(&source.address.into())?;
    socket.set_read_timeout(Some(POLL_INTERVAL))?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    match (source.address, source.sender) {
        (SocketAddr::V4(group), Some(IpAddr::V4(sender))) if group.ip().is_multicast() => {
            let interface = source.interface.map_or_else(|| find_interface(sender), Ok)?;
            socket.join_ssm_v4(&sender, group.ip(), &interface)?;
        }
        (SocketAddr::V6(group), _) if group.ip().is_multicast() => {
            socket.join_multicast_v6(group.ip(), group.scope_id())?;
        }
        _ => {}
    }
    Ok(socket.into())
}

/// Returns the address of the interface that has the route to `sender`. It sends nothing.
fn find_interface(sender: Ipv4Addr) -> io::Result<Ipv4Addr> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    socket.connect((sender, 1)).map_err(|error| {
        io::Error::other(format!("no route to the sender ({error}); add &interface=LOCAL_ADDRESS"))
    })?;
    match socket.local_addr()?.ip() {
        IpAddr::V4(address) => Ok(address),
        IpAddr::V6(_) => unreachable!("the socket is bound to an IPv4 address"),
    }
}

/// The datagrams from one address and port.
struct Session {
    sender: SocketAddr,
    sink: FeedSink,
    /// `Some` if the first datagram was RTP.
    reorder_buffer: Option<ReorderBuffer>,
    last_datagram: Vec<u8>,
    last_receive_time: Instant,
    /// When `reorder_buffer` last got a packet.
    last_rtp_time: Option<Instant>,
}

impl Session {
    fn write_datagram(&mut self, datagram: &[u8]) -> Result<(), Refusal> {
        self.last_receive_time = Instant::now();
        match (&mut self.reorder_buffer, rtp::parse_datagram(datagram)) {
            (Some(buffer), Some(packet)) => {
                self.last_rtp_time = Some(self.last_receive_time);
                buffer.push_packet(&packet, self.last_receive_time);
            }
            // RTCP or parity on the same port.
            (Some(_), None) => {}
            // A network may deliver a datagram twice.
            (None, _) if self.last_datagram == datagram => {}
            (None, _) => {
                datagram.clone_into(&mut self.last_datagram);
                self.sink.write_bytes(datagram.to_vec())?;
            }
        }
        Ok(())
    }

    fn write_reordered_bytes(&mut self) -> Result<(), Refusal> {
        let bytes = self.reorder_buffer.as_mut().map(|buffer| buffer.take_bytes(Instant::now()));
        bytes.filter(|bytes| !bytes.is_empty()).map_or(Ok(()), |bytes| self.sink.write_bytes(bytes))
    }
}

pub(super) fn receive_datagrams(feed: &Arc<Feed>, mut socket: UdpSocket, source: &DatagramSource) {
    let mut buffer = vec![0; usize::from(u16::MAX)];
    let mut session: Option<Session> = None;
    let (mut warning_time, mut resume_time) = (Instant::now(), Instant::now());
    let mut rejoin_time = Instant::now() + IDLE_TIMEOUT;
    while !feed.is_stopping() {
        let received = socket.recv_from(&mut buffer);
        if received.is_ok() {
            rejoin_time = Instant::now() + IDLE_TIMEOUT;
        } else if source.address.ip().is_multicast() && Instant::now() >= rejoin_time {
            // A membership ends with its interface, and the socket is not told.
            rejoin_time = Instant::now() + IDLE_TIMEOUT;
            match bind_socket(source) {
                Ok(new_socket) => socket = new_socket,
                Err(error) => tracing::warn!("cannot join {} again: {error}", source.address),
            }
        }
        session.take_if(|session| session.last_receive_time.elapsed() > IDLE_TIMEOUT);
        let mut result = Ok(());
        if let Some((length, sender)) = received.ok().filter(|_| Instant::now() >= resume_time) {
            let datagram = &buffer[..length];
            match select_session(feed, source, &mut session, sender, datagram) {
                Ok(session) => result = session.write_datagram(datagram),
                Err(cause) if Instant::now() >= warning_time => {
                    warning_time = Instant::now() + WARNING_INTERVAL;
                    tracing::warn!(%sender, "ignoring datagrams: {cause}");
                }
                Err(_) => {}
            }
        }
        if let Some(current) = &mut session
            && let Err(refusal) = result.and_then(|()| current.write_reordered_bytes())
        {
            tracing::error!(sender = %current.sender, "{refusal}");
            (session, resume_time) = (None, Instant::now() + IDLE_TIMEOUT);
        }
    }
}

/// Returns the session of `sender`, which may be a new one, or why `datagram` is ignored.
fn select_session<'a>(
    feed: &Arc<Feed>,
    source: &DatagramSource,
    session: &'a mut Option<Session>,
    sender: SocketAddr,
    datagram: &[u8],
) -> Result<&'a mut Session, &'static str> {
    if source.sender.is_some_and(|allowed| allowed != sender.ip()) {
        return Err("this is not the sender that the source names");
    }
    let is_rtp = rtp::parse_datagram(datagram).is_some();
    if source.requires_rtp
        && !is_rtp
        && session.as_ref().is_none_or(|current| current.sender != sender)
    {
        return Err("they are not MPEG-TS in RTP, as ffmpeg sends it with -f rtp_mpegts");
    }
    // An encoder that stops using RTP may keep its port. RTCP and parity have RTP's version bits.
    let is_plain = !source.requires_rtp && datagram.first().is_some_and(|byte| byte >> 6 != 2);
    session.take_if(|current| match current.sender == sender {
        true => {
            is_plain && current.last_rtp_time.is_some_and(|time| time.elapsed() > TAKEOVER_DELAY)
        }
        false => current.last_receive_time.elapsed() > TAKEOVER_DELAY,
    });
    let current = session.get_or_insert_with(|| Session {
        sender,
        sink: FeedSink::new(feed, sender, Input::TransportStream),
        reorder_buffer: is_rtp.then(ReorderBuffer::default),
        last_datagram: Vec::new(),
        last_receive_time: Instant::now(),
        last_rtp_time: None,
    });
    (current.sender == sender).then_some(current).ok_or("another encoder is sending")
}

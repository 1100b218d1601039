//! Receives MPEG-TS in plain UDP datagrams.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Instant;

use super::sink::FeedSink;
use super::{Feed, IDLE_TIMEOUT, POLL_INTERVAL, TAKEOVER_DELAY};
use crate::encoder::EncoderError;

/// Holds the datagrams that arrive while ffmpeg starts. The kernel may cap it (`rmem_max`).
const RECEIVE_BUFFER_BYTES: usize = 8 << 20;

pub(super) fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    socket.set_read_timeout(Some(POLL_INTERVAL))?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    Ok(socket)
}

pub(super) fn receive_datagrams(
    feed: &Arc<Feed>,
    socket: &UdpSocket,
    allowed_sender: Option<IpAddr>,
) -> Result<(), EncoderError> {
    let mut datagram = vec![0; usize::from(u16::MAX)];
    let mut sink: Option<FeedSink> = None;
    let mut last_receive_time = Instant::now();
    while !feed.is_stopping() {
        let received = socket.recv_from(&mut datagram);
        let silence = last_receive_time.elapsed();
        sink.take_if(|_| silence > IDLE_TIMEOUT);
        let Ok((length, sender)) = received else { continue };
        if allowed_sender.is_some_and(|allowed| allowed != sender.ip()) {
            continue;
        }
        sink.take_if(|sink| sink.get_sender() != Some(sender) && silence > TAKEOVER_DELAY);
        let sink = sink.get_or_insert_with(|| FeedSink::new(feed, sender));
        if sink.get_sender() == Some(sender) {
            sink.write_transport_stream(&datagram[..length])?;
            last_receive_time = Instant::now();
        }
    }
    Ok(())
}

//! The send calls of a [`UdpSocket`](super::UdpSocket).

use std::io;
use std::net::{IpAddr, UdpSocket};
use std::sync::Arc;

use quinn_udp::{Transmit, UdpSocketState};

use super::DatagramBatch;

/// One thread's handle for sending, with segmentation offload.
#[derive(Debug)]
pub(super) struct UdpSender {
    socket: Arc<UdpSocket>,
    state: Arc<UdpSocketState>,
    is_ipv6: bool,
}

impl UdpSender {
    pub fn new(socket: &Arc<UdpSocket>) -> io::Result<Self> {
        Ok(Self {
            state: UdpSocketState::new(socket.into())?.into(),
            is_ipv6: socket.local_addr()?.is_ipv6(),
            socket: Arc::clone(socket),
        })
    }

    pub fn get_state(&self) -> &Arc<UdpSocketState> {
        &self.state
    }

    /// Sends `batch`, and returns whether `source_ip` is usable. If it is not, the kernel picks one.
    pub fn send_batch(&mut self, batch: DatagramBatch<'_>, source_ip: Option<IpAddr>) -> bool {
        use io::ErrorKind::{AddrNotAvailable, InvalidInput, NetworkUnreachable};
        let mut is_usable = true;
        let result = self.try_send(batch, source_ip).or_else(|error| match error.kind() {
            AddrNotAvailable | InvalidInput | NetworkUnreachable if source_ip.is_some() => {
                is_usable = false;
                if error.kind() == InvalidInput {
                    // A source that has left the host gives `EINVAL`, on which `quinn_udp` turns
                    // segmentation offload off for good.
                    self.state = UdpSocketState::new((&self.socket).into())?.into();
                }
                self.try_send(batch, None)
            }
            _ => Err(error),
        });
        if let Err(error) = result {
            tracing::debug!(%error, destination = %batch.destination, "send failed");
        }
        is_usable
    }

    fn try_send(&self, batch: DatagramBatch<'_>, src_ip: Option<IpAddr>) -> io::Result<()> {
        let mut destination = batch.destination;
        match (destination.ip(), self.is_ipv6) {
            (IpAddr::V4(ip), true) => destination.set_ip(ip.to_ipv6_mapped().into()),
            (IpAddr::V6(_), false) => return Ok(()),
            _ => {}
        }
        let max_bytes = batch.datagram_bytes * self.state.max_gso_segments();
        batch.contents.chunks(max_bytes).try_for_each(|contents| {
            let segment_size = Some(batch.datagram_bytes);
            let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip };
            self.state.try_send((&self.socket).into(), &transmit)
        })
    }
}

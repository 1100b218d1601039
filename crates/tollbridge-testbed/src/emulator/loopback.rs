//! A real socket beside an emulated link, through which the browsers of this host reach its peer.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tollbridge_node::{DatagramBatch, DatagramSocket, UdpSocket};
use tollbridge_proto::Instant;

type DatagramHandler<'a> = &'a mut dyn FnMut(Instant, SocketAddr, &mut [u8]);

/// Its traffic is not shaped. No virtual address is a loopback address, so the two never mix.
#[derive(Debug)]
pub struct LoopbackSocket(UdpSocket);

impl LoopbackSocket {
    pub fn bind() -> io::Result<Self> {
        UdpSocket::bind((Ipv4Addr::LOCALHOST, 0).into()).map(Self)
    }

    pub fn get_address(&self) -> SocketAddr {
        self.0.get_local_address()
    }

    /// Passes its own datagrams and those of `deliver_emulated` to `handle_datagram`, oldest first.
    pub fn merge_datagrams(
        &mut self,
        now: Instant,
        deliver_emulated: impl FnOnce(DatagramHandler<'_>),
        handle_datagram: DatagramHandler<'_>,
    ) -> io::Result<()> {
        let mut datagrams = Vec::new();
        let mut collect = |arrival, source, datagram: &mut [u8]| {
            datagrams.push((arrival, source, datagram.to_vec()));
        };
        self.0.receive(now, &mut collect)?;
        deliver_emulated(&mut collect);
        datagrams.sort_by_key(|(arrival, ..)| *arrival);
        for (arrival, source, mut datagram) in datagrams {
            handle_datagram(arrival, source, &mut datagram);
        }
        Ok(())
    }

    /// Sends `batch` if its destination is on loopback, and returns whether it is.
    pub fn send_batch(&mut self, now: Instant, batch: DatagramBatch<'_>) -> bool {
        let is_loopback = batch.destination.ip().is_loopback();
        if is_loopback {
            self.0.send(now, batch);
        }
        is_loopback
    }
}

//! A thread that makes a socket's receive calls, and routes each packet to the thread that handles it.

use std::io;
use std::net::UdpSocket;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::thread::JoinHandle;

use quinn_udp::UdpSocketState;
use rustix::event::{PollFd, PollFlags};
use tollbridge_proto::Duration;
use tollbridge_proto::inbox::MAX_READ_COUNT;

use super::reader::{Arrival, Reader};
use crate::notifier::Notifier;
use crate::packet_queue::{QueueReader, QueueWriter, create_queue};

/// The pause after a read, so that one wake-up of each thread serves many packets.
const READ_INTERVAL: Duration = Duration::from_millis(2);
/// The packets that may wait for one thread: as many as in the socket's kernel buffer.
pub(crate) const INPUT_CAPACITY_BYTES: usize = 8 << 20;

/// Takes the packets that are not for the event loop. No method may block.
pub(crate) trait PacketRouter: Send {
    /// Returns whether it has taken `packet`.
    fn route_packet(&mut self, arrival: Arrival, packet: &[u8]) -> bool;

    /// Ends one round of calls to [`Self::route_packet`].
    fn flush_packets(&mut self);
}

/// The event loop's end. Dropping it ends the thread.
pub(super) struct ReceiveThread {
    datagrams: QueueReader<Arrival>,
    notifiers: Arc<Notifiers>,
    thread: Option<JoinHandle<io::Result<()>>>,
}

struct Notifiers {
    datagrams: Notifier,
    stop: Notifier,
}

impl ReceiveThread {
    pub fn start(socket: Arc<UdpSocket>, router: impl PacketRouter + 'static) -> io::Result<Self> {
        let (writer, datagrams) = create_queue(INPUT_CAPACITY_BYTES);
        let notifiers = Arc::new(Notifiers { datagrams: Notifier::new()?, stop: Notifier::new()? });
        let shared = Arc::clone(&notifiers);
        let thread = (std::thread::Builder::new().name("receive".into()))
            .spawn(move || route_packets(&socket, router, writer, &shared))?;
        Ok(Self { datagrams, notifiers, thread: Some(thread) })
    }

    /// Returns a descriptor that is readable while datagrams wait.
    pub fn get_readiness_fd(&self) -> BorrowedFd<'_> {
        self.notifiers.datagrams.get_fd()
    }

    pub fn get_dropped_count(&self) -> u64 {
        self.datagrams.get_dropped_count()
    }

    /// See [`Reader::read_datagrams`]. It returns the error that has ended the thread.
    pub fn read_datagrams(
        &mut self,
        handle_datagram: &mut impl FnMut(Arrival, &mut [u8]),
    ) -> io::Result<bool> {
        if let Some(thread) = self.thread.take_if(|thread| thread.is_finished()) {
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        }
        for _ in 0..MAX_READ_COUNT {
            let Some((arrival, datagram)) = self.datagrams.pop_entry() else {
                self.notifiers.datagrams.clear_unless(|| !self.datagrams.is_empty());
                return Ok(false);
            };
            handle_datagram(arrival, datagram);
        }
        Ok(true)
    }
}

impl Drop for ReceiveThread {
    fn drop(&mut self) {
        self.notifiers.stop.set_ready();
        // The thread keeps the port bound.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

impl std::fmt::Debug for ReceiveThread {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ReceiveThread").finish_non_exhaustive()
    }
}

fn route_packets(
    socket: &UdpSocket,
    mut router: impl PacketRouter,
    mut datagrams: QueueWriter<Arrival>,
    notifiers: &Notifiers,
) -> io::Result<()> {
    let (mut reader, state) = (Reader::new(), UdpSocketState::new(socket.into())?);
    loop {
        let stop_fd = PollFd::from_borrowed_fd(notifiers.stop.get_fd(), PollFlags::IN);
        let mut fds = [stop_fd, PollFd::new(socket, PollFlags::IN)];
        rustix::io::retry_on_intr(|| rustix::event::poll(&mut fds, None))?;
        if !fds[0].revents().is_empty() {
            return Ok(());
        }
        let has_unread = reader.read_datagrams(socket, &state, &mut |arrival, packet| {
            if !router.route_packet(arrival, packet) {
                datagrams.offer_entry(arrival, packet);
            }
        })?;
        router.flush_packets();
        if datagrams.flush() {
            notifiers.datagrams.set_ready();
        }
        if !has_unread {
            std::thread::sleep(READ_INTERVAL.into());
        }
    }
}

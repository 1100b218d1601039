//! A load of viewers that join and leave at once. Each is a real node with its own key and address.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::BorrowedFd;
use std::time::Duration;

use tollbridge_node::{
    DatagramBatch, DatagramSocket, Node, RtpSupport, UdpSocket, create_viewer_config, read_clock,
};
use tollbridge_proto::{Instant, StreamDescriptor};

const WORKER_COUNT: u32 = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const JOIN_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds the file descriptors while an origin refuses joins. A later join waits for its turn.
const MAX_JOINERS_PER_WORKER: usize = 150;
const FIRST_IP: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);

/// What a viewer runs.
#[derive(Clone, Copy)]
pub enum Client {
    Native,
    Browser(RtpSupport),
}

/// A socket for which the node never waits, so that one thread can drive many nodes.
pub struct PolledSocket(UdpSocket);

struct Joiner {
    node: Node<PolledSocket>,
    /// When the join should have started, so that a slow generator counts against the result.
    due_at: std::time::Instant,
    is_leaving: bool,
}

/// Offers joins at a fixed rate, and returns the time of each one that met [`JOIN_TIMEOUT`].
///
/// A join is the handshake, the query for relays and the clock exchange.
pub fn run_joins(
    descriptor: &StreamDescriptor,
    client: Client,
    rate: u32,
    duration: Duration,
) -> Vec<Duration> {
    let started_at = std::time::Instant::now();
    let run_worker = |worker| {
        let indices = (worker..rate * duration.as_secs() as u32).step_by(WORKER_COUNT as usize);
        let mut schedule = indices
            .map(|index| (index, started_at + Duration::from_secs(1) * index / rate))
            .peekable();
        let (mut joiners, mut join_times) = (Vec::new(), Vec::new());
        while schedule.peek().is_some() || !joiners.is_empty() {
            let now = std::time::Instant::now();
            while schedule.next_if(|(_, due_at)| *due_at + JOIN_TIMEOUT < now).is_some() {}
            while joiners.len() < MAX_JOINERS_PER_WORKER
                && let Some((index, due_at)) = schedule.next_if(|(_, due_at)| *due_at <= now)
            {
                joiners.push(Joiner::new(descriptor, client, index, due_at));
            }
            joiners.retain_mut(|joiner| joiner.advance_join(&mut join_times));
            std::thread::sleep(POLL_INTERVAL.saturating_sub(now.elapsed()));
        }
        join_times
    };
    std::thread::scope(|scope| {
        let workers: Vec<_> =
            (0..WORKER_COUNT).map(|worker| scope.spawn(move || run_worker(worker))).collect();
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    })
}

/// Returns a viewer of the base layer that does not relay.
pub fn create_polled_viewer(
    descriptor: &StreamDescriptor,
    client: Client,
    ip: Ipv4Addr,
) -> Node<PolledSocket> {
    let mut config = create_viewer_config(descriptor.clone()).unwrap();
    (config.limits.relay, config.limits.max_layer_count) = (false, 1);
    let socket = PolledSocket(UdpSocket::bind((ip, 0).into()).unwrap());
    match client {
        Client::Native => Node::new(config, socket).unwrap(),
        Client::Browser(rtp) => Node::new_browser(config, socket, rtp).unwrap(),
    }
}

impl Joiner {
    fn new(
        descriptor: &StreamDescriptor,
        client: Client,
        index: u32,
        due_at: std::time::Instant,
    ) -> Self {
        let ip = Ipv4Addr::from_bits(FIRST_IP.to_bits() + index);
        Self { node: create_polled_viewer(descriptor, client, ip), due_at, is_leaving: false }
    }

    /// Runs one iteration, and returns whether the node still runs.
    fn advance_join(&mut self, join_times: &mut Vec<Duration>) -> bool {
        let is_running = self.node.run_once().unwrap();
        let elapsed = self.due_at.elapsed();
        if elapsed > JOIN_TIMEOUT {
            return false;
        }
        if !self.is_leaving && self.node.get_status().stream_time_ms.is_some() {
            join_times.push(elapsed);
            self.is_leaving = true;
            self.node.start_drain();
        }
        is_running
    }
}

impl DatagramSocket for PolledSocket {
    fn receive(
        &mut self,
        now: Instant,
        handle_datagram: &mut dyn FnMut(Instant, SocketAddr, &mut [u8]),
    ) -> io::Result<()> {
        self.0.receive(now, handle_datagram)
    }

    fn send(&mut self, now: Instant, batch: DatagramBatch<'_>) {
        self.0.send(now, batch);
    }

    fn get_readiness_fd(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    fn poll_timeout(&self) -> Instant {
        read_clock()
    }
}

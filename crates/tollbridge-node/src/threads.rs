//! The threads beside an origin's event loop, whose number follows from the cores.

use std::io;

use tollbridge_proto::inbox::BusiestThread;
use tollbridge_proto::session::MAX_WORKER_COUNT;
use tollbridge_proto::{Duration, Peer, StandardSuite};

use crate::DatagramSocket;
use crate::workers::Workers;

/// The event loop cannot keep more send threads busy.
const MAX_SEND_THREAD_COUNT: usize = 2;
/// A shard works about four times as long for a browser as the event loop does.
const MAX_SHARD_COUNT: usize = 8;

/// The handshake workers, and the state of the other threads that the event loop keeps.
pub(crate) struct ServerThreads {
    pub workers: Workers,
    /// The threads that WebRTC is to start. With 0, the event loop serves its connections.
    #[cfg_attr(not(feature = "webrtc"), expect(dead_code))]
    pub shard_count: usize,
    /// The datagrams for the event loop that the socket's receive thread has dropped.
    pub socket_dropped_count: u64,
    busiest_thread: BusiestThread,
}

/// The totals of a node's shards.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct ShardLoad {
    pub shard_count: u32,
    pub busy_time: Duration,
    /// The part of `busy_time` for the peer's datagrams.
    pub send_time: Duration,
    pub dropped_count: u64,
    /// Whether packets wait too long for one of them.
    pub is_behind: bool,
}

impl ServerThreads {
    /// Starts the workers and the send threads of `socket`, for the cores that the process may use.
    pub fn start(socket: &mut impl DatagramSocket) -> io::Result<Box<Self>> {
        let core_count = std::thread::available_parallelism()?.get();
        let shard_count = (core_count / 2).min(MAX_SHARD_COUNT);
        if shard_count > 0 {
            socket.start_send_threads(shard_count.min(MAX_SEND_THREAD_COUNT))?;
        }
        Ok(Box::new(Self {
            workers: Workers::start((shard_count as u32).clamp(1, MAX_WORKER_COUNT))?,
            shard_count,
            socket_dropped_count: 0,
            busiest_thread: BusiestThread::default(),
        }))
    }

    /// Ends an iteration in which the event loop has worked and sent for `loop_times`.
    pub fn report_load(
        &mut self,
        peer: &mut Peer<StandardSuite>,
        socket: &mut impl DatagramSocket,
        loop_times: [Duration; 2],
        shards: ShardLoad,
    ) {
        let shard_totals =
            [shards.busy_time, shards.send_time].map(|sum| sum / shards.shard_count.max(1).into());
        let [busy_time, send_time] = self.busiest_thread.record_times(loop_times, shard_totals);
        peer.record_busy_time(busy_time, send_time);
        self.socket_dropped_count = socket.as_udp_socket().map_or(0, |own| own.get_dropped_count());
    }
}

//! The event loop's end of a node's shards: one that it runs itself, or several on threads.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tollbridge_proto::inbox::MAX_READ_COUNT;
use tollbridge_proto::{Bitrate, Duration, Instant, Locator};

use super::router::Router;
use super::shard::{Command, Event, Shard};
use super::shard_thread::{BatchHeader, Input, Output, PacketOutput, ShardCounters, ShardThread};
use crate::notifier::Notifier;
use crate::packet_queue::{QueueReader, create_queue};
use crate::queue_thread::{QueueThread, select_thread};
use crate::socket::{Arrival, INPUT_CAPACITY_BYTES, PacketRouter};
use crate::threads::ShardLoad;
use crate::transport::DatagramHandler;
use crate::transport::webrtc::directory::SharedDirectory;
use crate::{DatagramBatch, DatagramSocket};

/// The interval at which the event loop sends the shards' packets, if they cannot.
const FORWARD_INTERVAL: Duration = Duration::from_millis(1);
/// It does so for this long after it has last given them work, which covers their timers.
const FORWARD_DURATION: Duration = Duration::from_millis(200);

pub(super) enum ShardSet {
    Inline(Shard),
    Threaded(ThreadedShards),
}

pub(super) struct ThreadedShards {
    shards: Vec<ShardHandle>,
    /// `None` if the socket's receive thread has it, and the shards send on their own.
    router: Option<Router>,
    notifier: Arc<Notifier>,
    /// The events and the number of all outputs that this iteration has read.
    events: Vec<Event>,
    read_count: usize,
    has_unread_output: bool,
    max_upload: Option<Bitrate>,
    updated_at: Instant,
    /// When the event loop last gave a shard work.
    active_at: Instant,
}

struct ShardHandle {
    inputs: QueueThread<Input>,
    outputs: QueueReader<Output>,
    batches: Option<QueueReader<BatchHeader>>,
    counters: Arc<ShardCounters>,
}

impl ShardSet {
    pub fn get_threads(&self) -> Option<&ThreadedShards> {
        match self {
            Self::Inline(_) => None,
            Self::Threaded(shards) => Some(shards),
        }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self, Self::Inline(shard) if shard.connections.is_empty())
    }

    pub fn poll_timeout(&self) -> Instant {
        match self {
            Self::Inline(shard) => shard.connections.poll_timeout(),
            Self::Threaded(_) => Instant::NEVER,
        }
    }

    pub fn send_command(&mut self, now: Instant, locator: Locator, command: Command) {
        match self {
            Self::Inline(shard) => shard.handle_command(now, locator, command),
            Self::Threaded(shards) => {
                shards.push_input(now, locator, Input::Command(locator, command.into()), &[]);
            }
        }
    }

    pub fn send_datagram(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        locator: Locator,
        datagram: &[u8],
    ) {
        match self {
            Self::Inline(shard) => {
                shard.send_datagram(&mut |batch| socket.send(now, batch), now, locator, datagram);
            }
            Self::Threaded(own) => own.push_input(now, locator, Input::Datagram(locator), datagram),
        }
    }

    /// Ends one round of commands and datagrams.
    pub fn flush_output(&mut self, socket: &mut dyn DatagramSocket, now: Instant) {
        match self {
            Self::Inline(shard) => {
                shard.connections.flush_output(&mut |batch| socket.send(now, batch), now);
            }
            Self::Threaded(shards) => shards.flush_output(socket, now),
        }
    }

    /// Ends an iteration's input, and returns the events since the last call.
    pub fn update_connections(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        max_upload: Option<Bitrate>,
    ) -> Vec<Event> {
        match self {
            Self::Inline(shard) => {
                shard.update_connections(&mut |batch| socket.send(now, batch), now, max_upload)
            }
            Self::Threaded(shards) => shards.finish_input(now, max_upload),
        }
    }
}

impl ThreadedShards {
    /// Starts a thread for each of `shards`, and the receive thread of `socket` if it can have one.
    pub fn start(
        shards: Vec<Shard>,
        directory: SharedDirectory,
        socket: &mut dyn DatagramSocket,
    ) -> io::Result<Self> {
        let (shard_count, notifier) = (shards.len(), Arc::new(Notifier::new()?));
        let (mut router, mut handles) = (Router { directory, shards: Vec::new() }, Vec::new());
        for shard in shards {
            let (packet_output, batches) = match socket.as_udp_socket() {
                Some(own) => {
                    (PacketOutput::Socket(own.create_reply_sender(shard_count)?.into()), None)
                }
                None => {
                    let (writer, reader) = create_queue(INPUT_CAPACITY_BYTES);
                    (PacketOutput::Queue(writer), Some(reader))
                }
            };
            let (packet_writer, packets) = create_queue(INPUT_CAPACITY_BYTES / shard_count);
            let (unknown_writer, unknown_packets) =
                create_queue(INPUT_CAPACITY_BYTES / shard_count / 4);
            let (output_writer, outputs) = create_queue(INPUT_CAPACITY_BYTES / shard_count);
            let counters = Arc::<ShardCounters>::default();
            let mut thread = ShardThread {
                shard,
                packets,
                unknown_packets,
                turn_count: 0,
                packet_output,
                outputs: output_writer,
                changes: BTreeMap::new(),
                notifier: Arc::clone(&notifier),
                counters: Arc::clone(&counters),
                max_upload: None,
            };
            let inputs = QueueThread::start("shard", move |inputs| thread.run_iteration(inputs))?;
            router.shards.push(([packet_writer, unknown_writer], inputs.get_thread()));
            handles.push(ShardHandle { inputs, outputs, batches, counters });
        }
        let router = match socket.as_udp_socket() {
            Some(socket) => socket.start_receive_thread(router).map(|()| None)?,
            None => Some(router),
        };
        Ok(Self {
            shards: handles,
            router,
            notifier,
            events: Vec::new(),
            read_count: 0,
            has_unread_output: false,
            max_upload: None,
            updated_at: Instant::ZERO,
            active_at: Instant::ZERO,
        })
    }

    /// Routes a `packet` that the event loop has read.
    pub fn route_packet(&mut self, time: Instant, source: SocketAddr, packet: &[u8]) {
        if let Some(router) = &mut self.router {
            self.active_at = time;
            router.route_packet(Arrival { time, read_at: time, source, local_ip: None }, packet);
        }
    }

    /// Passes on the shards' datagrams that arrived by `time`, oldest first.
    pub fn receive_until(&mut self, time: Instant, handle_datagram: DatagramHandler<'_>) {
        while self.read_count < MAX_READ_COUNT {
            let heads = self.shards.iter_mut().filter_map(|ShardHandle { outputs, .. }| {
                let arrival = match outputs.peek_header()? {
                    Output::Datagram { arrival, .. } => *arrival,
                    Output::Event(_) => Instant::ZERO,
                };
                (arrival <= time).then_some((arrival, outputs))
            });
            let oldest = heads.min_by_key(|(arrival, _)| *arrival);
            match oldest.and_then(|(_, outputs)| outputs.pop_entry()) {
                Some((Output::Datagram { arrival, source }, datagram)) => {
                    handle_datagram(arrival, source, datagram);
                }
                Some((Output::Event(event), _)) => self.events.push(*event),
                None => return,
            }
            self.read_count += 1;
        }
    }

    pub fn get_readiness_fd(&self) -> BorrowedFd<'_> {
        self.notifier.get_fd()
    }

    pub fn poll_output_timeout(&self) -> Instant {
        if self.has_unread_output {
            Instant::ZERO
        } else if self.router.is_some() && self.updated_at - self.active_at < FORWARD_DURATION {
            self.updated_at + FORWARD_INTERVAL
        } else {
            Instant::NEVER
        }
    }

    pub fn get_load(&self) -> ShardLoad {
        let mut load = ShardLoad { shard_count: self.shards.len() as u32, ..ShardLoad::default() };
        for ShardHandle { outputs, counters, .. } in &self.shards {
            load.busy_time += Duration::from_micros(counters.busy_us.load(Ordering::Relaxed));
            load.send_time += Duration::from_micros(counters.send_us.load(Ordering::Relaxed));
            load.dropped_count +=
                counters.dropped_count.load(Ordering::Relaxed) + outputs.get_dropped_count();
            load.is_behind |= counters.is_behind.load(Ordering::Relaxed);
        }
        load
    }

    fn push_input(&mut self, now: Instant, locator: Locator, input: Input, bytes: &[u8]) {
        self.active_at = now;
        let index = select_thread(locator.get_address(), self.shards.len());
        self.shards[index].inputs.push_entry(input, bytes);
    }

    fn flush_output(&mut self, socket: &mut dyn DatagramSocket, now: Instant) {
        for ShardHandle { inputs, batches, .. } in &mut self.shards {
            inputs.flush();
            while let Some(((destination, datagram_bytes), contents)) =
                batches.as_mut().and_then(QueueReader::pop_entry)
            {
                socket.send(now, DatagramBatch { destination, contents, datagram_bytes });
            }
        }
    }

    fn finish_input(&mut self, now: Instant, max_upload: Option<Bitrate>) -> Vec<Event> {
        self.updated_at = now;
        if std::mem::replace(&mut self.max_upload, max_upload) != max_upload {
            let part = max_upload.map(|limit| limit / self.shards.len() as u64);
            for shard in &mut self.shards {
                shard.inputs.push_entry(Input::MaxUpload(part), &[]);
            }
        }
        self.router.iter_mut().for_each(Router::flush_packets);
        self.has_unread_output = std::mem::take(&mut self.read_count) >= MAX_READ_COUNT;
        self.notifier.clear_unless(|| self.shards.iter_mut().any(|own| !own.outputs.is_empty()));
        std::mem::take(&mut self.events)
    }
}

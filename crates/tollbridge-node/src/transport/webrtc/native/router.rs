//! Passes each WebRTC packet to the shard of its connection.

use std::thread::Thread;

use tollbridge_proto::Locator;
use tollbridge_webrtc::MAX_PACKET_BYTES;

use crate::packet_queue::QueueWriter;
use crate::queue_thread::select_thread;
use crate::socket::{Arrival, PacketRouter};
use crate::transport::demultiplexer::{is_stun, is_webrtc};
use crate::transport::webrtc::directory::SharedDirectory;

/// A packet's arrival, and its connection. Only a STUN message may have none.
pub(super) type RoutedPacket = (Arrival, Option<Locator>);

/// A connection stays on the shard of its locator, whichever address its packets come from.
pub(super) struct Router {
    pub directory: SharedDirectory,
    /// For each shard, the queue of its connections and that of all other senders.
    pub shards: Vec<([QueueWriter<RoutedPacket>; 2], Thread)>,
}

impl PacketRouter for Router {
    fn route_packet(&mut self, arrival: Arrival, packet: &[u8]) -> bool {
        if !is_webrtc(packet) {
            return false;
        }
        if packet.len() <= MAX_PACKET_BYTES {
            let locator = self.directory.lock().find_by_packet(arrival.source, packet);
            if locator.is_some() || is_stun(packet) {
                let address = locator.map_or(arrival.source, Locator::get_address);
                let index = select_thread(address, self.shards.len());
                self.shards[index].0[usize::from(locator.is_none())]
                    .offer_entry((arrival, locator), packet);
            }
        }
        true
    }

    fn flush_packets(&mut self) {
        for (queues, thread) in &mut self.shards {
            if queues.each_mut().map(QueueWriter::flush).contains(&true) {
                thread.unpark();
            }
        }
    }
}

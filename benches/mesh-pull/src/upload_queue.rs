//! A supplier's accepted requests, in service order.

use std::collections::VecDeque;

use tollbridge_proto::Instant;
use tollbridge_proto::session::SessionId;
use tollbridge_proto::stream::BlockMask;

use crate::wire::SegmentId;

/// An accepted request.
#[derive(Debug, Clone, Copy)]
pub struct Upload {
    pub consumer: SessionId,
    pub segment: SegmentId,
    /// The blocks that remain to be sent.
    pub blocks: BlockMask,
    pub wire_bytes: u64,
    /// The lowest rank is served first.
    pub rank: f32,
    pub expires_at: Instant,
}

/// A priority queue whose head, once started, is not preempted.
#[derive(Debug, Default)]
pub struct UploadQueue {
    pub current: Option<Upload>,
    waiting: VecDeque<Upload>,
}

impl UploadQueue {
    /// Queues `upload` and returns true, unless more than `max_bytes` would be served before it.
    pub fn try_insert(&mut self, upload: Upload, max_bytes: u64) -> bool {
        let index = self.waiting.partition_point(|other| other.rank <= upload.rank);
        let preceding_bytes: u64 = self.waiting.range(..index).map(|other| other.wire_bytes).sum();
        let is_admitted = preceding_bytes <= max_bytes;
        if is_admitted {
            self.waiting.insert(index, upload);
        }
        is_admitted
    }

    /// Returns the upload that the next block belongs to.
    pub fn peek_upload(&self) -> Option<&Upload> {
        self.current.as_ref().or(self.waiting.front())
    }

    /// Removes the upload that the next block belongs to.
    pub fn pop_upload(&mut self) -> Option<Upload> {
        self.current.take().or_else(|| self.waiting.pop_front())
    }

    /// Removes and returns the waiting uploads that have expired.
    pub fn remove_expired(&mut self, now: Instant) -> Vec<Upload> {
        let expired = self.waiting.iter().filter(|upload| upload.expires_at <= now);
        let expired = expired.copied().collect();
        self.waiting.retain(|upload| upload.expires_at > now);
        expired
    }

    pub fn remove_consumer(&mut self, id: SessionId) {
        self.current.take_if(|upload| upload.consumer == id);
        self.waiting.retain(|upload| upload.consumer != id);
    }

    pub fn get_backlog_bytes(&self) -> u64 {
        self.current.iter().chain(&self.waiting).map(|upload| upload.wire_bytes).sum()
    }
}

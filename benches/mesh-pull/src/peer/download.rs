//! Outstanding requests: their blocks, repairs, rejections and timeouts.

use tollbridge_proto::session::SessionId;
use tollbridge_proto::stream::{Block, InsertOutcome};
use tollbridge_proto::{Duration, Instant, Role};

use super::MeshPeer;
use crate::wire::{Message, Request, SegmentId};

/// Added to the supplier's queueing limit: the round trip and the queues of both links.
const RESPONSE_MARGIN: Duration = Duration::from_millis(300);
/// The longest gap between two blocks of one segment.
const BLOCK_TIMEOUT: Duration = Duration::from_millis(140);
/// The wait for reordered blocks after the last block.
const REORDER_TIMEOUT: Duration = Duration::from_millis(10);

/// An outstanding request.
#[derive(Debug, Clone, Copy)]
pub struct Download {
    pub segment: SegmentId,
    pub supplier: SessionId,
    /// The rank that the request is expected to have in the supplier's queue.
    pub rank: f32,
    /// The request's charge to the request clock.
    pub cost: Duration,
    pub requested_at: Instant,
    pub expires_at: Instant,
    /// Whether a block has arrived since the last request.
    pub has_progress: bool,
}

impl MeshPeer {
    /// Requests the missing blocks of `download`, and records it as outstanding.
    pub(super) fn send_request(&mut self, now: Instant, mut download: Download, is_trial: bool) {
        let Download { segment, supplier, .. } = download;
        let source = supplier.get_index() as u32;
        let missing = self.store.get_missing_blocks(segment.chunk, segment.stripe.into(), source);
        let request =
            Request { segment, blocks: missing.map_or(0, |missing| missing.mask), is_trial };
        self.transport.send_message(now, supplier, &Message::Request(request));
        self.transport.counters.bid_count += 1;
        download.expires_at = now + self.tuning.max_queue_delay + RESPONSE_MARGIN;
        download.has_progress = false;
        self.downloads.push(download);
    }

    /// At an origin, requests the base layer of the chunks that preceded its session with the
    /// publisher `id`, so that the first viewers can start at chunk 0.
    pub(super) fn request_published_chunks(&mut self, now: Instant, id: SessionId) {
        for chunk in self.store.get_window() {
            let request =
                Request { segment: SegmentId { chunk, stripe: 0 }, blocks: 0, is_trial: false };
            self.transport.send_message(now, id, &Message::Request(request));
        }
    }

    pub(super) fn handle_block(
        &mut self,
        now: Instant,
        id: SessionId,
        segment: SegmentId,
        block: Block,
    ) {
        let index = self.downloads.iter().position(|download| download.segment == segment);
        match self.store.insert_block(now, id.get_index() as u32, block) {
            InsertOutcome::Pending => {
                let download = index.map(|index| &mut self.downloads[index]);
                if let Some(download) = download.filter(|download| download.supplier == id) {
                    let is_last = block.index + 1 == block.block_count;
                    download.expires_at =
                        now + if is_last { REORDER_TIMEOUT } else { BLOCK_TIMEOUT };
                    download.has_progress = true;
                }
            }
            InsertOutcome::Complete(_) => {
                self.upload.map_version += 1;
                self.adaptation.record_request(false);
                if let Some(download) = index.map(|index| self.downloads.swap_remove(index))
                    && let Some(supplier) = self.suppliers.iter_mut().find(|s| s.id == id)
                {
                    supplier.record_delivery(now - download.requested_at, self.tuning);
                }
                if self.config.role == Role::Viewer && self.playout.get_next_chunk().is_none() {
                    self.play_due_chunks(now);
                }
            }
            InsertOutcome::Duplicate | InsertOutcome::OutOfWindow => {
                self.transport.counters.unused_block_count += 1;
            }
            InsertOutcome::Corrupt { .. } | InsertOutcome::Malformed => {
                self.transport.counters.corrupt_segment_count += 1;
                self.release_supplier(now, id);
            }
        }
    }

    pub(super) fn handle_rejection(&mut self, now: Instant, id: SessionId, segment: SegmentId) {
        self.transport.counters.refused_bid_count += 1;
        let mut downloads = self.downloads.iter();
        if let Some(index) = downloads.position(|d| d.segment == segment && d.supplier == id) {
            let download = self.downloads.swap_remove(index);
            self.request_clock = self.request_clock - download.cost;
            self.record_failure(now, &download);
        }
    }

    /// Asks the same supplier to repair partial segments, and frees unanswered ones for another.
    pub(super) fn expire_downloads(&mut self, now: Instant) {
        let expired: Vec<_> = self.downloads.extract_if(.., |d| d.expires_at <= now).collect();
        for download in expired {
            if download.has_progress && download.segment.chunk >= self.first_useful_chunk {
                self.send_request(now, download, false);
            } else {
                self.record_failure(now, &download);
            }
        }
    }

    fn record_failure(&mut self, now: Instant, download: &Download) {
        self.adaptation.record_request(true);
        if let Some(supplier) = self.suppliers.iter_mut().find(|s| s.id == download.supplier) {
            supplier.record_failure(now, download.rank, self.tuning);
        }
    }
}

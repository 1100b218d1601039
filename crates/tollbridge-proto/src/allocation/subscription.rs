//! A viewer's position in the tree of one stripe.

use smallvec::SmallVec;

use crate::session::SessionId;
use crate::wire::{PeerTag, TreePath};
use crate::{Duration, Instant};

/// Added to a distance per hop, for the risk that the hop fails.
const HOP_PENALTY: Duration = Duration::from_millis(100);
/// A longer time between two deliveries is a stall.
const STALL_GAP: Duration = Duration::from_millis(650);

/// The neighbour that pushes a stripe.
#[derive(Debug, Clone)]
pub struct Parent {
    pub id: SessionId,
    pub path: TreePath,
    pub attached_at: Instant,
    /// When the parent last delivered a segment that was newer than its earlier ones.
    pub delivered_at: Instant,
    /// The chunk of that segment.
    pub delivered_chunk: u32,
    /// When the parent last delivered after a stall. Its lag stays high while it catches up.
    pub resumed_at: Instant,
    /// The parent has asked the viewer to move.
    pub is_draining: bool,
    /// The parent is silent, stalled or draining, so the viewer looks for another.
    pub is_failing: bool,
}

impl Parent {
    pub fn new(now: Instant, id: SessionId, path: TreePath) -> Self {
        Self {
            id,
            path,
            attached_at: now,
            delivered_at: now,
            delivered_chunk: 0,
            resumed_at: Instant::ZERO,
            is_draining: false,
            is_failing: false,
        }
    }
}

/// A bid that has no answer yet.
#[derive(Debug, Clone, Copy)]
pub struct PendingBid {
    pub id: SessionId,
    pub expires_at: Instant,
}

/// The state of one stripe at its receiver.
#[derive(Debug, Clone, Default)]
pub struct Subscription {
    pub parent: Option<Parent>,
    pub bids: SmallVec<[PendingBid; 2]>,
    /// Since when the stripe has needed a parent.
    pub searching_since: Option<Instant>,
    /// When the stripe may next ask its neighbours for offers.
    pub next_query_at: Instant,
    /// Whether the stripe has ever had a parent, so that the next grant is a parent change.
    pub had_parent: bool,
    /// The oldest chunk that is neither held nor given up.
    pub first_missing_chunk: u32,
    /// The newest chunk that the parent is known to hold.
    pub available_chunk: u32,
    /// The newest chunk that this peer holds, from any source.
    pub newest_chunk: u32,
    /// When a segment was last verified, from any source.
    pub verified_at: Instant,
    /// Smoothed time from publication to arrival from the parent.
    pub lag: Duration,
}

impl Subscription {
    pub fn get_parent_id(&self) -> Option<SessionId> {
        self.parent.as_ref().map(|parent| parent.id)
    }

    /// Returns the parent, unless it is failing.
    pub fn get_working_parent(&self) -> Option<&Parent> {
        self.parent.as_ref().filter(|parent| !parent.is_failing)
    }

    /// Returns the length of the path from the origins, which children add to their path cost.
    pub fn get_distance(&self) -> Option<Duration> {
        Some(self.lag + HOP_PENALTY * self.parent.as_ref()?.path.get_depth() as u64)
    }

    /// Returns whether the parent has delivered within `duration`. A first parent is trusted from
    /// its grant, so that an adopted leaf is not refused; a later one may itself be cut off.
    pub fn is_flowing(&self, now: Instant, duration: Duration) -> bool {
        self.get_working_parent().is_some_and(|parent| {
            now - parent.delivered_at < duration
                && (parent.delivered_chunk > 0 || self.newest_chunk == 0)
        })
    }

    /// Returns the path for the children of this peer, whose tag is `tag`.
    pub fn get_child_path(&self, tag: PeerTag) -> TreePath {
        self.parent
            .as_ref()
            .map(|parent| &parent.path)
            .unwrap_or(&TreePath::default())
            .append_tag(tag)
    }

    /// Takes `parent`, which advertised `distance` and holds the chunks up to `newest_chunk`.
    pub fn attach_parent(&mut self, parent: Parent, distance: Duration, newest_chunk: u32) {
        // Until it is measured, the lag is the parent's and that of a typical hop.
        self.lag = distance + HOP_PENALTY * 2 - HOP_PENALTY * parent.path.get_depth() as u64;
        self.available_chunk = newest_chunk;
        self.parent = Some(parent);
        self.had_parent = true;
        self.searching_since = None;
    }

    /// Records that the parent delivered `chunk`, `lag` after its publication.
    pub fn record_delivery(&mut self, now: Instant, chunk: u32, lag: Duration) {
        let Some(parent) = self.parent.as_mut().filter(|p| chunk > p.delivered_chunk) else {
            return;
        };
        if now - parent.delivered_at > STALL_GAP {
            parent.resumed_at = now;
        }
        parent.delivered_at = now;
        parent.delivered_chunk = chunk;
        self.available_chunk = self.available_chunk.max(chunk);
        self.lag = (self.lag * 3 + lag) / 4;
    }
}

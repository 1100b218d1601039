//! The peers that this one has a session with, and the control messages that wait for each.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::{Index, IndexMut};

use crate::link::LinkPath;
use crate::session::{PublicKey, SessionId};
use crate::wire::{Advertisement, Message, StripeSet};
use crate::{Duration, Instant};

/// Control bytes that may wait for one neighbour. With a report they fit one datagram.
const OUTBOX_CAPACITY: usize = 1100;
/// Bytes that an empty outbox keeps allocated.
const IDLE_OUTBOX_CAPACITY: usize = 64;
/// A neighbour may make this peer act on one rate-limited message per interval, on average.
const ACTION_INTERVAL: Duration = Duration::from_millis(25);
/// Actions that a neighbour may save up: enough to bid for every stripe and catch up.
const ACTION_BURST: u64 = 64;

/// The role of a neighbour, which its session key proves.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NeighbourKind {
    Publisher,
    Origin,
    Viewer,
}

/// The state of one session. The fields that every packet touches come first.
#[derive(Debug)]
#[repr(C)]
pub struct Neighbour {
    pub sent_at: Instant,
    pub received_at: Instant,
    /// When the outbox or a report must be sent, even without a block to carry it.
    flush_at: Instant,
    pub id: SessionId,
    /// Stripes that the neighbour receives from this peer.
    pub granted: StripeSet,
    /// Stripes that this peer receives from the neighbour.
    pub subscribed: StripeSet,
    /// Stripes that this peer has bid for at the neighbour.
    pub bidding: StripeSet,
    /// Stripes that the neighbour last reported as stalled.
    pub stalled: StripeSet,
    pub kind: NeighbourKind,
    pub is_connected: bool,
    /// The neighbour is removed once its outbox has left.
    pub is_closing: bool,
    /// When the next renewal or advertisement is due.
    pub renew_at: Instant,
    /// The session closes after this time, unless a subscription or a standby role keeps it.
    pub needed_until: Instant,
    pub path: LinkPath,
    outbox: Vec<u8>,

    pub key: PublicKey,
    pub advertisement: Advertisement,
    /// When the advertisement stops being current.
    pub advertisement_expires_at: Instant,
    /// Stripes not to bid for at the neighbour before `refusal_expires_at`.
    refused: StripeSet,
    refusal_expires_at: Instant,
    /// Times that a renewal is still to be repeated, one tick apart.
    pub release_repeat_count: u8,
    /// The stripes whose bids have timed out there, so that a grant may still arrive.
    pub expired_bids: StripeSet,
    /// The neighbour is not to become a parent before this time.
    pub excluded_until: Instant,
    /// Until when the neighbour gets no request: for the base layer, and for higher layers.
    pub declined_until: [Instant; 2],
    /// Whether the neighbour has cast its one vote on the type of this peer's NAT.
    pub has_reported_address: bool,
    /// The virtual time of the rate limit on actions.
    action_time: Instant,
}

impl Neighbour {
    pub fn new(now: Instant, id: SessionId, key: PublicKey, kind: NeighbourKind) -> Self {
        Self {
            sent_at: now,
            received_at: now,
            flush_at: Instant::NEVER,
            id,
            granted: StripeSet::EMPTY,
            subscribed: StripeSet::EMPTY,
            bidding: StripeSet::EMPTY,
            stalled: StripeSet::EMPTY,
            kind,
            is_connected: false,
            is_closing: false,
            renew_at: now,
            needed_until: now,
            path: LinkPath::default(),
            outbox: Vec::new(),
            key,
            advertisement: Advertisement::default(),
            advertisement_expires_at: now,
            refused: StripeSet::EMPTY,
            refusal_expires_at: now,
            release_repeat_count: 0,
            expired_bids: StripeSet::EMPTY,
            excluded_until: Instant::ZERO,
            declined_until: [Instant::ZERO; 2],
            has_reported_address: false,
            action_time: Instant::ZERO,
        }
    }

    /// Keeps the session open until `until` at least.
    pub fn keep_session_until(&mut self, until: Instant) {
        self.needed_until = self.needed_until.max(until);
    }

    /// Records that the neighbour refused `stripe` or did not answer, so that bids go elsewhere.
    pub fn record_refusal(&mut self, now: Instant, stripe: usize, backoff: Duration) {
        if now >= self.refusal_expires_at {
            self.refused = StripeSet::EMPTY;
        }
        self.refused.insert(stripe);
        self.refusal_expires_at = now + backoff;
    }

    /// Returns whether this peer may bid for `stripe` at the neighbour.
    pub fn is_biddable(&self, now: Instant, stripe: usize) -> bool {
        now >= self.excluded_until
            && !(self.subscribed | self.bidding).contains(stripe)
            && !(self.refused.contains(stripe) && now < self.refusal_expires_at)
    }

    /// Charges `cost` actions to the rate limit, and returns whether the neighbour is within it.
    pub fn charge_actions(&mut self, now: Instant, cost: u64) -> bool {
        let is_allowed = self.action_time <= now + ACTION_INTERVAL * ACTION_BURST;
        if is_allowed {
            self.action_time = self.action_time.max(now) + ACTION_INTERVAL * cost;
        }
        is_allowed
    }

    pub fn get_outbox_bytes(&self) -> usize {
        self.outbox.len()
    }

    /// Moves the waiting messages to `buffer`. The caller also sends any pending report.
    pub fn flush_outbox(&mut self, buffer: &mut Vec<u8>) {
        buffer.append(&mut self.outbox);
        self.outbox.shrink_to(IDLE_OUTBOX_CAPACITY);
        self.flush_at = Instant::NEVER;
    }

    /// Returns whether messages or a report are waiting.
    pub fn has_pending_control(&self) -> bool {
        self.flush_at != Instant::NEVER
    }
}

/// All neighbours, indexed by session.
#[derive(Debug, Default)]
pub struct Neighbours {
    slots: Vec<Option<Neighbour>>,
    count: usize,
    /// Flush deadlines. An entry is stale if the neighbour's `flush_at` differs from it.
    deadlines: BinaryHeap<Reverse<(Instant, u32)>>,
}

impl Neighbours {
    pub fn get_count(&self) -> usize {
        self.count
    }

    /// Returns one more than the highest index in use.
    pub fn get_slot_count(&self) -> usize {
        self.slots.len()
    }

    pub fn get_slot(&self, index: usize) -> Option<&Neighbour> {
        self.slots.get(index)?.as_ref()
    }

    pub fn get(&self, id: SessionId) -> Option<&Neighbour> {
        self.get_slot(id.get_index())
    }

    pub fn get_mut(&mut self, id: SessionId) -> Option<&mut Neighbour> {
        self.slots.get_mut(id.get_index())?.as_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Neighbour> {
        self.slots.iter().flatten()
    }

    pub fn insert(&mut self, neighbour: Neighbour) {
        let index = neighbour.id.get_index();
        if self.slots.len() <= index {
            self.slots.resize_with(index + 1, || None);
        }
        self.count += usize::from(self.slots[index].replace(neighbour).is_none());
    }

    pub fn remove(&mut self, id: SessionId) -> Option<Neighbour> {
        let neighbour = self.slots.get_mut(id.get_index())?.take()?;
        self.count -= 1;
        while self.slots.last().is_some_and(Option::is_none) {
            self.slots.pop();
        }
        Some(neighbour)
    }

    /// Queues `message`, to leave by `deadline` or with an earlier packet to the same neighbour.
    /// A message that overflows the outbox is dropped, as the network might drop it.
    pub fn send_message(&mut self, deadline: Instant, id: SessionId, message: &Message<'_>) {
        let outbox = &mut self[id].outbox;
        let length = outbox.len();
        message.encode(outbox);
        if outbox.len() > OUTBOX_CAPACITY {
            outbox.truncate(length);
        }
        self.schedule_flush(deadline, id);
    }

    /// Makes a control packet leave for `id` by `deadline`.
    pub fn schedule_flush(&mut self, deadline: Instant, id: SessionId) {
        let neighbour = &mut self[id];
        if neighbour.is_connected && deadline < neighbour.flush_at {
            neighbour.flush_at = deadline;
            self.deadlines.push(Reverse((deadline, id.get_index() as u32)));
        }
    }

    /// Returns a time at or before the next flush.
    pub fn get_flush_deadline(&self) -> Instant {
        self.deadlines.peek().map_or(Instant::NEVER, |Reverse((deadline, _))| *deadline)
    }

    /// Returns a neighbour whose flush is due.
    pub fn pop_due_flush(&mut self, now: Instant) -> Option<SessionId> {
        while self.get_flush_deadline() <= now {
            let Reverse((deadline, index)) = self.deadlines.pop()?;
            if let Some(neighbour) = self.get_slot(index as usize)
                && neighbour.flush_at == deadline
            {
                return Some(neighbour.id);
            }
        }
        None
    }
}

/// Parents, bids, children and transfers are removed with their neighbour, so their ids are valid.
impl Index<SessionId> for Neighbours {
    type Output = Neighbour;
    fn index(&self, id: SessionId) -> &Neighbour {
        self.get(id).expect("a stored session id has a neighbour")
    }
}

impl IndexMut<SessionId> for Neighbours {
    fn index_mut(&mut self, id: SessionId) -> &mut Neighbour {
        self.get_mut(id).expect("a stored session id has a neighbour")
    }
}

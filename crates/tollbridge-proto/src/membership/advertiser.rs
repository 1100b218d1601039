//! Which stripes a relay advertises, and when each of its children is told.

use crate::connection::{ConnectionTable, DueSessions, SessionTimers};
use crate::delivery::Availability;
use crate::parameters::{BASE_MISS_TIMEOUT, Deadlines, HEARTBEAT_INTERVAL};
use crate::session::SessionId;
use crate::stream::MAX_STRIPE_COUNT;
use crate::wire::{Advertisement, StripeSet};
use crate::{CHUNK_DURATION, Duration, Instant};

/// A stripe takes no further child when its lag exceeds this share of the horizon.
const MAX_LAG_SHARE: f64 = 0.55;

/// Holds the advertised stripes, and the timers of the advertisements to children.
#[derive(Debug)]
pub struct Advertiser {
    /// The lags and the subscribable stripes. The other fields have their defaults.
    stripes: Advertisement,
    heartbeats: SessionTimers,
    refreshes: SessionTimers,
    refresh_interval: Option<Duration>,
    /// When each stripe last took bids.
    subscribable_at: [Option<Instant>; MAX_STRIPE_COUNT],
}

impl Advertiser {
    /// With a `refresh_interval`, every child is advertised to that often, even while it gets media.
    pub fn new(refresh_interval: Option<Duration>) -> Self {
        Self {
            stripes: Advertisement::default(),
            heartbeats: SessionTimers::default(),
            refreshes: SessionTimers::default(),
            refresh_interval,
            subscribable_at: [None; MAX_STRIPE_COUNT],
        }
    }

    /// Returns an advertisement that has only the lags and the subscribable stripes.
    pub fn describe_stripes(&self) -> Advertisement {
        self.stripes.clone()
    }

    pub fn get_subscribable_stripes(&self) -> StripeSet {
        self.stripes.subscribable
    }

    /// Advertises the `held` stripes, and opens those to bids that are also `subscribable` and on
    /// time. Returns the stripes that it has closed to bids, whose children must be told at once.
    pub fn update_stripes(
        &mut self,
        deadlines: &Deadlines,
        availability: &Availability,
        held: StripeSet,
        subscribable: StripeSet,
    ) -> StripeSet {
        let previous = std::mem::take(&mut self.stripes).subscribable;
        for stripe in held.iter() {
            let Some(lag) = availability.get_lag(stripe, deadlines) else { continue };
            self.stripes.set_lag(stripe, lag);
            let max_lag = (deadlines.scale_horizon(MAX_LAG_SHARE))
                .min(availability.get_expected_lag(stripe) + CHUNK_DURATION);
            if subscribable.contains(stripe) && lag < max_lag {
                self.stripes.subscribable.insert(stripe);
            }
        }
        previous - self.stripes.subscribable
    }

    /// The same for a dormant peer, which advertises the expected lags of the `subscribable` stripes.
    /// It returns the opened stripes too, since no segment tells the children.
    pub fn update_dormant_stripes(
        &mut self,
        deadlines: &Deadlines,
        availability: &Availability,
        subscribable: StripeSet,
    ) -> StripeSet {
        let previous = std::mem::take(&mut self.stripes).subscribable;
        for stripe in subscribable.iter() {
            let lag = availability.get_expected_lag(stripe);
            if lag < deadlines.scale_horizon(MAX_LAG_SHARE) {
                self.stripes.set_lag(stripe, lag);
                self.stripes.subscribable.insert(stripe);
            }
        }
        (previous - self.stripes.subscribable) | (self.stripes.subscribable - previous)
    }

    /// Returns whether all neighbours must be told at once of a stripe that takes bids after it took
    /// none for [`BASE_MISS_TIMEOUT`]. With `has_free_slot`, the periodic advertisements would
    /// delay the stripe's spread at each hop. A base layer that has recovered is announced without
    /// one too, for the neighbours that the same failure has hit.
    pub fn poll_announcement(&mut self, now: Instant, has_free_slot: bool) -> bool {
        let mut is_due = false;
        for stripe in self.stripes.subscribable.iter() {
            is_due |= match self.subscribable_at[stripe].replace(now) {
                Some(time) => now - time > BASE_MISS_TIMEOUT && (has_free_slot || stripe == 0),
                None => has_free_slot,
            };
        }
        is_due
    }

    /// Starts the timers of `id`, which is sent an advertisement at `now`, unless they run already.
    pub fn add_child(&mut self, now: Instant, id: SessionId) {
        self.heartbeats.schedule_session(id, now + HEARTBEAT_INTERVAL);
        if let Some(interval) = self.refresh_interval {
            self.refreshes.schedule_session(id, now + interval);
        }
    }

    /// Stops the timers of `id`, which holds no stripe any more.
    pub fn remove_child(&mut self, id: SessionId) {
        self.heartbeats.remove_session(id);
        self.refreshes.remove_session(id);
    }

    /// Returns the children that have been sent nothing for [`HEARTBEAT_INTERVAL`].
    pub fn poll_heartbeats(&mut self, now: Instant, connections: &ConnectionTable) -> DueSessions {
        let mut due = self.heartbeats.take_due_sessions(now);
        due.retain(|id| {
            let Some(child) = connections.get(*id) else { return false };
            let remaining = HEARTBEAT_INTERVAL - child.get_idle_time(now);
            let is_idle = remaining == Duration::ZERO;
            let delay = if is_idle { HEARTBEAT_INTERVAL } else { remaining };
            self.heartbeats.schedule_session(*id, now + delay);
            is_idle
        });
        due
    }

    /// Returns the children whose periodic advertisement is due.
    pub fn poll_refreshes(&mut self, now: Instant) -> DueSessions {
        let Some(interval) = self.refresh_interval else { return DueSessions::new() };
        let due = self.refreshes.take_due_sessions(now);
        due.iter().for_each(|&id| self.refreshes.schedule_session(id, now + interval));
        due
    }
}

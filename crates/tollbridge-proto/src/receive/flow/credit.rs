//! Decides which layers the parents may push.

use crate::allocation::Credit;
use crate::delivery::RecoveryState;
use crate::parameters::count_fitting_layers;
use crate::stream::Layout;
use crate::{Bitrate, CHUNK_DURATION, Duration, Instant, LAYER_COUNT};

/// The layers above a request are paused when it has waited this long for the receive window.
const MAX_REQUEST_WAIT: Duration = Duration::from_millis(300);
/// A downlink that delivers nothing for longer than a chunk period has an outage.
const MAX_DOWNLINK_SILENCE: Duration = Duration::from_millis(250);
/// A queue of this delay pauses layers even if no overload has been measured.
const MAX_PUSH_QUEUE_DELAY: Duration = Duration::from_millis(150);
/// The pushes that continue in an overload leave the capacity to drain the queue in this time.
const DRAIN_DURATION: Duration = Duration::from_secs(1);
/// A layer resumes despite waiting requests if the capacity is this multiple of the pushes with it.
const RESUME_CAPACITY_FACTOR: f64 = 1.3;

/// Returns the number of layers whose pushes leave room in `capacity` for a backlog of requests.
pub fn count_resumable_layers(layout: &Layout, capacity: Bitrate) -> usize {
    count_fitting_layers(layout, capacity.scale_by(RESUME_CAPACITY_FACTOR.recip()))
}

/// What the estimator knows of the downlink.
#[derive(Debug, Clone, Copy)]
pub struct DownlinkState {
    pub capacity: Bitrate,
    /// The delay that the viewer's own packets cause.
    pub queue_delay: Duration,
    /// The time since the last packet from any neighbour.
    pub silence: Duration,
    pub is_congested: bool,
}

impl DownlinkState {
    /// Returns the number of layers that may be pushed, if the downlink is overloaded or silent.
    pub fn count_deliverable_layers(&self, layout: &Layout) -> Option<usize> {
        if self.silence > MAX_DOWNLINK_SILENCE {
            return Some(1);
        }
        (self.is_congested || self.queue_delay > MAX_PUSH_QUEUE_DELAY).then(|| {
            let bytes = self.capacity.get_transfer_bytes(DRAIN_DURATION - self.queue_delay);
            count_fitting_layers(layout, Bitrate::from_transfer(bytes, DRAIN_DURATION))
        })
    }
}

/// The state of the downlink and of the requests after one round of scheduling.
#[derive(Debug, Clone, Copy)]
pub struct CreditInput {
    /// The number of layers that the viewer receives.
    pub received_count: usize,
    /// The number of layers that the downlink carries, while it is overloaded or silent.
    pub deliverable_count: Option<usize>,
    /// The result of [`count_resumable_layers`].
    pub resumable_count: usize,
    /// The lowest layer with a request that waits for the receive window.
    pub blocked_layer: Option<usize>,
    /// Whether the downlink's queue exceeds its target.
    pub is_queued: bool,
    pub is_window_closed: bool,
    /// Whether another flow sustains a queue in the downlink, or a long one in the uplink.
    pub has_cross_traffic: bool,
    pub recovery: RecoveryState,
}

/// Pauses the pushes of the layers that the downlink cannot carry at present.
///
/// A paused layer keeps its subscriptions. Its segments are requested through the receive window,
/// the lowest layer first, so the playout delay absorbs a short drop in capacity.
#[derive(Debug, Default)]
pub struct CreditController {
    /// For each layer, since when a request for it or a lower layer has waited for the window.
    blocked_since: [Option<Instant>; LAYER_COUNT],
    /// The lowest paused layer, and the earliest time at which it resumes.
    pause: Option<(usize, Instant)>,
    has_base: bool,
}

impl CreditController {
    /// Returns the layers with credit. A layer resumes once none of its requests has waited for a
    /// chunk period.
    pub fn update_credit(&mut self, now: Instant, input: CreditInput) -> Credit {
        // Pushes of the base layer start once the backlog has been requested. They stop when they
        // do not pass the downlink's queue, so that the window bounds all media until it drains.
        // Another flow's queue does not drain, and requests would only add a round trip to it.
        self.has_base = match self.has_base {
            _ if input.has_cross_traffic && input.recovery != RecoveryState::Joining => true,
            true => !input.is_window_closed || input.recovery == RecoveryState::Flowing,
            false => {
                !input.is_window_closed
                    && input.blocked_layer != Some(0)
                    && input.recovery != RecoveryState::Joining
            }
        };
        // Enhancement requests wait for slow holders, unless the downlink lacks room for a paused layer.
        let lacks_room = self.pause.is_some_and(|(layer, _)| layer >= input.resumable_count);
        let blocked_layer = input.blocked_layer.filter(|&layer| layer == 0 || lacks_room);
        for (layer, since) in self.blocked_since.iter_mut().enumerate() {
            let is_blocked = blocked_layer.is_some_and(|blocked_layer| blocked_layer <= layer);
            *since = is_blocked.then(|| since.unwrap_or(now));
        }
        let unblocked_count = (self.blocked_since.iter())
            .position(|since| since.is_some_and(|since| now - since >= MAX_REQUEST_WAIT))
            .map(|layer| layer + 1);
        let resume_at = now + CHUNK_DURATION;
        if let Some(count) = input.deliverable_count.into_iter().chain(unblocked_count).min()
            && count < LAYER_COUNT
            && count <= self.get_layer_count()
        {
            self.pause = Some((count.max(1), resume_at));
        }
        if let Some((layer, min_resume_at)) = self.pause {
            if input.is_queued || self.blocked_since[layer].is_some() {
                self.pause = Some((layer, resume_at));
            } else if now >= min_resume_at {
                self.pause = (layer + 1 < input.received_count).then_some((layer + 1, resume_at));
            }
        }
        Credit { has_base: self.has_base, layer_count: self.get_layer_count() }
    }

    fn get_layer_count(&self) -> usize {
        self.pause.map_or(LAYER_COUNT, |(layer, _)| layer)
    }
}

//! How much may arrive: the window for requests, and the credit for pushes.

mod catch_up;
pub(super) mod collapse;
pub(super) mod credit;
mod overflow_detector;
pub(super) mod receive_window;
mod stale_blocks;

use self::catch_up::CatchUp;
use self::collapse::CollapseDetector;
use self::credit::{CreditController, CreditInput, DownlinkState, count_resumable_layers};
use self::overflow_detector::OverflowDetector;
use self::receive_window::{ReceiveWindow, compute_base_window_bytes};
use self::stale_blocks::StaleBlockDetector;
use super::requests::LinkState;
use crate::allocation::Credit;
use crate::delivery::{BaseLayer, RecoveryState};
use crate::link::{DownlinkEstimate, LinkEstimate};
use crate::parameters::{get_layers_wire_rate, get_stripe_wire_rate};
use crate::stream::Layout;
use crate::{Bitrate, Duration, Instant};

/// The least delay of a queue that only stale blocks show. It closes the receive window.
const MIN_STALE_QUEUE_DELAY: Duration = Duration::from_secs(1);

/// The link and the subscriptions in one round.
#[derive(Debug, Clone, Copy)]
pub struct FlowInput<'a> {
    pub now: Instant,
    pub link: &'a LinkEstimate,
    pub base: BaseLayer,
    pub layout: Layout,
    /// The number of layers that the viewer receives.
    pub received_count: usize,
    /// Whether the top layer fills the downlink while a lower layer is late.
    pub is_lower_layer_late: bool,
    /// Whether a working parent has credit for the base layer.
    pub is_base_pushed: bool,
}

impl FlowInput<'_> {
    /// Returns the number of layers below the top one, if that must yield the downlink to them.
    fn count_preferred_layers(&self) -> Option<usize> {
        self.is_lower_layer_late.then(|| self.received_count - 1)
    }
}

/// The controller's view of the downlink, as of the last update.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct FlowState {
    /// The delay in the downlink, with the part that another flow sustains.
    pub queue_delay: Duration,
    /// Whether the viewer's own queue exceeds its target.
    pub is_queued: bool,
    /// Whether that queue is so long that no answer is worth asking for.
    pub is_closed: bool,
    /// Whether the downlink has room for the base layer, and none for neighbours' control traffic.
    pub is_base_only: bool,
    /// Whether a backlog of the base layer is requested without pushes.
    pub is_catching_up: bool,
}

/// Keeps the downlink's queue short, and gives what the downlink carries to the lowest layers.
#[derive(Debug, Default)]
pub struct FlowController {
    window: ReceiveWindow,
    credit: CreditController,
    catch_up: CatchUp,
    collapse: CollapseDetector,
    overflow: OverflowDetector,
    stale_blocks: StaleBlockDetector,
    /// Whether the viewer's own packets have queued in the downlink for over a second.
    has_stale_queue: bool,
    /// [`DownlinkEstimate::gap_count`] in the last round.
    gap_count: u32,
}

impl FlowController {
    /// Forgets all but a collapse, when the viewer drops all of its subscriptions.
    pub fn reset_stripe_state(&mut self) {
        let collapse = std::mem::take(&mut self.collapse);
        *self = Self { collapse, gap_count: self.gap_count, ..Self::default() };
    }

    pub fn get_state(&self) -> FlowState {
        FlowState {
            queue_delay: self.window.get_queue_delay(),
            is_queued: self.window.is_queued(),
            is_closed: self.window.is_closed(),
            is_base_only: self.collapse.is_base_only(),
            is_catching_up: self.catch_up.is_active(),
        }
    }

    /// See [`ReceiveWindow::get_limit`].
    pub fn get_window_bytes(&self) -> Option<u64> {
        self.window.get_limit()
    }

    /// Returns whether the suppliers must pace their blocks, since bursts overflow the queue.
    pub fn needs_pacing(&self, now: Instant) -> bool {
        self.overflow.needs_pacing(now)
    }

    /// Returns the number of layers that may be pushed, if the downlink is overloaded or silent.
    pub fn count_deliverable_layers(
        &self,
        downlink: &DownlinkEstimate,
        layout: &Layout,
    ) -> Option<usize> {
        let state = DownlinkState {
            capacity: downlink.capacity,
            queue_delay: self.window.get_own_queue_delay(),
            silence: downlink.silence - downlink.delay_tolerance,
            is_congested: downlink.is_congested,
        };
        state.count_deliverable_layers(layout)
    }

    /// Records any block, whose chunk has `age` and whose packet has spent `queue_delay` in queues.
    pub fn record_arrival(&mut self, age: Duration, queue_delay: Duration) {
        self.stale_blocks.record_block(age, queue_delay);
    }

    /// Records a new block from a neighbour that was to send it.
    pub fn record_expected_block(&mut self) {
        self.overflow.record_block();
    }

    /// Records a verified segment that has held `window_bytes` of the window.
    pub fn record_completion(&mut self, window_bytes: u64) {
        self.window.record_completion(window_bytes);
    }

    /// Records that a round has requested `lost_block_count` blocks again.
    pub fn record_repairs(
        &mut self,
        now: Instant,
        downlink: &DownlinkEstimate,
        lost_block_count: u32,
    ) {
        self.overflow.record_queue_delay(now, downlink.queue_delay);
        let gap_count = downlink.gap_count.wrapping_sub(self.gap_count);
        self.gap_count = downlink.gap_count;
        // A long queue overflows by the mean rate, which pacing does not lower.
        if !self.window.is_queued() && !self.window.is_closed() {
            self.overflow.record_loss(now, lost_block_count, gap_count);
        }
    }

    /// Returns whether the downlink has just collapsed. `is_slow` says that its estimate barely
    /// holds the base layer.
    pub fn detect_collapse(
        &mut self,
        now: Instant,
        downlink: &DownlinkEstimate,
        is_slow: bool,
        base: BaseLayer,
        has_base_credit: bool,
    ) -> bool {
        let has_queue = self.window.is_queued() || self.window.is_closed();
        // No estimate ends a collapse before the base layer is pushed: uploads would delay its requests.
        let is_pulling = base.state == RecoveryState::Flowing && !has_base_credit;
        let is_in_collapse = self.collapse.is_base_only() && (base.is_recovering() || is_pulling);
        // Beside another flow, the estimate is only a lower bound.
        let is_slow = (is_in_collapse || is_slow) && !self.window.has_cross_traffic();
        let has_collapsed = self.collapse.record_downlink(is_slow, has_queue);
        let queue_delay = self.window.get_own_queue_delay();
        self.collapse.record_delay(now, queue_delay, downlink.has_delay_plateaus);
        has_collapsed
    }

    /// Adapts the window to what `pushed_rate` leaves of the downlink. `round_trip` is a typical
    /// neighbour's.
    pub fn update_window(
        &mut self,
        now: Instant,
        link: &LinkEstimate,
        pushed_rate: Bitrate,
        round_trip: Duration,
    ) {
        let DownlinkEstimate { capacity, queue_delay, cross_traffic_delay, .. } = link.downlink;
        self.has_stale_queue = self.stale_blocks.detect_queue(now, link.answer_lag)
            && !link.downlink.has_dominant_cross_traffic;
        let delays = match self.has_stale_queue {
            true => (queue_delay.max(MIN_STALE_QUEUE_DELAY), Duration::ZERO),
            false => (queue_delay, cross_traffic_delay),
        };
        self.window.update(delays, (capacity, capacity - pushed_rate), round_trip);
    }

    /// Closes the window if the downlink carries less than half of `pushed_count` layers.
    pub fn detect_overload(
        &mut self,
        downlink: &DownlinkEstimate,
        layout: &Layout,
        pushed_count: usize,
    ) {
        if pushed_count > 1
            && downlink.is_congested
            && downlink.capacity < get_layers_wire_rate(layout, pushed_count) / 2
        {
            self.window.record_overload();
        }
    }

    /// Starts to catch up if a burst has left several partial base segments on a collapsed downlink.
    pub fn detect_base_overflow(
        &mut self,
        now: Instant,
        count_partial_segments: impl FnOnce() -> usize,
    ) {
        if self.collapse.is_base_only()
            && !self.window.is_closed()
            && self.catch_up.is_due(count_partial_segments())
        {
            self.start_catch_up(now);
        }
    }

    /// Withdraws the base credit until the backlog has been requested.
    pub fn start_catch_up(&mut self, now: Instant) {
        self.credit = CreditController::default();
        self.catch_up.start(now);
    }

    /// Returns the limits on this round's requests, beside [`Self::get_window_bytes`].
    pub fn limit_requests(&self, input: &FlowInput<'_>) -> LinkState {
        let FlowInput { link, base, layout, .. } = *input;
        let is_full =
            self.window.is_closed() || self.collapse.is_base_only() || self.catch_up.is_active();
        LinkState {
            answer_lag: link.answer_lag,
            uplink_lag: link.uplink_lag,
            is_flowing: !base.is_silent() && !is_full && link.uplink_delay == Duration::ZERO,
            min_base_window_bytes: (!input.is_base_pushed)
                .then(|| self.compute_min_base_window_bytes(input)),
            end_stripe: (input.count_preferred_layers())
                .map(|count| layout.get_cumulative_stripe_count(count)),
            is_catching_up: self.is_catching_up(base),
            ..LinkState::default()
        }
    }

    /// Returns the layers that may be pushed after this round's requests, of which the lowest
    /// that waits for the window is for `blocked_stripe`.
    pub fn update_credit(
        &mut self,
        input: &FlowInput<'_>,
        blocked_stripe: Option<usize>,
    ) -> Credit {
        let FlowInput { now, link, base, layout, received_count, .. } = *input;
        let blocked_stripe = self.catch_up.take_start().then_some(0).or(blocked_stripe);
        let deliverable_count = self.count_deliverable_layers(&link.downlink, &layout);
        let credit_input = CreditInput {
            received_count,
            deliverable_count: (deliverable_count.into_iter())
                .chain(input.count_preferred_layers())
                .min(),
            resumable_count: count_resumable_layers(&layout, link.downlink.capacity),
            blocked_layer: blocked_stripe.map(|stripe| layout.get_layer(stripe)),
            is_queued: self.window.is_queued(),
            is_window_closed: self.window.is_closed(),
            has_cross_traffic: (self.window.has_cross_traffic() && !self.is_catching_up(base))
                || (link.has_standing_uplink_queue && !self.has_stale_queue),
            recovery: base.state,
        };
        let credit = self.credit.update_credit(now, credit_input);
        self.catch_up.record_credit(now, credit.has_base);
        credit
    }

    /// Once the base layer has stopped, its recovery needs several requests at a time.
    fn is_catching_up(&self, base: BaseLayer) -> bool {
        self.catch_up.is_active() && !base.is_silent()
    }

    /// Returns the window of a base layer that nobody pushes.
    fn compute_min_base_window_bytes(&self, input: &FlowInput<'_>) -> u64 {
        if self.is_catching_up(input.base) {
            // A window of one byte admits one request at a time.
            return 1;
        }
        let (rate, is_closed) = (get_stripe_wire_rate(&input.layout, 0), self.window.is_closed());
        let bytes = compute_base_window_bytes(input.base, rate, input.link.answer_lag, is_closed);
        // A gap behind a closed window may be an overflow, which a backlog would prolong.
        match is_closed && input.base.is_interrupted() {
            true => bytes,
            false => bytes.max(rate.get_transfer_bytes(self.collapse.get_pipeline_duration())),
        }
    }
}

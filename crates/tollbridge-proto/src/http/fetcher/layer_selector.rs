//! The number of layers that a viewer takes over HTTP where the overlay has no parents for them.

use crate::{Duration, Instant};

/// The time for which the overlay may fail to add a layer before HTTP supplies it.
const OVERLAY_TIMEOUT: Duration = Duration::from_secs(3);
/// A shortage has ended when the overlay has supplied all of the layers for this long.
const SHORTAGE_MEMORY: Duration = Duration::from_secs(10);
/// The time between two steps up, in which the rate of the new layer is measured.
const UPGRADE_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two steps down, in which the queue of the dropped layer drains.
const DOWNGRADE_INTERVAL: Duration = Duration::from_millis(800);
/// The wait after a step down. It doubles while steps up last less than [`TRIAL_DURATION`].
const MIN_BACKOFF: Duration = Duration::from_secs(2);
const MAX_BACKOFF: Duration = Duration::from_secs(32);
const TRIAL_DURATION: Duration = Duration::from_secs(6);

/// The limits on the layers at one moment. Each count is a number of layers.
#[derive(Debug, Clone, Copy)]
pub struct LayerLimits {
    /// What the operator pays for, the user allows and the publisher delivers.
    pub allowed_count: usize,
    /// What has a parent for every stripe.
    pub overlay_count: usize,
    /// What the downlink and the budget carry with a margin, and without one.
    pub upgrade_count: usize,
    pub sustainable_count: usize,
    /// Whether the downlink has room for a stripe that no neighbour offers at its value.
    pub has_unmet_need: bool,
    /// Whether the viewer has no session, which halves the wait for the overlay.
    pub is_isolated: bool,
}

/// Adds layers while the overlay is short of uplink, as far as the transfers keep up.
#[derive(Debug, Default)]
pub struct LayerSelector {
    /// The layers, and when the overlay last lacked one of them. Present during a shortage.
    shortage: Option<(usize, Instant)>,
    /// Grows while a need is unmet, shrinks otherwise, and restarts when the overlay adds a layer.
    unmet_duration: Duration,
    max_overlay_count: usize,
    updated_at: Option<Instant>,
    upgraded_at: Option<Instant>,
    downgraded_at: Option<Instant>,
    /// The layers before the last step down that followed a step up, and the wait for those.
    failed_count: usize,
    backoff: Duration,
}

impl LayerSelector {
    /// Returns the number of layers, or `None` while the overlay has enough uplink.
    pub fn get_layer_count(&self) -> Option<usize> {
        self.shortage.map(|(layer_count, _)| layer_count)
    }

    pub fn update_layers(&mut self, now: Instant, limits: LayerLimits) {
        let LayerLimits { allowed_count, overlay_count, upgrade_count, .. } = limits;
        let is_short = self.detect_shortage(now, limits);
        if is_short && self.shortage.is_none() {
            self.shortage = Some((overlay_count.max(1), now));
        }
        self.drop_layers(now, limits.sustainable_count);
        let Some((layer_count, short_at)) = &mut self.shortage else { return };
        *layer_count = (*layer_count).max(overlay_count).min(allowed_count).max(1);
        let backoff = if *layer_count + 1 < self.failed_count { MIN_BACKOFF } else { self.backoff };
        if *layer_count < allowed_count.min(upgrade_count)
            && get_age(now, self.downgraded_at) >= backoff
            && get_age(now, self.upgraded_at) >= UPGRADE_INTERVAL
        {
            // The measured rate of a small transfer is too vague for more than two layers.
            let step = if self.downgraded_at.is_none() { 2 } else { 1 };
            *layer_count = (*layer_count + step).min(allowed_count).min(upgrade_count);
            self.upgraded_at = Some(now);
        }
        if is_short || overlay_count < *layer_count {
            *short_at = now;
        }
        self.shortage.take_if(|(_, short_at)| now - *short_at >= SHORTAGE_MEMORY);
    }

    /// Steps down to `max_count` layers, unless the last step has not taken effect yet.
    pub fn drop_layers(&mut self, now: Instant, max_count: usize) {
        let Some((layer_count, _)) = &mut self.shortage else { return };
        if max_count.max(1) >= *layer_count || get_age(now, self.downgraded_at) < DOWNGRADE_INTERVAL
        {
            return;
        }
        if self.upgraded_at > self.downgraded_at {
            self.failed_count = *layer_count;
            let has_failed = get_age(now, self.upgraded_at) < TRIAL_DURATION;
            let backoff = if has_failed { self.backoff * 2 } else { self.backoff / 2 };
            self.backoff = backoff.clamp(MIN_BACKOFF, MAX_BACKOFF);
        }
        (*layer_count, self.downgraded_at) = (max_count.max(1), Some(now));
    }

    fn detect_shortage(&mut self, now: Instant, limits: LayerLimits) -> bool {
        let elapsed = now - self.updated_at.replace(now).unwrap_or(now);
        self.unmet_duration =
            match limits.has_unmet_need && limits.overlay_count < limits.allowed_count {
                _ if limits.overlay_count > self.max_overlay_count => Duration::ZERO,
                true => (self.unmet_duration + elapsed * (1 + u64::from(limits.is_isolated)))
                    .min(OVERLAY_TIMEOUT),
                false => self.unmet_duration - elapsed,
            };
        let earlier_count =
            if self.unmet_duration > Duration::ZERO { self.max_overlay_count } else { 0 };
        self.max_overlay_count = limits.overlay_count.max(earlier_count);
        self.unmet_duration == OVERLAY_TIMEOUT
    }
}

fn get_age(now: Instant, time: Option<Instant>) -> Duration {
    time.map_or(Duration::MAX, |time| now - time)
}

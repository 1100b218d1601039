//! The number of layers that a viewer completes over HTTP.

use crate::{Duration, Instant};

/// The time for which the overlay may fail to add a layer before HTTP supplies it.
const OVERLAY_TIMEOUT: Duration = Duration::from_secs(4);
/// The time between two steps up, in which the rate of the new layer is measured.
const UPGRADE_INTERVAL: Duration = Duration::from_millis(1_500);
/// The time between two steps down, in which the queue of the dropped layer drains.
const DOWNGRADE_INTERVAL: Duration = Duration::from_millis(600);
/// The wait after a step down. It doubles while upgrades last less than the maximum.
const MIN_BACKOFF: Duration = Duration::from_secs(1);
const MAX_BACKOFF: Duration = Duration::from_secs(16);

/// The limits on the layers at one moment. Each is a number of layers.
#[derive(Debug, Clone, Copy)]
pub struct LayerLimits {
    /// What the operator pays for, the user allows and the publisher delivers.
    pub allowed_count: usize,
    /// What the viewer receives from the overlay alone.
    pub overlay_count: usize,
    /// What the downlink and the budget carry with a margin, and without one.
    pub upgrade_count: usize,
    pub sustainable_count: usize,
}

/// Follows the overlay's layers, and exceeds them while the overlay adds no further one.
#[derive(Debug, Default)]
pub struct LayerSelector {
    layer_count: usize,
    overlay_count: usize,
    /// Since when the overlay has not added a layer that the downlink carries.
    short_since: Option<Instant>,
    upgraded_at: Option<Instant>,
    downgraded_at: Option<Instant>,
    backoff: Duration,
}

impl LayerSelector {
    pub fn get_layer_count(&self) -> usize {
        self.layer_count.max(1)
    }

    pub fn update_layers(&mut self, now: Instant, limits: LayerLimits) {
        let LayerLimits { allowed_count, overlay_count, upgrade_count, sustainable_count } = limits;
        self.layer_count = self.get_layer_count().min(allowed_count);
        if sustainable_count < self.layer_count {
            self.drop_layers(now, sustainable_count);
        }
        let has_progressed =
            overlay_count > std::mem::replace(&mut self.overlay_count, overlay_count);
        let is_short = !has_progressed && overlay_count < allowed_count.min(upgrade_count);
        self.short_since = is_short.then(|| self.short_since.unwrap_or(now));
        if get_age(now, self.downgraded_at) < self.backoff {
            return;
        }
        self.layer_count =
            self.layer_count.max(overlay_count.min(allowed_count).min(sustainable_count));
        if self.layer_count < allowed_count.min(upgrade_count)
            && self.short_since.is_some_and(|since| now - since >= OVERLAY_TIMEOUT)
            && get_age(now, self.upgraded_at) >= UPGRADE_INTERVAL
        {
            (self.layer_count, self.upgraded_at) = (self.get_layer_count() + 1, Some(now));
        }
    }

    /// Steps down to `layer_count`, unless the last step has not taken effect yet.
    pub fn drop_layers(&mut self, now: Instant, layer_count: usize) {
        if layer_count.max(1) >= self.layer_count
            || get_age(now, self.downgraded_at) < DOWNGRADE_INTERVAL
        {
            return;
        }
        let has_failed = self.upgraded_at > self.downgraded_at
            && get_age(now, self.upgraded_at) < MAX_BACKOFF / 4;
        self.backoff = if has_failed { self.backoff * 2 } else { self.backoff / 2 }
            .clamp(MIN_BACKOFF, MAX_BACKOFF);
        (self.layer_count, self.downgraded_at) = (layer_count, Some(now));
    }
}

fn get_age(now: Instant, time: Option<Instant>) -> Duration {
    time.map_or(Duration::MAX, |time| now - time)
}

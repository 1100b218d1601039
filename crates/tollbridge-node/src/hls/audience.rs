//! The players that have recently made a request, and the renditions that they watch.

use std::collections::HashSet;
use std::hash::{BuildHasher, Hash, RandomState};

use tollbridge_proto::{Duration, Instant};

use super::RENDITIONS;

/// Players are counted over this interval. A live player reloads its playlist every 2 s.
const COUNT_INTERVAL: Duration = Duration::from_secs(5);
const MAX_VIEWER_COUNT: usize = 100_000;
/// New segments of a rendition are encoded ahead of their requests for this long after the last.
const RENDITION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Audience {
    hasher: RandomState,
    viewers: HashSet<u64>,
    previous_count: usize,
    interval_start: Instant,
    watched_until: [Instant; RENDITIONS.len()],
}

impl Audience {
    /// Records that the player with the identity `viewer` has loaded a media playlist.
    pub fn record_viewer(&mut self, viewer: impl Hash) {
        if self.viewers.len() < MAX_VIEWER_COUNT {
            self.viewers.insert(self.hasher.hash_one(viewer));
        }
    }

    /// Records a request for the playlist of `rendition`, and returns whether that had no viewer.
    pub fn record_rendition(&mut self, now: Instant, rendition: usize) -> bool {
        std::mem::replace(&mut self.watched_until[rendition], now + RENDITION_TIMEOUT) <= now
    }

    pub fn count_viewers(&mut self, now: Instant) -> u32 {
        if now - self.interval_start >= COUNT_INTERVAL {
            (self.previous_count, self.interval_start) = (self.viewers.len(), now);
            self.viewers.clear();
        }
        self.previous_count.max(self.viewers.len()) as u32
    }

    pub fn iter_watched_renditions(&self, now: Instant) -> impl Iterator<Item = usize> {
        (0..RENDITIONS.len()).filter(move |&rendition| now < self.watched_until[rendition])
    }
}

//! Which missing segments are due, and the fewest requests that cover them.

use super::FetchInput;
use super::requests::RequestTable;
use crate::http::name::CHUNK_COUNTS;
use crate::http::{EpochRun, Part, SegmentRange};
use crate::parameters::Deadlines;
use crate::stream::{ChunkHeader, Layout, StripeMask};
use crate::wire::StripeSet;
use crate::{CHUNK_DURATION, Duration, Suite};

/// The age at which an origin holds all stripes of a chunk, which the publisher spreads over its
/// duration. Earlier requests would wait there, and so measure no rate.
const PUBLISHED_AGE: Duration = Duration::from_millis(350);
/// The shares of the horizon that are left of a segment when the overlay has had its time. A relay
/// fetches before its descendants do, and the base layer early enough for a second attempt.
const RELAYED_BASE_SLACK_SHARE: f64 = 0.6;
const BASE_SLACK_SHARE: f64 = 0.45;
const RELAYED_SLACK_SHARE: f64 = 0.4;
const ORPHAN_SLACK_SHARE: f64 = 0.3;
const PUSHED_SLACK_SHARE: f64 = 0.15;
/// A viewer without another path fetches this many chunks at a time.
const ISOLATED_CHUNK_COUNT: u32 = 2;
/// Four chunks share a request only up to this size, since a late response loses them all.
const MAX_SEGMENT_COUNT: u32 = 16;

/// One pass over the chunks between playout and publication.
pub struct Planner<'a, S: Suite> {
    pub input: &'a FetchInput<'a, S>,
    pub deadlines: Deadlines,
    pub requests: &'a RequestTable,
    pub sourced_stripes: StripeSet,
    pub runs: &'a [EpochRun],
    /// Whether a chunk beyond `runs` is expected to continue the last epoch.
    pub is_feed_live: bool,
    /// The least and the longest recent time from a request to the end of its response.
    pub latency: Duration,
    pub max_duration: Duration,
}

impl<S: Suite> Planner<'_, S> {
    /// Returns the next request for the base layer.
    pub fn plan_base(&self) -> Option<SegmentRange> {
        (self.get_first_chunk()..=self.deadlines.get_live_chunk())
            .filter(|&chunk| self.get_missing_mask(chunk, 1) != 0 && self.is_due(chunk, 0))
            .find_map(|chunk| self.group_chunks(chunk, Part::BASE, 1))
    }

    /// Returns whether a base segment will soon be due whose existence is unknown.
    pub fn lacks_state(&self, lead: Duration) -> bool {
        let chunk = self.deadlines.get_first_chunk_within(self.get_due_age(0) - lead);
        let chunk = chunk.saturating_sub(1);
        chunk >= self.get_first_chunk() && self.get_newest_chunk() < Some(chunk)
    }

    /// Returns the next request for the enhancements of `layer_count` layers. It skips what the
    /// player could not decode for lack of an earlier chunk.
    pub fn plan_enhancement(&self, layer_count: usize) -> Option<SegmentRange> {
        let store = self.input.stream.get_store();
        let mut decodable_count = self.input.decodable_layer_count;
        for chunk in self.deadlines.get_first_useful_chunk()..=self.deadlines.get_live_chunk() {
            let Some(header) = store.get_header(chunk) else {
                if self.get_missing_mask(chunk, 1) != 0 {
                    decodable_count = 0;
                }
                continue;
            };
            while decodable_count < layer_count && header.is_switch_point(decodable_count) {
                decodable_count += 1;
            }
            let layout = &header.layout;
            let stripe_count = layout.get_cumulative_stripe_count(decodable_count.min(layer_count));
            let missing_mask = self.get_missing_mask(chunk, get_mask(0..stripe_count) & !1);
            if missing_mask == 0 {
                continue;
            }
            if chunk < self.get_first_chunk() || self.deadlines.get_slack(chunk) < self.latency * 2
            {
                decodable_count = layout.get_layer(missing_mask.trailing_zeros() as usize);
                continue;
            }
            let range = (0..stripe_count)
                .filter(|&stripe| missing_mask >> stripe & 1 == 1 && self.is_due(chunk, stripe))
                .find_map(|stripe| {
                    let part = select_part(layout, stripe, missing_mask);
                    self.group_chunks(chunk, part, get_mask(part.get_stripes(layout)))
                });
            if range.is_some() {
                return range;
            }
        }
        None
    }

    /// Returns the oldest chunk that the viewer needs and a response can still deliver.
    fn get_first_chunk(&self) -> u32 {
        let max_age = self.deadlines.playout_delay - self.latency;
        let useful_chunk = self.deadlines.get_first_chunk_within(max_age);
        // A page decodes `start` until its playout begins.
        match self.input.stream.get_store().has_segment(useful_chunk.saturating_sub(1), 0) {
            true => useful_chunk,
            false => useful_chunk.max(self.input.first_chunk),
        }
    }

    /// Returns the newest chunk that is known to exist.
    fn get_newest_chunk(&self) -> Option<u32> {
        let held = self.input.stream.get_store().get_newest_header().map(|header| header.chunk);
        held.max(self.runs.last().map(|run| run.last_chunk))
    }

    /// Returns the age at which a missing segment of `stripe` is fetched.
    fn get_due_age(&self, stripe: usize) -> Duration {
        let min_age = PUBLISHED_AGE + CHUNK_DURATION * u64::from(ISOLATED_CHUNK_COUNT - 1);
        if self.input.is_isolated || self.sourced_stripes.contains(stripe) {
            return min_age;
        }
        let is_pushed = self.input.overlay.supplied_stripes.contains(stripe);
        let share = match (stripe, self.input.relayed_stripes.contains(stripe)) {
            (0, true) => RELAYED_BASE_SLACK_SHARE,
            (0, false) => BASE_SLACK_SHARE,
            (_, true) => RELAYED_SLACK_SHARE,
            (_, false) if is_pushed => PUSHED_SLACK_SHARE,
            (_, false) => ORPHAN_SLACK_SHARE,
        };
        // An early request for what a parent owes would mostly be a duplicate.
        let duration =
            if is_pushed { self.max_duration.min(self.latency * 2) } else { self.max_duration };
        (self.deadlines.playout_delay - self.deadlines.scale_horizon(share) - duration).max(min_age)
    }

    fn is_due(&self, chunk: u32, stripe: usize) -> bool {
        self.deadlines.get_age(chunk) >= self.get_due_age(stripe)
    }

    /// Returns the stripes of `mask` that are neither held nor requested for `chunk`.
    fn get_missing_mask(&self, chunk: u32, mask: StripeMask) -> StripeMask {
        let (stream, store) = (self.input.stream, self.input.stream.get_store());
        let missing_mask = mask & !store.get_complete_mask(chunk);
        if missing_mask == 0 {
            return 0;
        }
        let layout = store.get_header(chunk).map_or(stream.get_layout(), |header| header.layout);
        (self.requests.iter_requests().filter_map(|request| request.name.get_range()))
            .filter(|range| range.get_chunks().contains(&chunk))
            .fold(missing_mask, |mask, range| mask & !get_mask(range.part.get_stripes(&layout)))
    }

    /// Returns the epoch of `chunk`, if that is likely to exist.
    fn find_epoch(&self, chunk: u32) -> Option<u64> {
        let store = self.input.stream.get_store();
        let newest_header = store.get_newest_header();
        let run = self.runs.iter().find(|run| (run.first_chunk..=run.last_chunk).contains(&chunk));
        let held = store.get_header(chunk).map(|header| header.epoch.number);
        if held.is_some() || run.is_some() {
            return held.or(run.map(|run| run.epoch));
        }
        let last_run = self.runs.last();
        // While a state is overdue, a viewer whose base layer comes over HTTP continues its epoch.
        let is_continued = |header: &ChunkHeader| {
            !self.input.overlay.supplied_stripes.contains(0)
                && chunk <= header.chunk.saturating_add(ISOLATED_CHUNK_COUNT)
                && last_run.is_some_and(|run| run.last_chunk < header.chunk)
        };
        match newest_header {
            // The origin lacks this chunk, and holds later ones.
            _ if last_run.is_some_and(|run| chunk < run.last_chunk) => None,
            Some(header) if chunk < header.chunk => Some(header.epoch.number),
            Some(header)
                if header.is_last && last_run.is_none_or(|run| run.last_chunk <= header.chunk) =>
            {
                None
            }
            Some(header) if is_continued(header) => Some(header.epoch.number),
            _ => last_run.filter(|_| self.is_feed_live).map(|run| run.epoch),
        }
    }

    /// Returns the longest range from `chunk` in which `part`, whose stripes are `mask`, is missing.
    /// What a parent pushes is fetched one chunk at a time, since the next may still arrive.
    fn group_chunks(&self, chunk: u32, part: Part, mask: StripeMask) -> Option<SegmentRange> {
        let epoch = self.find_epoch(chunk)?;
        let is_pushed =
            self.input.overlay.supplied_stripes.iter().any(|stripe| mask >> stripe & 1 == 1);
        let is_included = |later: u32| {
            self.deadlines.get_age(later) >= PUBLISHED_AGE
                && (!is_pushed || self.is_due(later, mask.trailing_zeros() as usize))
                && self.get_missing_mask(later, mask) == mask
                && self.find_epoch(later) == Some(epoch)
        };
        let max_count = match part {
            Part::BASE => ISOLATED_CHUNK_COUNT,
            _ => (MAX_SEGMENT_COUNT / mask.count_ones()).max(ISOLATED_CHUNK_COUNT),
        };
        (CHUNK_COUNTS
            .into_iter()
            .filter(|&count| count <= max_count && chunk.is_multiple_of(count)))
        .map(|chunk_count| SegmentRange { epoch, first_chunk: chunk, chunk_count, part })
        .find(|range| {
            range.get_chunks().skip(1).all(is_included)
                && !self.requests.is_absent(self.input.now, range)
        })
    }
}

/// Returns the layers from that of `stripe` that are missing as a whole, or else `stripe` alone.
fn select_part(layout: &Layout, stripe: usize, missing_mask: StripeMask) -> Part {
    let first = layout.get_layer(stripe);
    let is_missing = |&layer: &usize| layout.get_stripe_mask(layer) & !missing_mask == 0;
    match (first..crate::LAYER_COUNT).take_while(is_missing).last() {
        Some(last) => Part::Layers { first: first as u8, last: last as u8 },
        None => Part::Stripe(stripe as u8),
    }
}

fn get_mask(stripes: std::ops::Range<usize>) -> StripeMask {
    ((1_u64 << stripes.end) - (1 << stripes.start)) as StripeMask
}

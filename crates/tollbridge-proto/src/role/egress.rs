//! What an origin's driver needs to serve the stream outside the overlay, as over HLS.

use std::sync::Arc;

use super::{Peer, RoleState};
use crate::link::LinkLoad;
use crate::parameters::get_layers_wire_rate;
use crate::stream::{ChunkHeader, Layout, Segment};
use crate::{Bitrate, Duration, Instant, LAYER_COUNT, MeshReport, PlaylistReport, Suite};

const MAX_IDLE_QUEUE_DELAY: Duration = Duration::from_millis(20);
/// After congestion, the measured budget of a busy origin replaces the user's limit for this long.
const CONGESTION_MEMORY: Duration = Duration::from_secs(60);
/// An origin without the feed hears from each reachable server several times within this duration.
const MAX_SERVER_SILENCE: Duration = Duration::from_secs(2);
/// The inverse of the share of the user's limit that admission leaves to no child.
const FILE_RESERVE_DIVISOR: u64 = 64;
/// The inverse of the share of the uplink for which enhancements over HTTP displace the overlay's.
const MEDIA_SHARE_DIVISOR: u64 = 8;
/// The copies of the stream that a CDN may need of one origin, since viewers request several ranges.
const CDN_COPY_COUNT: u64 = 4;

/// The traffic that an origin sends outside the overlay.
#[derive(Debug, Clone, Copy, Default)]
pub struct Egress {
    /// The recent send rate.
    pub rate: Bitrate,
    /// The send rate since the last update, which the overlay's packets yield of the user's limit.
    pub current_rate: Bitrate,
    /// Whether its clients need more than the allowance.
    pub is_in_demand: bool,
}

/// The rate at which an origin with an upload limit may send the files of its pages.
#[derive(Debug, Clone, Copy)]
pub struct FileAllowance {
    /// The whole rate.
    pub rate: Bitrate,
    /// The part that remains at a full origin, whose new viewers can still play from relays.
    pub reserved_rate: Bitrate,
}

/// The rates at which an origin may send segments over HTTP.
#[derive(Debug, Clone, Copy)]
pub struct MediaAllowance {
    /// The whole rate.
    pub rate: Bitrate,
    /// While all responses together exceed this rate, only the base layer is sent.
    pub enhancement_rate: Bitrate,
    /// The stream's current layout.
    pub layout: Layout,
}

/// Whether an origin's link has recently carried less than was sent.
#[derive(Debug, Default)]
pub struct CongestionHistory {
    peak_capacity: Bitrate,
    expires_at: Instant,
    /// The user's limit, or the measured uplink while that is more than a lower bound.
    known_capacity: Option<Bitrate>,
}

impl CongestionHistory {
    /// Returns whether there was congestion. A link without a queue shows it by a falling `capacity`.
    fn update_state(&mut self, now: Instant, has_queue: bool, capacity: Bitrate) -> bool {
        self.peak_capacity = self.peak_capacity.max(capacity);
        if has_queue || capacity < self.peak_capacity * 2 / 3 {
            (self.peak_capacity, self.expires_at) = (capacity, now + CONGESTION_MEMORY);
        }
        now < self.expires_at
    }
}

impl Egress {
    /// Takes the rate from the user's limit. The measured uplink shows it as cross traffic.
    pub(super) fn adjust_load(self, load: LinkLoad) -> LinkLoad {
        LinkLoad {
            is_in_demand: load.is_in_demand || self.is_in_demand,
            max_upload: load.max_upload.map(|limit| limit - self.rate),
            ..load
        }
    }
}

impl<S: Suite> Peer<S> {
    /// Returns the header of the newest verified chunk.
    pub fn get_newest_header(&self) -> Option<ChunkHeader> {
        self.stream.get_store().get_newest_header().copied()
    }

    /// At an origin, returns whether the broadcast has ended.
    pub fn has_feed_ended(&self, now: Instant) -> bool {
        matches!(&self.role, RoleState::Origin(origin) if origin.has_feed_ended(now))
    }

    /// At an origin, returns whether it lacks the feed while another origin has it, or while it has
    /// lost its contact to the publishers and to the other origins during a broadcast.
    pub fn is_cut_off(&self, now: Instant) -> bool {
        let RoleState::Origin(origin) = &self.role else { return false };
        let pong = origin.feed.build_viewer_pong(&self.stream, now, Duration::ZERO);
        if !pong.is_feed_stalled || pong.other_feeds.iter().any(|other| other.has_feed) {
            return pong.is_feed_stalled;
        }
        let has_publisher = (origin.iter_publishers())
            .filter_map(|id| self.endpoint.get_connections().get(id))
            .any(|connection| connection.get_silence(now) < MAX_SERVER_SILENCE);
        let others = origin.feed.build_mesh_report(now, Duration::ZERO).origins;
        pong.newest_chunk > 0
            && !pong.has_ended
            && !has_publisher
            && others.iter().any(|other| !other.has_exited)
            && others.iter().all(|other| other.age > MAX_SERVER_SILENCE)
    }

    /// Returns whether a drain has started.
    pub fn is_draining(&self) -> bool {
        self.drain_deadline.is_some()
    }

    /// At an origin, sets the `playlist` that it reports to the others, and returns their reports.
    pub fn exchange_playlist_report(
        &mut self,
        now: Instant,
        playlist: Option<PlaylistReport>,
    ) -> MeshReport {
        let RoleState::Origin(origin) = &mut self.role else { return MeshReport::default() };
        origin.feed.exchange_playlist_report(now, playlist, self.endpoint.get_silence(now))
    }

    /// Returns the verified segments of the complete layers of `chunk`, in stripe order.
    pub fn list_complete_segments(&self, chunk: u32) -> Vec<Arc<Segment>> {
        let store = self.stream.get_store();
        let Some(base) = store.get_segment(chunk, 0) else { return Vec::new() };
        let layout = base.get_header().layout;
        let layer_count = layout.count_complete_layers(store.get_playable_mask(chunk));
        let stripes = 0..layout.get_cumulative_stripe_count(layer_count);
        stripes.filter_map(|stripe| store.get_segment(chunk, stripe).cloned()).collect()
    }

    /// At an origin, records `egress`, and returns the rate that it may have from now on.
    pub fn update_egress(&mut self, egress: Egress) -> Bitrate {
        let RoleState::Origin(origin) = &mut self.role else { return Bitrate::ZERO };
        let previous_rate = std::mem::replace(&mut origin.egress, egress).rate;
        self.endpoint.set_external_rate(egress.current_rate);
        let link = self.endpoint.get_link();
        let has_queue = link.get_uplink_queue_delay() >= MAX_IDLE_QUEUE_DELAY;
        let budget = self.endpoint.get_uplink_budget().admission_limit;
        let was_congested =
            origin.congestion.update_state(self.ticked_at, has_queue, link.get_uplink_capacity());
        // The overlay measures little more than it sends, so a budget is a lower bound while it is
        // half used, or has grown without congestion.
        let is_lower_bound = !was_congested || (!has_queue && origin.get_granted() * 2 < budget);
        let capacity = match self.endpoint.get_max_upload() {
            Some(limit) if is_lower_bound => limit,
            limit => (budget + previous_rate).min(limit.unwrap_or(Bitrate::MAX)),
        };
        origin.congestion.known_capacity =
            (!is_lower_bound || self.endpoint.get_max_upload().is_some()).then_some(capacity);
        compute_allowance(capacity, &self.stream.get_layout(), origin.count_base_children())
    }

    /// At an origin, returns what the segments over HTTP get beside `hls_rate`, as of the last
    /// [update](Self::update_egress). They have no limit until the user or congestion shows one.
    pub fn get_media_allowance(&self, hls_rate: Bitrate) -> Option<MediaAllowance> {
        let RoleState::Origin(origin) = &self.role else { return None };
        Some(compute_media_allowance(
            origin.congestion.known_capacity? - hls_rate,
            self.stream.get_layout(),
            (origin.count_base_children(), origin.get_granted()),
            origin.http_terms.cdn_layer_count > 0,
        ))
    }

    /// At an origin with an upload limit, returns what its pages' files get beside `media_rate`, which
    /// is that of HLS and of the segments over HTTP.
    pub fn get_file_allowance(&self, media_rate: Bitrate) -> Option<FileAllowance> {
        let RoleState::Origin(origin) = &self.role else { return None };
        let limit = self.endpoint.get_max_upload()?;
        let (remaining, layout) = (limit - media_rate, self.stream.get_layout());
        let spare_rate = compute_allowance(remaining, &layout, origin.count_base_children())
            .max((remaining - origin.get_granted()) / 2);
        let reserved_rate = limit / FILE_RESERVE_DIVISOR;
        Some(FileAllowance { rate: spare_rate.max(reserved_rate), reserved_rate })
    }
}

/// Returns half of what the base children and one copy of every stripe leave of `capacity`. New base
/// bids find room in the other half, and each grant lowers the allowance.
fn compute_allowance(capacity: Bitrate, layout: &Layout, base_child_count: u32) -> Bitrate {
    let base_rate = get_layers_wire_rate(layout, 1).scale_by(base_child_count.into());
    (capacity - base_rate - get_layers_wire_rate(layout, LAYER_COUNT)) / 2
}

/// The base layer ranks like HLS. Enhancements take what the overlay leaves idle, or a small share.
/// A CDN multiplies each byte more than a relay does, and supplies the children that it displaces, so
/// with one, even a full origin has a reserve.
fn compute_media_allowance(
    capacity: Bitrate,
    layout: Layout,
    (base_child_count, granted): (u32, Bitrate),
    has_cdn: bool,
) -> MediaAllowance {
    let spare_rate = compute_allowance(capacity, &layout, base_child_count);
    let share = capacity / MEDIA_SHARE_DIVISOR;
    let cdn_rate = share.max(get_layers_wire_rate(&layout, LAYER_COUNT) * CDN_COPY_COUNT);
    let reserved_rate = if has_cdn { cdn_rate.min(capacity / 2) } else { Bitrate::ZERO };
    // New bids find room in the last quarter.
    let min_rate = reserved_rate.max((capacity - granted) * 3 / 4);
    MediaAllowance {
        rate: spare_rate.max(min_rate),
        enhancement_rate: spare_rate.min(share).max(min_rate),
        layout,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn http_displaces_a_base_child_only_for_a_cdn_and_leaves_half_to_the_seeds() {
        let (capacity, layout) = (Bitrate::from_kbps(1_000_000), Layout::default());
        let full_count = (capacity.as_bps() / get_layers_wire_rate(&layout, 1).as_bps()) as u32;
        for (children, has_cdn, expected_mbps) in [
            ((0, Bitrate::ZERO), false, (750, 750)),
            ((0, capacity), false, (497, 125)),
            ((full_count, capacity), false, (0, 0)),
            ((full_count, capacity), true, (125, 125)),
        ] {
            let allowance = compute_media_allowance(capacity, layout, children, has_cdn);
            let [rate, enhancement_rate] =
                [allowance.rate, allowance.enhancement_rate].map(|rate| rate.as_kbps() / 1_000);
            assert_eq!((rate, enhancement_rate), expected_mbps, "{children:?}, {has_cdn}");
        }
    }

    #[test]
    fn queue_or_falling_capacity_counts_as_congestion_for_a_minute() {
        let mut history = CongestionHistory::default();
        for (seconds, has_queue, kbps, expected) in [
            (0, false, 2_000, false),
            (1, false, 30_000, false),
            (2, false, 25_000, false),
            (3, false, 15_000, true),
            (62, false, 15_000, true),
            (63, false, 15_000, false),
            (64, true, 15_000, true),
        ] {
            let now = Instant::ZERO + Duration::from_secs(seconds);
            assert_eq!(
                history.update_state(now, has_queue, Bitrate::from_kbps(kbps)),
                expected,
                "{seconds}"
            );
        }
    }

    /// Known issue: each base child lowers the allowance, whoever plays over HLS.
    #[test]
    #[should_panic(expected = "the HLS player loses its picture")]
    fn hls_player_keeps_the_lowest_rendition_while_base_children_join() {
        let (capacity, layout) = (Bitrate::from_kbps(100_000), Layout::default());
        let player_rate = Bitrate::from_kbps(1_000);
        let max_child_count =
            (capacity - player_rate).as_bps() / get_layers_wire_rate(&layout, 1).as_bps();
        let allowance = compute_allowance(capacity, &layout, max_child_count as u32);
        assert!(allowance >= player_rate, "the HLS player loses its picture");
    }

    #[test]
    fn allowance_ends_before_the_base_children_fill_the_uplink() {
        let (capacity, layout) = (Bitrate::from_kbps(100_000), Layout::default());
        assert!(compute_allowance(capacity, &layout, 0) > Bitrate::from_kbps(45_000));
        for child_count in 0..400 {
            let allowance = compute_allowance(capacity, &layout, child_count);
            let needed = get_layers_wire_rate(&layout, 1).scale_by(f64::from(child_count + 10));
            assert!(allowance == Bitrate::ZERO || needed + allowance <= capacity, "{child_count}");
        }
    }
}

//! Detects that another origin has, or may have, the newest segments that this one lacks, so that a
//! CDN can change to it.
//!
//! If no origin has them, the playlist of gaps stays available: players stop at an error.

use tollbridge_proto::{Duration, Instant, MeshReport, OriginReport, PlaylistReport};

use super::window::{
    LISTED_SEGMENT_COUNT, SEGMENT_CHUNK_COUNT, START_SEGMENT_COUNT, SegmentWindow,
};

/// The chunks of the segments that a live player has still to load.
const COMPARED_CHUNK_COUNT: u32 = (START_SEGMENT_COUNT as u32 + 1) * SEGMENT_CHUNK_COUNT;
/// The chunks of a whole playlist, with its unlisted segment.
const LISTED_CHUNK_COUNT: u32 = (LISTED_SEGMENT_COUNT as u32 + 1) * SEGMENT_CHUNK_COUNT;
/// An origin has answered this long after a pause of this one, if it can.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(4);
/// A longer interval between updates is a pause of this origin.
const MAX_UPDATE_INTERVAL: Duration = Duration::from_secs(2);
/// The last pong of an origin that has failed with the publisher is at most this long before the
/// first lost chunk. A publisher has stopped counting an origin that failed earlier.
const MAX_FAILURE_LEAD: Duration = Duration::from_millis(3_500);
/// A pong this long after the first lost chunk shows whether its origin has lost the feed too.
const STALL_DETECTION_TIME: Duration = Duration::from_secs(1);
/// An origin that has received no UDP packet for this long, not even a viewer's, takes itself for cut off.
const MAX_UDP_SILENCE: Duration = Duration::from_secs(15);
/// Every player has finished an ended playlist after this time.
const ENDED_PLAYLIST_DURATION: Duration = Duration::from_secs(90);

#[derive(Default)]
pub(super) struct IsolationDetector {
    updated_at: Instant,
    resumed_at: Instant,
    /// When the playlist last had no end.
    live_at: Instant,
    is_isolated: bool,
}

impl IsolationDetector {
    pub fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    /// Compares `window` with the other origins. `outage_age` is the age of its outage chunk.
    pub fn update_state(
        &mut self,
        now: Instant,
        window: &SegmentWindow,
        outage_age: Duration,
        mesh: &MeshReport,
    ) {
        if now - std::mem::replace(&mut self.updated_at, now) > MAX_UPDATE_INTERVAL {
            self.resumed_at = now;
        }
        let is_ended = window.is_ended();
        if !is_ended {
            self.live_at = now;
        }
        // A single gap is within promise 3, and costs a player less than an error. An isolated
        // origin waits until it has none, since a CDN returns at once.
        let tolerance = if is_ended || self.is_isolated { 0 } else { SEGMENT_CHUNK_COUNT as usize };
        self.is_isolated = window.build_report().is_some_and(|own| {
            let current_origins = || mesh.origins.iter().filter(|origin| origin.is_current);
            let playlists =
                || current_origins().filter_map(|origin| Some((origin, origin.playlist?)));
            // The gaps of an outage at every origin must not hide the difference before it.
            let last_media_chunk = (playlists()
                .filter(|(_, other)| other.timeline == own.timeline))
            .fold(own.last_media_chunk, |chunk, (_, other)| chunk.max(other.last_media_chunk));
            let is_behind =
                playlists().any(|(origin, other)| match other.timeline == own.timeline {
                    true => {
                        let count_chunks = |count| {
                            count_media_chunks([own, other], last_media_chunk, count, is_ended)
                        };
                        let [own_count, other_count] = count_chunks(COMPARED_CHUNK_COUNT);
                        // A CDN that returned would replace the segments that it has listed by gaps.
                        let lacks_earlier_segments =
                            self.is_isolated && other_count == own_count && {
                                let [own_count, other_count] = count_chunks(LISTED_CHUNK_COUNT);
                                other_count > own_count
                            };
                        other_count > own_count + tolerance || lacks_earlier_segments
                    }
                    false if origin.is_feed_stalled => {
                        let lead = own.idle_chunk_count.saturating_sub(other.idle_chunk_count);
                        is_ended && !window.is_live() && lead > COMPARED_CHUNK_COUNT
                    }
                    false => is_ended || count_gap_chunks(own) > tolerance,
                });
            let may_be_behind = match is_ended {
                true => {
                    let end_age = now - self.live_at;
                    let exited_count = (mesh.origins.iter())
                        .filter(|origin| {
                            origin.has_exited && origin.age <= end_age + MAX_FAILURE_LEAD
                        })
                        .count();
                    end_age > ENDED_PLAYLIST_DURATION
                        && mesh.fed_origin_count > 2 * current_origins().count() + 1 + exited_count
                }
                false => {
                    count_gap_chunks(own) > tolerance
                        && mesh.fed_origin_count > self.count_known_origins(now, outage_age, mesh)
                }
            };
            is_behind || may_be_behind
        });
    }

    /// Counts the origins that cannot have the lost chunks unnoticed: this one, those that answer,
    /// those that reported the outage before they fell silent, and one that fell silent with the
    /// feed, since it may have shared the publisher's host. A lasting silence of all UDP shows no such thing.
    fn count_known_origins(&self, now: Instant, outage_age: Duration, mesh: &MeshReport) -> usize {
        let (known, silent): (Vec<&OriginReport>, Vec<_>) =
            (mesh.origins.iter()).partition(|origin| {
                origin.is_current || (origin.is_feed_stalled && origin.age < outage_age)
            });
        let failure_ages = outage_age - STALL_DETECTION_TIME..=outage_age + MAX_FAILURE_LEAD;
        let has_failed_origin = now - self.resumed_at > ANSWER_TIMEOUT
            && mesh.udp_silence < MAX_UDP_SILENCE
            && silent.iter().any(|origin| failure_ages.contains(&origin.age));
        1 + known.len() + usize::from(has_failed_origin)
    }
}

/// Returns how many of the `count` chunks up to `last_media_chunk` each playlist has. The origin with
/// the most has no deficit, so one always serves. Live playlists are compared only as far as both reach.
fn count_media_chunks(
    [own, other]: [PlaylistReport; 2],
    last_media_chunk: u32,
    count: u32,
    is_ended: bool,
) -> [usize; 2] {
    let newest_chunk =
        if is_ended { last_media_chunk } else { last_media_chunk.min(own.last_chunk) };
    let last_chunk = if is_ended { newest_chunk } else { newest_chunk.min(other.last_chunk) };
    [own, other].map(|playlist| {
        let chunks = iter_newest_chunks(newest_chunk, count);
        chunks.filter(|&chunk| chunk <= last_chunk && has_chunk(playlist, chunk)).count()
    })
}

fn count_gap_chunks(playlist: PlaylistReport) -> usize {
    iter_newest_chunks(playlist.last_chunk, COMPARED_CHUNK_COUNT)
        .filter(|&chunk| !has_chunk(playlist, chunk))
        .count()
}

fn iter_newest_chunks(newest_chunk: u32, count: u32) -> impl Iterator<Item = u32> {
    newest_chunk.saturating_sub(count - 1)..=newest_chunk
}

fn has_chunk(playlist: PlaylistReport, chunk: u32) -> bool {
    chunk <= playlist.last_media_chunk
        && (playlist.media_mask)
            .checked_shr(
                playlist.last_media_chunk / SEGMENT_CHUNK_COUNT - chunk / SEGMENT_CHUNK_COUNT,
            )
            .is_some_and(|mask| mask & 1 == 1)
}

#[cfg(test)]
mod tests {
    use tollbridge_proto::stream::{Timeline, get_chunk_time};

    use super::super::tests::push_chunks;
    use super::*;

    /// Returns a window of the chunks before `end`, without the `lost` ranges.
    fn build_window(end: u32, lost: &[(u32, u32)]) -> SegmentWindow {
        let mut window = SegmentWindow::default();
        for chunk in 0..end {
            let is_lost = lost.iter().any(|&(first, end)| (first..end).contains(&chunk));
            push_chunks(&mut window, chunk..chunk + 1, (!is_lost).then_some(1));
        }
        window
    }

    fn build_ended_window(end: u32, lost: &[(u32, u32)]) -> SegmentWindow {
        let mut window = build_window(end, lost);
        window.end_playlist();
        window
    }

    fn report_current(window: &SegmentWindow) -> OriginReport {
        OriginReport {
            is_current: true,
            playlist: window.build_report(),
            ..report_silent(0, false)
        }
    }

    fn report_silent(age_s: u64, is_feed_stalled: bool) -> OriginReport {
        let age = Duration::from_secs(age_s);
        OriginReport { age, is_current: false, has_exited: false, is_feed_stalled, playlist: None }
    }

    /// Returns the result `uptime_s` after a pause.
    fn is_isolated_after(
        uptime_s: u64,
        window: &SegmentWindow,
        fed_origin_count: usize,
        origins: &[OriginReport],
    ) -> bool {
        let mut detector = IsolationDetector::default();
        let mesh = MeshReport { fed_origin_count, origins: origins.to_vec(), ..Default::default() };
        let outage_age =
            get_chunk_time(window.get_next_chunk().unwrap() - window.get_outage_chunk());
        for second in 10..=10 + uptime_s {
            let now = Instant::ZERO + Duration::from_secs(second);
            detector.update_state(now, window, outage_age, &mesh);
        }
        detector.is_isolated()
    }

    fn is_behind(own: &SegmentWindow, other: &SegmentWindow) -> bool {
        is_isolated_after(10, own, 2, &[report_current(other)])
    }

    #[test]
    fn origin_with_more_gaps_is_isolated_until_they_have_passed() {
        let mut detector = IsolationDetector::default();
        for end in (51..=551).step_by(10) {
            let (own, other) = (build_window(end, &[(50, 70)]), build_window(end + 10, &[]));
            let mesh = MeshReport {
                fed_origin_count: 2,
                origins: vec![report_current(&other)],
                ..Default::default()
            };
            detector.update_state(Instant::ZERO, &own, Duration::ZERO, &mesh);
            assert_eq!(detector.is_isolated(), (71..=521).contains(&end), "{end}");
            assert!(!is_behind(&other, &own), "{end}");
        }
    }

    #[test]
    fn origin_with_the_fewest_gaps_serves() {
        let [first, second, third] =
            [(60, 80), (80, 101), (60, 101)].map(|lost| build_window(101, &[lost]));
        assert!(!is_behind(&first, &second) && !is_behind(&second, &first));
        assert!(is_behind(&third, &first) && !is_behind(&third, &third));
    }

    #[test]
    fn ended_playlist_yields_to_a_longer_one_and_to_the_next_broadcast() {
        let ended = build_ended_window(105, &[]);
        for shorter in [build_ended_window(102, &[]), build_ended_window(105, &[(50, 105)])] {
            assert!(is_behind(&shorter, &ended) && !is_behind(&ended, &shorter));
        }
        let next = build_window(301, &[(0, 200)]);
        assert!(
            is_behind(&ended, &next) && !is_behind(&next, &ended) && !is_behind(&ended, &ended)
        );

        let mut origin = report_current(&build_window(51, &[]));
        origin.playlist.as_mut().unwrap().timeline = Timeline(7);
        assert!(is_isolated_after(10, &ended, 2, &[origin]));
        assert!(!is_isolated_after(10, &next, 2, &[origin]));
        assert!(!is_isolated_after(60, &ended, 2, &[]) && is_isolated_after(100, &ended, 2, &[]));
        assert!(!is_isolated_after(100, &ended, 3, &[report_current(&ended)]));
    }

    #[test]
    fn silent_origins_isolate_only_if_they_may_have_the_feed() {
        // The outage is 20 s old.
        let own = build_window(150, &[(50, 150)]);
        let [before, together, after] = [30, 21, 10].map(|age_s| report_silent(age_s, false));
        for (case, fed_origin_count, origins, expected) in [
            ("partition from the origins first", 3, vec![before; 2], true),
            ("partition from the only other origin first", 2, vec![before], true),
            ("partition from the publisher first", 3, vec![after; 2], true),
            ("partition from the publisher first, of two origins", 2, vec![after], true),
            ("partition of a pair", 4, vec![report_current(&own), together, together], true),
            ("crash of the origins first", 1, vec![before; 2], false),
            ("crash of the publisher first", 3, vec![report_silent(10, true); 2], false),
            ("crash of the publisher's host", 2, vec![together], false),
        ] {
            assert_eq!(is_isolated_after(10, &own, fed_origin_count, &origins), expected, "{case}");
        }
    }

    #[test]
    fn outage_of_one_segment_isolates_no_origin() {
        for end in 51..=121 {
            let (own, other) = (build_window(end, &[(52, 60)]), build_window(end, &[]));
            assert!(!is_behind(&own, &other), "{end}");
            assert!(!is_isolated_after(10, &own, 3, &[report_silent(30, false); 2]), "{end}");
        }
    }

    #[test]
    fn outage_at_every_origin_does_not_hide_an_earlier_deficit() {
        for (is_ended, end) in [(false, 241), (false, 901), (true, 241), (true, 901)] {
            let build = if is_ended { build_ended_window } else { build_window };
            let [own, other] = [50, 170].map(|first_lost| build(end, &[(first_lost, end)]));
            assert!(is_behind(&own, &other) && !is_behind(&other, &own), "{end}");
        }
    }

    #[test]
    fn ended_playlist_yields_to_a_next_broadcast_that_has_an_outage() {
        let mut ended = build_ended_window(105, &[]);
        push_chunks(&mut ended, 105..1_001, None);
        let next = build_window(1_001, &[(0, 200), (300, 1_001)]);
        for timeline in [Timeline::default(), Timeline(7)] {
            for (own, other, expected) in [(&ended, &next, true), (&next, &ended, false)] {
                let mut origin = OriginReport { is_feed_stalled: true, ..report_current(other) };
                origin.playlist.as_mut().unwrap().timeline = timeline;
                assert_eq!(is_isolated_after(10, own, 2, &[origin]), expected, "{timeline:?}");
            }
        }
    }

    #[test]
    fn origin_of_two_that_receives_no_udp_is_isolated() {
        let (own, outage_age) = (build_window(150, &[(50, 150)]), Duration::from_secs(20));
        for (udp_silence, expected) in [(outage_age, true), (Duration::from_secs(2), false)] {
            let mut detector = IsolationDetector::default();
            let origins = vec![report_silent(21, false)];
            let mesh = MeshReport { fed_origin_count: 2, origins, udp_silence };
            for second in 10..20 {
                let now = Instant::ZERO + Duration::from_secs(second);
                detector.update_state(now, &own, outage_age, &mesh);
            }
            assert_eq!(detector.is_isolated(), expected, "{udp_silence:?}");
        }
    }

    #[test]
    fn recovered_origin_serves_if_the_other_has_a_newer_gap() {
        let mut detector = IsolationDetector::default();
        for (end, lost, expected) in
            [(81, &[][..], true), (151, &[], true), (161, &[(152, 158)], false)]
        {
            let (own, other) = (build_window(end, &[(50, 80)]), build_window(end, lost));
            let origins = vec![report_current(&other)];
            let mesh = MeshReport { fed_origin_count: 2, origins, ..Default::default() };
            detector.update_state(Instant::ZERO, &own, Duration::ZERO, &mesh);
            assert_eq!(detector.is_isolated(), expected, "{end}");
        }
    }

    #[test]
    fn ended_playlist_stays_after_the_other_origin_has_exited() {
        let ended = build_ended_window(105, &[]);
        for (age_s, expected) in [(100, false), (300, true)] {
            let origin = OriginReport { has_exited: true, ..report_silent(age_s, true) };
            assert_eq!(is_isolated_after(100, &ended, 2, &[origin]), expected, "{age_s}");
        }
    }

    #[test]
    fn resumed_origin_waits_for_the_others() {
        let own = build_window(101, &[(50, 101)]);
        assert!(is_isolated_after(0, &own, 2, &[report_silent(11, false)]));
        assert!(!is_isolated_after(0, &own, 1, &[]));
    }
}

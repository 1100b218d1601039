//! Tests of the division of a downlink among several viewers.

use super::super::sharing::{QueueState, SharingDetector};
use super::{START, build_arrival};
use crate::link::Link;
use crate::link::path::Arrival;
use crate::{Bitrate, Duration, Instant};

struct Viewer {
    detector: SharingDetector,
    now: Instant,
    is_capped: bool,
}

impl Viewer {
    fn new() -> Self {
        Self { detector: SharingDetector::default(), now: START, is_capped: false }
    }

    /// Returns a viewer that has seen lasting loss, and then an empty queue.
    fn on_shared_link() -> Self {
        let mut viewer = Self::new();
        viewer.find_excess(1_000, 300, 2, 30);
        viewer.is_capped = true;
        viewer.find_excess(1_000, 0, 0, 1);
        assert!(viewer.detector.is_shared());
        viewer
    }

    /// Receives `kbps` of a link of 12 Mbit/s for `update_count` updates, with `lost_count` lost
    /// packets for each ten. Returns the index of the first update with an excess.
    fn find_excess(
        &mut self,
        kbps: u64,
        delay_ms: u64,
        lost_count: u8,
        update_count: usize,
    ) -> Option<usize> {
        let queue = QueueState {
            delay: Duration::from_millis(delay_ms),
            has_other_flows: delay_ms > 0,
            has_plateaus: false,
            capacity: Bitrate::from_kbps(12_000),
            is_capped: self.is_capped,
        };
        let run_update = |_| {
            self.now += Link::UPDATE_INTERVAL;
            for lost_count in [lost_count].into_iter().chain([0; 9]) {
                self.detector.handle_arrival(&Arrival { lost_count, ..build_arrival(1, delay_ms) });
            }
            self.detector.detect_excess(self.now, Bitrate::from_kbps(kbps), queue)
        };
        let results: Vec<_> = (0..update_count).map(run_update).collect();
        results.iter().position(|&is_excess| is_excess)
    }
}

#[test]
fn loss_of_one_round_trip_is_a_download_and_lasting_loss_is_not() {
    let mut viewer = Viewer::new();
    assert_eq!(viewer.find_excess(4_900, 600, 3, 6), None);
    assert_eq!(viewer.find_excess(4_900, 600, 0, 100), None);
    assert!(viewer.find_excess(4_900, 600, 1, 35).is_some());
}

#[test]
fn long_queue_of_a_download_leaves_two_thirds_and_then_one_third() {
    for (delay_ms, max_kbps) in [(500, 8_000), (1_000, 4_000)] {
        assert_eq!(Viewer::new().find_excess(max_kbps, delay_ms, 0, 50), None);
        assert_eq!(Viewer::new().find_excess(max_kbps + 1, delay_ms, 0, 50), Some(0));
    }
}

#[test]
fn fastest_viewer_of_a_shared_link_yields_first() {
    let update_indices =
        [2_800, 1_500, 400].map(|kbps| Viewer::on_shared_link().find_excess(kbps, 200, 0, 50));
    assert_eq!(update_indices, [Some(3), Some(6), None]);
}

#[test]
fn queue_that_returns_after_it_has_drained_under_a_cap_shows_other_viewers() {
    for (is_capped, drained_count, expected) in
        [(false, 40, false), (true, 10, false), (true, 40, true)]
    {
        let mut viewer = Viewer { is_capped, ..Viewer::new() };
        viewer.find_excess(1_500, 500, 0, 1);
        viewer.find_excess(1_500, 0, 0, drained_count);
        viewer.find_excess(1_500, 500, 0, 1);
        assert_eq!(viewer.detector.is_shared(), expected);
    }
}

#[test]
fn queue_that_outlasts_the_yielding_is_a_download() {
    let mut viewer = Viewer::on_shared_link();
    assert!(viewer.find_excess(1_500, 300, 0, 85).is_some());
    assert_eq!(viewer.find_excess(1_500, 300, 0, 50), None);
}

//! Tests of each component.

mod collapse;
mod credit;
mod download_scheduler;
mod flow;
mod planner;
mod receive_window;
mod receiver;
mod request_backoff;
mod shortage;
mod supplier_filter;

use proptest::prelude::*;

use crate::link::{DownlinkEstimate, LinkEstimate};
use crate::{Bitrate, Duration};

impl LinkEstimate {
    /// Creates the estimate of a link without queues, whose downlink has `kbps`.
    fn for_idle_link(kbps: u64) -> Self {
        let capacity = Bitrate::from_kbps(kbps);
        let downlink = DownlinkEstimate { capacity, upgrade_limit: capacity, ..Default::default() };
        Self { downlink, ..Self::default() }
    }
}

/// Generates any link, with a bias toward those on which most delays are zero.
impl Arbitrary for LinkEstimate {
    type Parameters = ();
    type Strategy = BoxedStrategy<Self>;

    fn arbitrary_with((): ()) -> Self::Strategy {
        let delay = prop_oneof![3 => Just(0), 1 => 0..3_000_u64].prop_map(Duration::from_millis);
        let kbps = prop_oneof![280..600_u64, 600..100_000_u64];
        let flags = prop::array::uniform5(prop::bool::weighted(0.2));
        (kbps, prop::array::uniform8(delay), flags)
            .prop_map(|(kbps, delays, flags)| {
                let capacity = Bitrate::from_kbps(kbps);
                let downlink = DownlinkEstimate {
                    capacity,
                    upgrade_limit: capacity,
                    subscription_cap: flags[0].then_some(capacity),
                    queue_delay: delays[0],
                    cross_traffic_delay: delays[1].min(delays[0]),
                    silence: delays[2],
                    delay_tolerance: delays[3],
                    gap_count: 0,
                    is_congested: flags[1],
                    has_delay_plateaus: flags[2],
                    has_dominant_cross_traffic: flags[3],
                };
                Self {
                    downlink,
                    answer_lag: delays[4],
                    uplink_lag: delays[5].min(delays[4]),
                    uplink_queue_delay: delays[6],
                    uplink_delay: delays[7],
                    has_standing_uplink_queue: flags[4],
                    question_idle_time: delays[2],
                    max_acknowledged_rate: None,
                }
            })
            .boxed()
    }
}

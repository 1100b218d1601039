//! Static audiences in which uplink is scarce, and the NATs decide how scarce each uplink is.
//!
//! The linear program lets a peer relay layers that it does not play. These audiences gain nothing
//! from that, so a protocol can reach their optimum.

use std::ops::Range;

use tollbridge_netem::Scenario;

const VIEWER_COUNT: usize = 200;
const JOIN_DURATION_S: u32 = 10;
const DURATION_S: u32 = 65;
/// From 30 s after the last join to the last chunks that are played before the end.
pub const SCORED_SECONDS: Range<u32> = JOIN_DURATION_S + 30..DURATION_S - 5;
const ORIGIN_COUNT: usize = 2;
/// The same as for 40,000 viewers on ten origins of 1 Gbit/s.
const ORIGIN_KBPS_PER_VIEWER: usize = 250;

/// About a third of these downlinks cannot hold the top layer.
const MIXED_DOWNLINK_KBPS: [u32; 2] = [1_500, 50_000];
const THREE_LAYER_DOWNLINK_KBPS: [u32; 2] = [2_000, 2_600];

/// The share of the viewers, and the ranges of their uplinks and downlinks in kbit/s.
type Class = (f64, [u32; 2], [u32; 2]);

/// One class per NAT kind.
pub struct Audience {
    pub name: &'static str,
    pub open: Class,
    pub cone: Class,
    pub symmetric: Class,
    /// Number of different duals among the viewers' uplinks.
    pub dual_count: usize,
}

/// Every uplink has a use, so all have one price.
pub const BALANCED: Audience = Audience {
    name: "balanced",
    open: (0.3, [1_000, 8_000], MIXED_DOWNLINK_KBPS),
    cone: (0.55, [500, 5_000], MIXED_DOWNLINK_KBPS),
    symmetric: (0.15, [500, 3_000], MIXED_DOWNLINK_KBPS),
    dual_count: 1,
};

/// The many symmetric viewers compete for little open uplink, which is dearer than all other.
pub const SCARCE_OPEN_UPLINK: Audience = Audience {
    name: "scarce open uplink",
    open: (0.25, [800, 2_400], MIXED_DOWNLINK_KBPS),
    cone: (0.3, [2_000, 10_000], MIXED_DOWNLINK_KBPS),
    symmetric: (0.45, [500, 900], MIXED_DOWNLINK_KBPS),
    dual_count: 2,
};

/// As above, and the few open viewers cannot use all the symmetric uplink, which is free.
pub const SURPLUS_SYMMETRIC_UPLINK: Audience = Audience {
    name: "surplus symmetric uplink",
    open: (0.1, [1_500, 6_000], THREE_LAYER_DOWNLINK_KBPS),
    cone: (0.45, [1_000, 4_500], MIXED_DOWNLINK_KBPS),
    symmetric: (0.45, [1_500, 5_000], MIXED_DOWNLINK_KBPS),
    dual_count: 3,
};

impl Audience {
    /// Links are constant and lossless.
    pub fn build_scenario(&self, seed: u64) -> Scenario {
        let classes = [("open", self.open), ("cone", self.cone), ("symmetric", self.symmetric)];
        let classes = classes.map(|(nat, (share, uplink_kbps, downlink_kbps))| {
            format!(
                "[[class]]
                name = '{nat}'
                nat = {{ {nat} = 1.0 }}
                share = {share}
                uplink_kbps = {uplink_kbps:?}
                downlink_kbps = {downlink_kbps:?}
                delay_ms = [5, 25]
                jitter_ms = 2
                loss = 0.0
                queue_ms = 200\n"
            )
        });
        let text = format!(
            "name = 'optimum'
            seed = {seed}
            duration_s = {DURATION_S}
            viewers = {VIEWER_COUNT}
            layer_kbps = [300, 700, 1400, 2600, 4500]
            core_delay_ms = [2, 15]
            origins = {{ count = {ORIGIN_COUNT}, uplink_kbps = {} }}
            event = [{{ at_s = 0, action = 'join', fraction = 1.0, over_s = {JOIN_DURATION_S} }}]
            {}",
            ORIGIN_KBPS_PER_VIEWER * VIEWER_COUNT / ORIGIN_COUNT,
            classes.concat(),
        );
        Scenario::parse_text(&text).expect("the scenario is valid")
    }
}

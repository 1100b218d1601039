//! The uplink that an origin leaves to HLS.

use tollbridge_proto::{Bitrate, Egress, ViewerLimits};

use crate::common::swarm::{ORIGIN, Swarm};

/// HLS answers 503 below 1 Mbit/s.
#[test]
fn first_children_leave_the_allowance_of_a_large_upload_limit() {
    let mut swarm = Swarm::new();
    let limits =
        ViewerLimits { max_upload: Some(Bitrate::from_kbps(900_000)), ..Default::default() };
    swarm.nodes[ORIGIN].peer.set_limits(swarm.now, limits);
    for _ in 0..2_000 {
        swarm.run_step();
        let kbps = swarm.nodes[ORIGIN].peer.update_egress(Egress::default()).as_kbps();
        assert!(kbps >= 1_000, "the first children reduce the allowance to {kbps} kbit/s");
    }
}

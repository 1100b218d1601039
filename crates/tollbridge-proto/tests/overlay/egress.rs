//! The uplink that an origin leaves to HLS, and the URLs of its CDN.

use tollbridge_proto::wire::Message;
use tollbridge_proto::{Bitrate, Egress, Instant, ViewerLimits};

use crate::common::swarm::{ORIGIN, Swarm, build_plaintext};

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

#[test]
fn files_get_half_of_what_busy_hls_leaves_of_the_upload_limit() {
    let (mut swarm, limit) = (Swarm::new(), Bitrate::from_kbps(50_000));
    let limits = ViewerLimits { max_upload: Some(limit), ..Default::default() };
    swarm.nodes[ORIGIN].peer.set_limits(swarm.now, limits);
    (0..500).for_each(|_| drop(swarm.run_step()));
    let origin = &mut swarm.nodes[ORIGIN].peer;
    let hls_rate = origin.update_egress(Egress::default());
    let file_rate = origin.get_file_allowance(hls_rate).unwrap().rate;
    assert!(hls_rate > limit * 2 / 5 && file_rate > limit / 5, "{hls_rate:?} and {file_rate:?}");
    assert!(hls_rate + file_rate <= limit * 3 / 4, "{hls_rate:?} and {file_rate:?}");
}

#[test]
fn viewer_takes_the_cdn_urls_of_its_origin_and_not_those_of_a_neighbour() {
    const VIEWER: usize = 2;
    let mut swarm = Swarm::new();
    swarm.nodes[ORIGIN].peer.set_cdn_urls("https://cdn.example/");
    for step in 0..500 {
        let message = Message::CdnUrls("https://neighbour.example/");
        swarm.send_plaintext(
            VIEWER,
            &build_plaintext(swarm.now - Instant::ZERO, step as u8, &message),
        );
        swarm.run_step();
    }
    assert_eq!(swarm.nodes[VIEWER].peer.get_cdn_urls(), Some("https://cdn.example/"));
}

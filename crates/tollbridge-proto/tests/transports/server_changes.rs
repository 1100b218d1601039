//! Relay servers and signed updates.

use tollbridge_proto::session::RelayCredential;
use tollbridge_proto::stream::SigningKey;
use tollbridge_proto::update::{SignedUpdate, StreamUpdate, UpdatedOrigin};
use tollbridge_proto::{Phase, StandardSuite};

use super::*;
use crate::network::{SIGNING_KEY, derive_public_key};

const UNIX_TIME: Duration = Duration::from_secs(1_800_000_000);

fn sign_update(revoked: &[RelayCredential]) -> SignedUpdate {
    let origin = UpdatedOrigin {
        key: derive_public_key(ORIGIN),
        address: "a:1".into(),
        resolved: Vec::new(),
    };
    let revoked_relays = revoked.iter().map(RelayCredential::get_id::<StandardSuite>).collect();
    let update = StreamUpdate { number: 1, origins: vec![origin], revoked_relays };
    update.sign::<StandardSuite>(&SIGNING_KEY).unwrap()
}

/// The relay's process ignores the state of its credential, as a modified one would.
#[test]
fn viewer_that_does_not_share_meets_only_a_relay_with_a_valid_credential() {
    let later = UNIX_TIME + Duration::from_secs(3_600);
    for (case, signing_key, expiry) in [
        ("valid", SIGNING_KEY, later),
        ("forged", SigningKey([8; 32]), later),
        ("expired", SIGNING_KEY, UNIX_TIME),
        ("revoked", SIGNING_KEY, later),
    ] {
        let mut network = Network::new();
        let credential = RelayCredential::issue::<StandardSuite>(&signing_key, expiry, [9; 32]);
        let origin = &mut network.nodes[ORIGIN].peer;
        let max_upload = Some(Bitrate::from_kbps(2_000));
        origin.set_limits(network.now, ViewerLimits { max_upload, ..ViewerLimits::default() });
        origin.set_unix_time(network.now, UNIX_TIME);
        if case == "revoked" {
            origin.restore_update(
                network.now,
                1,
                Some(sign_update(std::slice::from_ref(&credential))),
            );
        }
        let relay = network.add_node_with_token(Role::Relay, &[UDP], Some(credential.into_token()));
        network.nodes[relay].peer.restore_update(network.now, u64::MAX, None);
        let viewer = network.add_node(Role::Viewer, &[UDP]);
        let limits = ViewerLimits { is_servers_only: true, ..ViewerLimits::default() };
        network.nodes[viewer].peer.set_limits(network.now, limits);
        network.run_for(SETTLING_DURATION);

        let is_valid = case == "valid";
        assert_eq!(network.nodes[viewer].addressed.contains(&relay), is_valid, "{case}");
        assert_eq!(network.nodes[relay].addressed.contains(&viewer), is_valid, "{case}");
        assert_eq!(network.get_status(ORIGIN).relays.len(), usize::from(is_valid), "{case}");
        assert_eq!(network.get_status(relay).phase == Phase::Unauthorized, !is_valid, "{case}");
        assert_playback(&network, viewer, if is_valid { LAYER_COUNT } else { 1 });
    }
}

#[test]
fn update_passes_from_viewer_to_viewer_without_an_origin() {
    for transport in [UDP, CHANNEL] {
        let mut network = Network::new();
        network.nodes[ORIGIN].peer.restore_update(network.now, u64::MAX, None);
        let viewers = [(); 4].map(|()| network.add_node(Role::Viewer, &[transport]));
        network.run_for(Duration::from_secs(15));
        let update = sign_update(&[]);
        network.nodes[viewers[0]].peer.restore_update(network.now, 1, Some(update.clone()));
        network.run_for(Duration::from_secs(4));

        assert_eq!(network.nodes[ORIGIN].peer.get_update(), None);
        for &index in &viewers[1..] {
            let peer = &mut network.nodes[index].peer;
            assert_eq!([peer.poll_update(), peer.poll_update()], [Some(update.clone()), None]);
        }
    }
}

//! A viewer that may talk only to the operator's servers.

use super::*;

/// The time in which a change of the limits reaches the neighbours, and their offers expire.
const PROPAGATION_DURATION: Duration = Duration::from_millis(100);

/// Starts an origin whose uplink holds all layers about twice.
fn create_network() -> Network {
    let mut network = Network::new();
    let limits =
        ViewerLimits { max_upload: Some(Bitrate::from_kbps(2_600)), ..ViewerLimits::default() };
    network.nodes[ORIGIN].peer.set_limits(network.now, limits);
    network
}

fn set_servers_only(network: &mut Network, index: usize, is_servers_only: bool) {
    let limits = ViewerLimits { is_servers_only, ..ViewerLimits::default() };
    network.nodes[index].peer.set_limits(network.now, limits);
}

/// Returns the other viewers to which `index` has passed a datagram since `addressed` was cleared.
fn list_addressed_viewers(network: &Network, index: usize) -> Vec<usize> {
    network.nodes[index].addressed.iter().copied().filter(|&other| other > ORIGIN).collect()
}

#[test]
fn viewer_plays_and_no_other_viewer_learns_its_address() {
    for transport in [UDP, CHANNEL] {
        let mut network = create_network();
        let earlier = [(); 2].map(|()| network.add_node(Role::Viewer, &[transport]));
        network.run_for(Duration::from_secs(10));
        let viewer = network.add_node(Role::Viewer, &[transport]);
        set_servers_only(&mut network, viewer, true);
        network.run_for(Duration::from_secs(10));
        let later = [(); 2].map(|()| network.add_node(Role::Viewer, &[transport]));
        network.run_for(Duration::from_secs(25));

        assert_playback(&network, viewer, 1);
        assert_eq!(list_addressed_viewers(&network, viewer), [0; 0]);
        assert_eq!(network.nodes[viewer].sent_signal_count, 0);
        for other in earlier.into_iter().chain(later) {
            let addressed = list_addressed_viewers(&network, other);
            assert!(!addressed.is_empty() && !addressed.contains(&viewer), "{addressed:?}");
        }
    }
}

/// The delays cover the offers, signals and handshakes of a join, for the dialler and the dialled.
#[test]
fn withdrawal_at_any_time_ends_all_packets_to_viewers() {
    let udp_cases = (0..40).map(|step| (UDP, 10 * step));
    let channel_cases = (0..24).map(|step| (CHANNEL, 1_600 + 130 * step));
    let cases = udp_cases.chain(channel_cases).flat_map(|case| [(case, false), (case, true)]);
    for ((transport, delay_ms), is_dialled) in cases {
        let mut network = create_network();
        let relay = network.add_node(Role::Viewer, &[transport]);
        network.run_for(Duration::from_secs(6));
        let viewers = [(); 2].map(|()| network.add_node(Role::Viewer, &[transport]));
        network.run_for(Duration::from_millis(delay_ms));
        let viewer = if is_dialled { relay } else { viewers[0] };
        set_servers_only(&mut network, viewer, true);
        let signal_count = network.nodes[viewer].sent_signal_count;
        // The established sessions get the message that closes them.
        network.run_for(STEP);
        network.nodes[viewer].addressed.clear();
        network.run_for(Duration::from_secs(4));

        let case = format!("viewer {viewer} on {:?} after {delay_ms} ms", transport.id);
        assert_eq!(list_addressed_viewers(&network, viewer), [0; 0], "{case}");
        assert_eq!(network.nodes[viewer].sent_signal_count, signal_count, "{case}");
        assert_eq!(network.get_status(viewer).neighbour_count, 1, "{case}");
    }
}

#[test]
fn relay_that_withdraws_is_offered_no_more_and_its_children_play_on() {
    for transport in [UDP, CHANNEL] {
        let mut network = create_network();
        let viewers = [(); 3].map(|()| network.add_node(Role::Viewer, &[transport]));
        network.run_for(Duration::from_secs(25));
        let relay = *list_parents(&network, &viewers).last().unwrap();
        assert_ne!(relay, ORIGIN);
        set_servers_only(&mut network, relay, true);
        network.run_for(PROPAGATION_DURATION);
        let later = network.add_node(Role::Viewer, &[transport]);
        network.run_for(Duration::from_secs(20));

        viewers.into_iter().for_each(|index| assert_playback(&network, index, 1));
        assert!(!list_parents(&network, &viewers).contains(&relay));
        let addressed = list_addressed_viewers(&network, later);
        assert!(!addressed.is_empty() && !addressed.contains(&relay), "{addressed:?}");
    }
}

#[test]
fn consent_during_playback_starts_relaying_without_a_skip() {
    for transport in [UDP, CHANNEL] {
        let mut network = create_network();
        let viewers = [(); 3].map(|()| network.add_node(Role::Viewer, &[transport]));
        viewers.into_iter().for_each(|index| set_servers_only(&mut network, index, true));
        network.run_for(Duration::from_secs(15));
        assert_eq!(list_parents(&network, &viewers), [ORIGIN].into());
        viewers.into_iter().for_each(|index| set_servers_only(&mut network, index, false));
        network.run_for(SETTLING_DURATION);
        viewers.into_iter().for_each(|index| assert_playback(&network, index, LAYER_COUNT));
        assert_ne!(list_parents(&network, &viewers), [ORIGIN].into());
    }
}

#[test]
fn servers_only_viewers_leave_a_full_origin_to_the_base_layer_of_a_later_viewer() {
    let mut network = Network::new();
    let limits =
        ViewerLimits { max_upload: Some(Bitrate::from_kbps(900)), ..ViewerLimits::default() };
    network.nodes[ORIGIN].peer.set_limits(network.now, limits);
    let earlier = [(); 6].map(|()| network.add_node(Role::Viewer, &[UDP]));
    earlier.into_iter().for_each(|index| set_servers_only(&mut network, index, true));
    network.run_for(SETTLING_DURATION);
    let viewer = network.add_node(Role::Viewer, &[UDP]);
    let limits = ViewerLimits { relay: false, ..ViewerLimits::default() };
    network.nodes[viewer].peer.set_limits(network.now, limits);
    network.run_for(SETTLING_DURATION);
    assert_playback(&network, viewer, 1);
}

/// The relay's uplink is too small to outbid the leaf at the origin, and both lack the same layer.
#[test]
fn leaf_finds_a_small_relay_that_consents_after_its_join() {
    for origin_kbps in (1_900..=2_400).step_by(100) {
        let mut network = Network::new();
        network.layout = tollbridge_proto::stream::Layout::default();
        let max_upload = Some(Bitrate::from_kbps(origin_kbps));
        let limits = ViewerLimits { max_upload, ..ViewerLimits::default() };
        network.nodes[ORIGIN].peer.set_limits(network.now, limits);
        // Over UDP, the test of the relay's NAT would introduce the two.
        let relay = network.add_node(Role::Viewer, &[CHANNEL]);
        set_servers_only(&mut network, relay, true);
        network.run_for(Duration::from_secs(5));
        let leaf = network.add_node(Role::Viewer, &[UDP, CHANNEL]);
        let limits = ViewerLimits { relay: false, ..ViewerLimits::default() };
        network.nodes[leaf].peer.set_limits(network.now, limits);
        network.run_for(Duration::from_secs(10));
        network.nodes[relay].peer.set_fixed_budget(Some(Bitrate::from_kbps(750)));
        set_servers_only(&mut network, relay, false);
        network.run_for(Duration::from_secs(20));
        assert_eq!(list_addressed_viewers(&network, leaf), [relay], "{origin_kbps} kbit/s");
    }
}

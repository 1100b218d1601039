//! Origins with several addresses, or with a new one.

use tollbridge_proto::session::Contact;
use tollbridge_proto::{Bitrate, Duration, LAYER_COUNT, Phase, Role};

use crate::network::{Network, PUBLISHER_ROLE, build_contact, get_ipv6_locator, get_locator};

/// No node has an address from this index on.
const UNUSED_INDEX: usize = 100;

#[test]
fn publisher_feeds_within_2_s_ten_origins_whose_first_addresses_are_dead() {
    for dead_count in [1, 5] {
        let mut network = Network::new(10, 3);
        let list_contacts = |origin| {
            let dead_indices = (0..dead_count).map(move |index| UNUSED_INDEX + 10 * index + origin);
            dead_indices.chain([origin]).map(move |index| build_contact(origin, index))
        };
        network.descriptor.origins = (0..10).flat_map(list_contacts).collect();
        network.add_node(PUBLISHER_ROLE);
        network.run_for(2_000);
        let phases: Vec<_> = (0..10).map(|origin| network.get_phase(origin)).collect();
        assert_eq!(phases, [Phase::Live; 10], "dead_count={dead_count}");
    }
}

#[test]
fn feed_returns_within_2_s_at_a_second_address_when_the_first_fails() {
    let mut network = Network::new(1, 3);
    let indices = [UNUSED_INDEX, UNUSED_INDEX + 1];
    network.descriptor.origins = indices.map(|index| build_contact(0, index)).into();
    network.nodes[0].locators = vec![get_locator(indices[0])];
    let publisher = network.add_node(PUBLISHER_ROLE);
    network.run_for(5_000);
    assert_eq!(network.get_phase(0), Phase::Live);
    // The origin answers from an address that the publisher cannot hear until it is dialled anew.
    let dead_locator = get_locator(UNUSED_INDEX + 2);
    network.nodes[0].locators = vec![dead_locator, get_locator(indices[1])];
    network.nodes[publisher].blocked_source = Some(dead_locator);
    network.run_for(2_000);
    for _ in 0..100 {
        assert_eq!(network.get_phase(0), Phase::Live);
        network.run_for(50);
    }
}

#[test]
fn publisher_keeps_one_session_with_a_distant_origin_that_answers_at_every_address() {
    let mut network = Network::new(1, 3);
    let indices = UNUSED_INDEX..UNUSED_INDEX + 4;
    network.descriptor.origins = indices.clone().map(|index| build_contact(0, index)).collect();
    network.nodes[0].locators = indices.map(get_locator).collect();
    network.nodes[0].uplink_delay = Duration::from_millis(500);
    let publisher = network.add_node(PUBLISHER_ROLE);
    network.run_for(1_500);
    for _ in 0..200 {
        assert_eq!(network.get_status(publisher).neighbour_count, 1);
        network.run_for(50);
    }
    assert_eq!(network.get_phase(0), Phase::Live);
}

#[test]
fn publisher_follows_a_changed_record_once_the_new_address_answers() {
    let mut network = Network::new(1, 3);
    let publisher = network.add_node(PUBLISHER_ROLE);
    network.run_for(3_000);
    let contacts = vec![build_contact(0, network.nodes.len())];
    network.nodes[publisher].peer.set_origins(network.now, contacts);
    network.run_for(10_000);
    assert_eq!(network.get_phase(0), Phase::Live);
    let new_origin = network.add_node_with_key(Role::Origin, 0);
    network.run_for(2_000);
    assert_eq!(network.get_phase(new_origin), Phase::Live);
}

#[test]
fn viewer_with_a_cached_record_plays_while_the_record_changes_and_changes_back() {
    let mut network = Network::new(1, 3);
    let [publisher, viewer] = [PUBLISHER_ROLE, Role::Viewer].map(|role| network.add_node(role));
    network.run_for(10_000);
    let new_origin = network.add_node_with_key(Role::Origin, 0);
    // The first duration includes a rekey.
    for (address_index, duration_ms) in [(new_origin, 200_000), (0, 10_000)] {
        let contacts = vec![build_contact(0, address_index)];
        network.nodes[publisher].peer.set_origins(network.now, contacts);
        network.run_for(duration_ms);
        assert_eq!([0, new_origin, viewer].map(|index| network.get_phase(index)), [Phase::Live; 3]);
        assert_eq!(network.get_status(publisher).neighbour_count, 2);
        assert_eq!(network.get_status(viewer).counters.skipped_chunk_count, 0);
    }
}

#[test]
fn process_that_answers_at_its_old_and_new_address_gets_one_feed() {
    let mut network = Network::new(1, 3);
    let publisher = network.add_node(PUBLISHER_ROLE);
    network.run_for(3_000);
    network.nodes[0].locators.push(get_locator(UNUSED_INDEX));
    network.nodes[publisher].peer.set_origins(network.now, vec![build_contact(0, UNUSED_INDEX)]);
    network.run_for(10_000);
    assert_eq!(network.get_status(publisher).neighbour_count, 1);
    network.nodes[0].locators = vec![get_locator(UNUSED_INDEX)];
    network.run_for(3_000);
    assert_eq!(network.get_phase(0), Phase::Live);
}

#[test]
fn viewer_leaves_an_outdated_address_that_answers_without_the_feed() {
    let mut network = Network::new(1, 3);
    let nodes = [PUBLISHER_ROLE, Role::Viewer].map(|role| network.add_node(role));
    network.run_for(10_000);
    let contact = build_contact(0, network.add_node_with_key(Role::Origin, 0));
    for index in nodes {
        network.nodes[index].peer.set_origins(network.now, vec![contact]);
    }
    network.run_for(3_000);
    network.nodes[0].blocked_sender = Some(nodes[0]);
    network.run_for(10_000);
    let status = network.get_status(nodes[1]);
    let parent = status.stripes.first().map(|stripe| stripe.parent);
    assert_eq!(parent, Some(contact.locator.get_address()));
    assert_eq!((status.phase, status.counters.skipped_chunk_count), (Phase::Live, 0));
}

#[test]
fn viewers_leave_an_old_process_which_then_gets_only_the_base_layer_until_one_returns() {
    let mut network = Network::new(1, 3);
    let [publisher, viewer] = [PUBLISHER_ROLE, Role::Viewer].map(|role| network.add_node(role));
    let measure_feed_bytes = |network: &mut Network| {
        let sent_bytes = network.get_status(publisher).counters.sent.get_total();
        network.run_for(10_000);
        network.get_status(publisher).counters.sent.get_total() - sent_bytes
    };
    network.run_for(10_000);
    let single_feed_bytes = measure_feed_bytes(&mut network);
    let contact = build_contact(0, network.add_node_with_key(Role::Origin, 0));
    for index in [publisher, viewer] {
        network.nodes[index].peer.set_origins(network.now, vec![contact]);
    }
    network.nodes[viewer].outcomes.clear();
    network.run_for(200_000);
    let parent = network.get_status(viewer).stripes[0].parent;
    assert_eq!(parent, contact.locator.get_address());
    assert!(network.nodes[viewer].outcomes.iter().all(|outcome| *outcome == Ok(LAYER_COUNT)));
    // The base layer is a fifth of this feed.
    let feed_bytes = measure_feed_bytes(&mut network);
    assert!(feed_bytes < single_feed_bytes * 13 / 10, "{feed_bytes} of {single_feed_bytes} bytes");
    assert_eq!(network.get_status(publisher).feed.unwrap().delivered_layer_count, LAYER_COUNT);

    let cached_record_viewer = network.add_node(Role::Viewer);
    network.run_for(15_000);
    let outcomes = &network.nodes[cached_record_viewer].outcomes;
    assert!(outcomes.iter().all(Result::is_ok) && outcomes.len() > 60, "{outcomes:?}");
    assert_eq!(outcomes.last(), Some(&Ok(LAYER_COUNT)));
}

#[test]
fn dual_stack_viewer_and_viewer_of_the_other_family_meet_through_a_sole_origin() {
    let families = [get_locator, get_ipv6_locator];
    for (session_family, is_relay) in [(0, true), (1, true), (0, false), (1, false)] {
        let mut network = Network::new(1, 3);
        let key = network.descriptor.origins[0].key;
        network.nodes[0].locators = families.map(|get| get(0)).into();
        network.descriptor.origins = families.map(|get| Contact { key, locator: get(0) }).into();
        network.add_node(PUBLISHER_ROLE);
        let [dual_stack, single_stack] = [Role::Viewer; 2].map(|role| network.add_node(role));
        let [relay, leaf] =
            if is_relay { [dual_stack, single_stack] } else { [single_stack, dual_stack] };
        let get_other_locator = families[1 - session_family];
        network.nodes[dual_stack].locators = vec![families[session_family](dual_stack)];
        network.nodes[single_stack].locators = vec![get_other_locator(single_stack)];
        for index in [relay, leaf] {
            network.nodes[index].nat_filter = Some([].into());
        }
        network.nodes[leaf].peer.set_fixed_budget(Some(Bitrate::ZERO));
        network.run_for(5_000);
        network.nodes[dual_stack].locators.push(get_other_locator(dual_stack));
        // The origin has uplink for all layers of one viewer, and for the base layer of another.
        network.nodes[0].peer.set_fixed_budget(Some(Bitrate::from_kbps(1_500)));
        network.run_for(60_000);
        let context = format!("session_family={session_family}, is_relay={is_relay}");
        let relay_address = get_other_locator(relay).get_address();
        let status = network.get_status(leaf);
        assert!(status.stripes.iter().any(|stripe| stripe.parent == relay_address), "{context}");
        assert_eq!(status.played_layer_count, LAYER_COUNT, "{context}");
    }
}

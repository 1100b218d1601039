//! `tollbridge update`, with nodes that have started from the original descriptor.

use std::fs;

use tollbridge_node::files::Descriptor;
use tollbridge_proto::Phase;

use crate::harness::{NodeProcess, Stream, reserve_udp_port, wait_until};

fn load_descriptor(stream: &Stream, name: &str) -> Descriptor {
    Descriptor::load(stream.get_path(name).to_str().unwrap()).unwrap()
}

/// Starts a node with a state directory of its own, as on another host.
fn start_on_host(stream: &Stream, host: &str, arguments: &str) -> NodeProcess {
    let mut command = stream.build_command(arguments);
    command.env("XDG_STATE_HOME", stream.get_path(host));
    NodeProcess::start(command)
}

fn wait_for_new_chunks(viewer: &NodeProcess) {
    let expected = viewer.get_status().counters.played_chunk_count + 20;
    viewer.wait_for_status("chunks play", |status| status.counters.played_chunk_count >= expected);
}

#[test]
fn added_origin_gets_the_feed_and_replaces_the_only_one_also_after_restarts() {
    check_added_origin(false);
}

#[test]
fn added_origin_works_on_a_stream_with_tokens() {
    check_added_origin(true);
}

fn check_added_origin(requires_token: bool) {
    let stream =
        Stream::create(&["127.0.0.1"], if requires_token { "--require-token" } else { "" });
    fs::copy(stream.get_path("stream.toml"), stream.get_path("old.toml")).unwrap();
    let token = if requires_token { stream.issue_token() } else { String::new() };
    let start_clients = || {
        let viewer = start_on_host(&stream, "fan", &format!("view old.toml --token={token}"));
        (viewer, start_on_host(&stream, "studio", "publish old.toml --source synthetic"))
    };
    let mut first = start_on_host(&stream, "a", "origin old.toml --key origin-0.key");
    let (viewer, publisher) = start_clients();
    wait_for_new_chunks(&viewer);

    let reservation = reserve_udp_port();
    let address = format!("localhost:{}", reservation.local_addr().unwrap().port());
    let output = stream.run_successfully(&format!("update stream.toml --add-origin {address}"));
    assert_eq!(output, "origin-1.key\n");
    let added = start_on_host(&stream, "b", "origin stream.url --key origin-1.key");
    added.wait_for_status("the added origin is live", |status| status.phase == Phase::Live);
    for node in [&first, &publisher] {
        node.wait_for_status("it counts both", |status| status.audience.origin_count == 2);
        wait_until("its dashboard lists both", || node.get_text("/overview").1.contains(&address));
    }

    let removed_address = load_descriptor(&stream, "old.toml").origins[0].address.to_string();
    stream.run_successfully(&format!("update stream.toml --remove-origin {removed_address}"));
    assert_eq!(first.wait_for_exit().code(), Some(0));
    wait_for_new_chunks(&viewer);
    let number = load_descriptor(&stream, "stream.url").update_number;
    assert_eq!([&viewer, &publisher].map(|node| node.get_status().update_number), [number; 2]);
    let overview = publisher.get_text("/overview").1;
    assert!(!overview.contains(&removed_address), "{overview}");

    drop((viewer, publisher));
    let (viewer, _publisher) = start_clients();
    wait_for_new_chunks(&viewer);
}

#[test]
fn command_with_an_outdated_descriptor_undoes_nothing() {
    let stream = Stream::create(&["127.0.0.1"], "");
    fs::copy(stream.get_path("stream.toml"), stream.get_path("old.toml")).unwrap();
    let origin = start_on_host(&stream, "a", "origin old.toml --key origin-0.key");
    let reservations = [(); 2].map(|()| reserve_udp_port());
    let addresses = reservations.each_ref().map(|own| own.local_addr().unwrap().to_string());
    stream.run_successfully(&format!("update stream.toml --add-origin {}", addresses[0]));
    stream.run_successfully(&format!("update old.toml --add-origin {}", addresses[1]));
    let descriptor = load_descriptor(&stream, "old.toml");
    let added: Vec<_> = descriptor.origins[1..].iter().map(|own| own.address.to_string()).collect();
    assert_eq!(added, addresses);
    assert_eq!(origin.get_status().update_number, descriptor.update_number);

    // The origin restarts with the earlier of the two updates in its descriptor.
    wait_until("the update is stored", || {
        let path = fs::read_dir(stream.get_path("a/tollbridge")).into_iter().flatten().flatten();
        let mut texts = path.filter_map(|entry| fs::read_to_string(entry.path()).ok());
        texts.any(|text| Some(text.trim()) == descriptor.update.as_deref())
    });
    drop(origin);
    let origin = start_on_host(&stream, "a", "origin stream.toml --key origin-0.key");
    origin.wait_for_status("it has the later one", |s| s.update_number == descriptor.update_number);
}

#[test]
fn failed_delivery_from_an_outdated_descriptor_undoes_nothing() {
    let stream = Stream::create(&["127.0.0.1"], "");
    fs::copy(stream.get_path("stream.toml"), stream.get_path("old.toml")).unwrap();
    let reservation = reserve_udp_port();
    let address = reservation.local_addr().unwrap();
    stream.assert_failure(&format!("update stream.toml --add-origin {address}"), "has the update");
    stream.assert_failure("update old.toml", "no origin answers");

    let _origin = start_on_host(&stream, "a", "origin stream.toml --key origin-0.key");
    stream.run_successfully("update old.toml");
    let expected = load_descriptor(&stream, "stream.toml").origins;
    assert_eq!(load_descriptor(&stream, "old.toml").origins, expected);
}

#[test]
fn invalid_change_or_update_is_refused_and_changes_no_file() {
    let [stream, other] = [(); 2].map(|()| Stream::create(&["127.0.0.1"], ""));
    let _origin = stream.start_origin(0, "");
    stream.run_successfully("update stream.toml");
    let text = fs::read_to_string(stream.get_path("stream.toml")).unwrap();
    let descriptor = load_descriptor(&stream, "stream.toml");
    let (address, foreign_key) = (&descriptor.origins[0].address, other.get_path("signing.key"));
    for (flags, expected) in [
        (format!("--add-origin {address}"), "is already an origin"),
        (
            format!("--remove-origin {address} --add-origin 127.0.0.1:9"),
            "no running origin would remain",
        ),
        ("--remove-origin 127.0.0.1:9".into(), "127.0.0.1:9 is no origin"),
        ("--revoke-relay 12ab".into(), "neither a file nor an identifier"),
        (format!("--signing-key {}", foreign_key.display()), "does not match"),
    ] {
        stream.assert_failure(&format!("update stream.toml {flags}"), expected);
        assert_eq!(fs::read_to_string(stream.get_path("stream.toml")).unwrap(), text);
        assert!(!stream.get_path("origin-1.key").exists());
    }
    stream.assert_failure("update stream.url", "found a stream URL");

    other.assert_failure("update stream.toml --revoke-relay 0123456789abcdef", "no origin answers");
    let (own, foreign) =
        (descriptor.update.unwrap(), load_descriptor(&other, "stream.toml").update.unwrap());
    for (update, expected) in [
        (&own[..own.len() - 8], "update: the update is incomplete"),
        (&foreign, "not signed with this stream's"),
    ] {
        fs::write(stream.get_path("damaged.toml"), text.replace(&own, update)).unwrap();
        stream.assert_failure("view damaged.toml", expected);
    }
}

//! Host names, which each node resolves from a hosts file in its own mount namespace.

use std::fs;
use std::process::Command;

use tollbridge_node::files::Descriptor;

use crate::harness::{NodeProcess, Stream};

const MOUNT_SCRIPT: &str = "mount --bind hosts /etc/hosts && \
    mount --bind nsswitch.conf /etc/nsswitch.conf && exec \"$@\"";

#[test]
fn nodes_wait_for_an_origin_name_and_follow_it_to_a_new_address() {
    let Some(stream) = create_stream(&["origin.test"]) else { return };
    let descriptor = Descriptor::load(stream.get_path("stream.toml").to_str().unwrap()).unwrap();
    let port = descriptor.origins[0].address.get_port();
    let _publisher = start_node(&stream, "publish stream.toml --source synthetic");
    let viewer = start_node(&stream, "view stream.toml");
    for (ip, hosts) in [
        ("127.0.0.2", "127.0.0.2 origin.test\n"),
        ("[::1]", "::1 origin.test\n"),
        // Nothing listens at the first address.
        ("127.0.0.4", "127.0.0.3 origin.test\n127.0.0.4 origin.test\n"),
    ] {
        let arguments = format!("origin stream.toml --key origin-0.key --listen {ip}:{port}");
        let _origin = start_node(&stream, &arguments);
        fs::write(stream.get_path("hosts"), hosts).unwrap();
        viewer.wait_for_status(&format!("the viewer plays from {ip}"), |status| {
            let parent = status.stripes.first().map(|stripe| stripe.parent.to_string());
            parent == Some(format!("{ip}:{port}")) && status.base_age_ms.is_some_and(|ms| ms < 500)
        });
    }
}

#[test]
fn listening_address_may_be_a_name_which_requests_may_then_use() {
    let Some(stream) = create_stream(&["origin.test"]) else { return };
    fs::write(stream.get_path("hosts"), "::1 tv.test\n127.0.0.5 tv.test\n").unwrap();
    let viewer = start_node(&stream, "view stream.toml --http tv.test:0 --listen tv.test:0");
    assert!(viewer.http_address.starts_with("127.0.0.5:"), "{}", viewer.http_address);
    assert_eq!(viewer.send_request("GET", "/status", &[("host", "tv.test")], "").status(), 200);
    let output = build_command(&stream, "view stream.toml --http absent.test:0").output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("--http: cannot listen on absent.test:0"), "{message}");
}

#[test]
fn origin_whose_name_does_not_resolve_is_missing_until_it_does() {
    let Some(stream) = create_stream(&["127.0.0.1", "origin.test"]) else { return };
    let origins = [0, 1]
        .map(|index| start_node(&stream, &format!("origin stream.toml --key origin-{index}.key")));
    let publisher = start_node(&stream, "publish stream.toml --source synthetic");
    for (hosts, expected) in [("", (1, 1)), ("127.0.0.1 origin.test\n", (2, 0))] {
        fs::write(stream.get_path("hosts"), hosts).unwrap();
        for node in [&publisher, &origins[0]] {
            node.wait_for_status(&format!("the coverage is {expected:?}"), |status| {
                (status.audience.origin_count, status.audience.missing_origin_count) == expected
            });
        }
    }
}

/// Returns a stream in which no name of `hosts` resolves, or `None` if this user may not create
/// mount namespaces.
fn create_stream(hosts: &[&str]) -> Option<Stream> {
    let stream = Stream::create(hosts, "");
    fs::write(stream.get_path("hosts"), "").unwrap();
    fs::write(stream.get_path("nsswitch.conf"), "hosts: files\n").unwrap();
    // The probe does not run the program, so that a fault of the program cannot skip a test.
    let output = build_namespace_command(&stream).arg("true").output().unwrap();
    if !output.status.success() {
        eprintln!("skipped: {}", String::from_utf8_lossy(&output.stderr));
    }
    output.status.success().then_some(stream)
}

fn start_node(stream: &Stream, arguments: &str) -> NodeProcess {
    NodeProcess::start(build_command(stream, arguments))
}

/// Returns a command that runs its further arguments with the stream's hosts file.
fn build_namespace_command(stream: &Stream) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", MOUNT_SCRIPT, "sh"]);
    command.current_dir(stream.get_path(""));
    command
}

fn build_command(stream: &Stream, arguments: &str) -> Command {
    let inner = stream.build_command(arguments);
    let mut command = build_namespace_command(stream);
    command.arg(inner.get_program()).args(inner.get_args());
    command.envs(inner.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.env("RESOLV_MULTI", "on");
    command
}

//! What clients without a token can take from an origin.

use std::fs::{self, File};
use std::io::{BufRead, Read};
use std::net::{TcpStream, UdpSocket};
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{NodeProcess, Stream, TIMEOUT};

#[test]
fn public_connections_leave_descriptors_for_requests_and_state_files() {
    const FILE_LIMIT: usize = 256;
    let stream = Stream::create(&["127.0.0.1"], "--require-token");
    let inner = stream.build_command("origin stream.toml --key origin-0.key --public 127.0.0.1:0");
    let mut command = Command::new("prlimit");
    command.arg(format!("--nofile={FILE_LIMIT}")).arg(inner.get_program()).args(inner.get_args());
    command.envs(inner.get_envs().map(|(name, value)| (name, value.unwrap())));
    command.current_dir(stream.get_path(""));
    let (mut origin, mut url) = (NodeProcess::start(command), String::new());
    origin.stdout.read_line(&mut url).unwrap();
    let connect = |_| TcpStream::connect(url.split('/').nth(2).unwrap()).unwrap();
    let connections: Vec<_> = (0..FILE_LIMIT).map(connect).collect();

    let (mut last_connection, mut response) = (connections.last().unwrap(), String::new());
    last_connection.set_read_timeout(Some(TIMEOUT)).unwrap();
    last_connection.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 503"), "{response:?}");
    let token = stream.issue_token();
    assert_eq!(origin.send_request("POST", "/tokens/revoke", &[], &token).status(), 200);
}

#[test]
fn malformed_stun_request_logs_nothing() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let mut command =
        stream.build_command("origin stream.toml --key origin-0.key --log-level info");
    command.stderr(File::create(stream.get_path("log")).unwrap());
    let mut origin = NodeProcess::start(command);
    let descriptor = fs::read_to_string(stream.get_path("stream.toml")).unwrap();
    let address = descriptor.split('"').find(|text| text.starts_with("127.0.0.1:")).unwrap();
    // A binding request with 50 empty MAPPED-ADDRESS attributes (RFC 8489, sections 5 and 14).
    let header = [0, 1, 0, 200, 0x21, 0x12, 0xa4, 0x42];
    let request = [&header[..], &[7; 12], &[0, 1, 0, 0].repeat(50)].concat();
    UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&request, address).unwrap();
    origin.get_status();
    origin.send_signal(Signal::TERM);
    assert!(origin.wait_for_exit().success());
    let log = fs::read_to_string(stream.get_path("log")).unwrap();
    assert!(log.contains("draining") && !log.contains("STUN"), "{log}");
}

//! Clients that hold a connection without using it.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;

use super::JSON;
use crate::harness::{NodeProcess, Stream, TIMEOUT, wait_until};
use crate::player::Player;

const MAX_READER_COUNT: usize = 128;

#[test]
fn stalled_readers_are_logged_and_exclude_neither_requests_nor_a_new_player() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let _origin = stream.start_origin(0, "");
    let mut command =
        stream.build_command("view stream.toml --log-level warn --limits-file limits");
    command.stderr(File::create(stream.get_path("log")).unwrap());
    let viewer = NodeProcess::start(command);
    let mut player = Player::read_digests(&viewer);
    let readers: Vec<_> = (1..MAX_READER_COUNT).map(|_| connect_reader(&viewer, "200")).collect();
    connect_reader(&viewer, "503");
    let partial_requests = [
        "",
        "GET /status HTTP/1.1\r\n",
        "PATCH /limits HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\n\
         content-length: 9\r\n\r\n{",
    ];
    let _idle: Vec<_> =
        (0..150).map(|index| connect(&viewer, partial_requests[index % 3])).collect();
    assert_eq!(viewer.get_text("/health").0, 503);
    assert_eq!(viewer.send_request("PATCH", "/limits", &[JSON], "{}").status(), 200);

    let _publisher = stream.start_publisher("");
    let address = readers[0].local_addr().unwrap();
    let expected = format!(r#"{address} path="/chunks" user_agent="stalled/1"}}: slow reader"#);
    wait_until("the reader is logged", || {
        fs::read_to_string(stream.get_path("log")).unwrap().contains(&expected)
    });
    assert_eq!(viewer.get_text("/status").0, 200);
    let line =
        Player::read_digests(&viewer).read_until("a chunk plays", |line| line.skip.is_none());
    player.read_until("the first player has that chunk", |other| other.chunk >= line.chunk);
}

/// Requests `/chunks`, and reads no more than the status code.
fn connect_reader(viewer: &NodeProcess, expected_status: &str) -> TcpStream {
    let request = "GET /chunks HTTP/1.1\r\nhost: localhost\r\nuser-agent: stalled/1\r\n\r\n";
    let mut connection = connect(viewer, request);
    let mut status_line = [0; 12];
    connection.read_exact(&mut status_line).unwrap();
    assert_eq!(String::from_utf8_lossy(&status_line), format!("HTTP/1.1 {expected_status}"));
    connection
}

fn connect(viewer: &NodeProcess, request: &str) -> TcpStream {
    let mut connection = TcpStream::connect(&viewer.http_address).unwrap();
    connection.set_read_timeout(Some(TIMEOUT)).unwrap();
    connection.write_all(request.as_bytes()).unwrap();
    connection
}

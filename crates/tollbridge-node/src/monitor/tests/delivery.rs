//! Reports pass from a real publisher to a real origin, on loopback.

use futures_util::FutureExt;
use tollbridge_proto::session::{SecretKey, SessionCrypto};
use tollbridge_proto::{
    Duration, Instant, MAX_SERVER_REPORTS_BYTES, Peer, PeerConfig, Role, StandardSuite,
};

use crate::test_config::{ORIGIN_KEY, build_config};
use crate::{Node, UdpSocket, read_clock};

const FEED_KEY: SecretKey = SecretKey([2; 32]);

/// Makes the next iteration of the event loop of `node` call `access`.
fn queue_access(
    node: &Node,
    access: impl FnOnce(&mut Peer<StandardSuite>, Instant) + Send + 'static,
) {
    assert!(node.get_handle().access_peer(access).now_or_never().is_none());
}

#[test]
fn report_is_sent_although_an_earlier_message_of_the_iteration_fills_the_outbox() {
    let [origin_socket, socket] =
        [(); 2].map(|()| UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap());
    let locator = origin_socket.get_local_address().into();
    let create_node = |role, secret_key, socket| {
        let mut config = PeerConfig { role, secret_key, ..build_config(locator) };
        config.descriptor.feed_key = StandardSuite::derive_public_key(&FEED_KEY);
        Node::new(config, socket).unwrap()
    };
    let mut origin = create_node(Role::Origin, ORIGIN_KEY, origin_socket);
    let mut publisher =
        create_node(Role::Publisher { stream_time: Duration::ZERO }, FEED_KEY, socket);
    let (sender, receiver) = std::sync::mpsc::channel();
    let deadline = read_clock() + Duration::from_secs(30);
    while !receiver.try_iter().any(|first_byte: u8| first_byte == 2) {
        assert!(read_clock() < deadline, "the second payload is always dropped");
        // The first payload stands for an update of the revocations.
        let [update, report] = [1, 2].map(|byte| vec![byte; MAX_SERVER_REPORTS_BYTES]);
        queue_access(&publisher, move |peer, now| peer.send_server_reports(now, &update));
        pollster::block_on(publisher.get_handle().send_server_reports(report)).unwrap();
        publisher.run_once().unwrap();
        let sender = sender.clone();
        queue_access(&origin, move |peer, _| {
            for (_, payload) in peer.take_server_reports() {
                sender.send(payload[0]).unwrap();
            }
        });
        origin.run_once().unwrap();
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
}

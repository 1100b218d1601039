//! Hosts with several addresses.

use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tollbridge_node::files::Descriptor;

use crate::harness::Stream;

/// Forwards one client's datagrams to a server, and only that server's datagrams back.
struct StatefulFirewall {
    address: SocketAddr,
    is_stopped: Arc<AtomicBool>,
}

#[test]
fn viewer_behind_a_firewall_reaches_an_origin_at_its_second_address() {
    let stream = Stream::create(&["127.0.0.2"], "");
    let mut descriptor =
        Descriptor::load(stream.get_path("stream.toml").to_str().unwrap()).unwrap();
    let _nodes = (stream.start_origin(0, ""), stream.start_publisher(""));
    let address = &mut descriptor.origins[0].address;
    let firewall = StatefulFirewall::start(address.get_literal().unwrap());
    *address = firewall.address.to_string().parse().unwrap();
    let viewer = stream.start_node(&format!("view {}", descriptor.format_url()));
    viewer.wait_for_status("the viewer plays", |status| status.counters.played_chunk_count > 0);
}

impl StatefulFirewall {
    fn start(server_address: SocketAddr) -> Self {
        let sockets = Arc::new([(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap()));
        let peers = Arc::new([OnceLock::new(), OnceLock::from(server_address)]);
        let is_stopped = Arc::new(AtomicBool::new(false));
        for (input, output) in [(0, 1), (1, 0)] {
            let (sockets, peers, is_stopped) = (sockets.clone(), peers.clone(), is_stopped.clone());
            sockets[input].set_read_timeout(Some(Duration::from_millis(100))).unwrap();
            std::thread::spawn(move || {
                let mut buffer = [0; 2048];
                while !is_stopped.load(Ordering::Relaxed) {
                    if let Ok((length, source)) = sockets[input].recv_from(&mut buffer)
                        && source == *peers[input].get_or_init(|| source)
                        && let Some(destination) = peers[output].get()
                    {
                        sockets[output].send_to(&buffer[..length], destination).unwrap();
                    }
                }
            });
        }
        Self { address: sockets[0].local_addr().unwrap(), is_stopped }
    }
}

impl Drop for StatefulFirewall {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }
}

//! Measures the processor time and the memory of sessions. Linux only.
//!
//! Usage: `session_cost standard|simulated NODE_COUNT`

use std::error::Error;
use std::hint::black_box;
use std::net::{Ipv4Addr, SocketAddr};
use std::time;

use tollbridge_proto::session::{
    Contact, HEADER_BYTES, OVERHEAD_BYTES, SecretKey, SessionConfig, SessionId, SessionLimits,
    Sessions,
};
use tollbridge_proto::stream::VerifyingKey;
use tollbridge_proto::{Instant, MAX_DATAGRAM_BYTES, StandardSuite, Suite};
use tollbridge_sim::SimulatedSuite;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const NOW: Instant = Instant::ZERO;
const PACKET_COUNT: usize = 2_000_000;
/// Each node initiates this many sessions and accepts as many.
const DEGREE: usize = 20;

fn main() -> Result<()> {
    match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [suite, count] if suite == "standard" => measure_suite::<StandardSuite>(count.parse()?),
        [suite, count] if suite == "simulated" => measure_suite::<SimulatedSuite>(count.parse()?),
        _ => Err("usage: session_cost standard|simulated NODE_COUNT".into()),
    }
}

fn measure_suite<S: Suite>(node_count: usize) -> Result<()> {
    if node_count <= 2 * DEGREE {
        return Err(format!("NODE_COUNT is {node_count}, expected more than {}", 2 * DEGREE).into());
    }
    let initial_bytes = read_resident_bytes()?;
    let mut nodes: Vec<_> = (0..node_count).map(create_node::<S>).collect();
    let mut links = Vec::new();
    let mut handshake_times = [time::Duration::ZERO; 2];
    for number in 0..node_count * DEGREE {
        let sender = number / DEGREE;
        let receiver = (sender + 1 + number % DEGREE) % node_count;
        let id = open_session(&mut nodes, [sender, receiver], &mut handshake_times)?;
        links.push(([sender, receiver], id));
    }
    let session_bytes = (read_resident_bytes()? - initial_bytes) / (2 * links.len());
    let [initiator, responder] = handshake_times.map(|total| total / links.len() as u32);
    println!("handshake: initiator {initiator:?}, responder {responder:?}");
    println!("resident bytes per session: {session_bytes}");

    let mut random = fastrand::Rng::with_seed(1);
    let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
    for link_count in [1, links.len()] {
        let start = time::Instant::now();
        for _ in 0..PACKET_COUNT {
            let (ends, id) = links[random.usize(..link_count)];
            buffer
                .truncate(HEADER_BYTES + (MAX_DATAGRAM_BYTES - OVERHEAD_BYTES) / S::PAYLOAD_SCALE);
            send_packet(&mut nodes, ends, id, &mut buffer)?;
        }
        println!("seal and open, {link_count} links: {:?}", start.elapsed() / PACKET_COUNT as u32);
    }
    Ok(())
}

fn create_node<S: Suite>(number: usize) -> Sessions<S> {
    let mut seed = [0; 32];
    fastrand::Rng::with_seed(number as u64).fill(&mut seed);
    let config = SessionConfig {
        secret_key: SecretKey(seed),
        stream_key: VerifyingKey([0; 32]),
        token_key: None,
        token: None,
        exempt_keys: Vec::new(),
        shared_key: None,
        limits: SessionLimits::VIEWER,
    };
    Sessions::new(config, seed, NOW)
}

fn get_address(number: usize) -> SocketAddr {
    (Ipv4Addr::from_bits(number as u32), 1).into()
}

fn open_session<S: Suite>(
    nodes: &mut [Sessions<S>],
    ends: [usize; 2],
    times: &mut [time::Duration; 2],
) -> Result<SessionId> {
    let contact =
        Contact { key: nodes[ends[1]].get_local_key(), locator: get_address(ends[1]).into() };
    let start = time::Instant::now();
    let id = nodes[ends[0]].connect(NOW, contact).ok_or("connect returned no session")?;
    times[0] += start.elapsed();
    for side in [1, 0] {
        let mut datagram = Vec::new();
        nodes[ends[1 - side]].poll_transmit(NOW, &mut datagram);
        let start = time::Instant::now();
        nodes[ends[side]].handle_datagram(NOW, get_address(ends[1 - side]), &mut datagram)?;
        times[side] += start.elapsed();
    }
    send_packet(nodes, ends, id, &mut vec![0; HEADER_BYTES])?;
    for number in ends {
        nodes[number].poll_event().ok_or("the handshake yielded no event")?;
    }
    Ok(id)
}

fn send_packet<S: Suite>(
    nodes: &mut [Sessions<S>],
    [sender, receiver]: [usize; 2],
    id: SessionId,
    buffer: &mut Vec<u8>,
) -> Result<()> {
    black_box(nodes[sender].seal(NOW, id, buffer, 0));
    black_box(nodes[receiver].handle_datagram(NOW, get_address(sender), buffer)?);
    Ok(())
}

fn read_resident_bytes() -> Result<usize> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let field = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    Ok(field.ok_or("/proc/self/status has no VmRSS field")?.trim().parse::<usize>()? * 1_024)
}

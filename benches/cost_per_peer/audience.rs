//! An origin's whole share of a large audience, as [`ControlClient`]s. Each has its own loopback
//! address, and the clients of one thread share a socket.

use std::io::IoSliceMut;
use std::net::{IpAddr, Ipv4Addr, UdpSocket};
use std::sync::Mutex;

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tollbridge_node::{RtpSupport, read_clock, sleep_until};
use tollbridge_proto::link::Link;
use tollbridge_proto::{Duration, Instant, StreamDescriptor};

use crate::control_client::ControlClient;
use crate::joins::Client;

const THREAD_COUNT: u32 = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(4);
const FIRST_IP: Ipv4Addr = Ipv4Addr::new(127, 8, 0, 1);
const SLOT_COUNT: usize = 32;
const SLOT_BYTES: usize = 1 << 16;

/// What the clients have seen since it was last taken.
#[derive(Default)]
pub struct AudienceLog {
    /// For each new client, the time from when it was due to its first pong.
    pub join_times: Vec<std::time::Duration>,
    pub round_trips: Vec<std::time::Duration>,
    pub ping_count: u32,
}

struct Member {
    client: ControlClient,
    ip: IpAddr,
    /// `None` after the first pong.
    due_at: Option<Instant>,
}

/// The clients of one thread, with the deadline of each.
struct Group {
    socket: UdpSocket,
    state: UdpSocketState,
    link: Link,
    members: Vec<Member>,
    deadlines: Vec<Instant>,
    log: AudienceLog,
}

/// Returns the kind of the client `index` in the mix of a web audience.
pub fn select_web_client(index: u32) -> Client {
    match index * 37 % 100 {
        0..10 => Client::Native,
        10..37 => Client::Browser(RtpSupport::NONE),
        _ => Client::Browser(RtpSupport::BOTH),
    }
}

/// Runs `client_count` clients, which join at `join_rate` a second, until `measure` returns.
pub fn run_audience(
    descriptor: &StreamDescriptor,
    (client_count, join_rate): (u32, u32),
    measure: impl FnOnce(&Mutex<AudienceLog>) + Send,
) {
    let (log, started_at) = (Mutex::new(AudienceLog::default()), read_clock());
    let get_due_time =
        |index: u32| started_at + Duration::from_secs(index.into()) / u64::from(join_rate);
    let run_thread = |first_index, is_done: &dyn Fn() -> bool| {
        let mut indices = (first_index..client_count).step_by(THREAD_COUNT as usize).peekable();
        let (mut group, mut buffer) = (Group::bind(), vec![0; SLOT_COUNT * SLOT_BYTES]);
        while !is_done() {
            let now = read_clock();
            while let Some(index) = indices.next_if(|&index| get_due_time(index) <= now) {
                group.deadlines.push(now);
                group.members.push(Member {
                    client: ControlClient::new(descriptor, select_web_client(index), now),
                    ip: Ipv4Addr::from_bits(FIRST_IP.to_bits() + index).into(),
                    due_at: Some(get_due_time(index)),
                });
            }
            group.receive_packets(&mut buffer);
            for index in 0..group.members.len() {
                if group.deadlines[index] <= now {
                    group.run_member(index, None);
                }
            }
            let mut log = log.lock().unwrap();
            log.join_times.append(&mut group.log.join_times);
            log.round_trips.append(&mut group.log.round_trips);
            log.ping_count += std::mem::take(&mut group.log.ping_count);
            drop(log);
            sleep_until(now + POLL_INTERVAL);
        }
    };
    std::thread::scope(|scope| {
        let measurement = scope.spawn(|| measure(&log));
        let is_done = || measurement.is_finished();
        std::thread::scope(|scope| {
            for first_index in 0..THREAD_COUNT {
                scope.spawn(move || run_thread(first_index, &is_done));
            }
        });
    });
}

impl Group {
    fn bind() -> Self {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).unwrap();
        let state = UdpSocketState::new((&socket).into()).unwrap();
        state.set_recv_buffer_size((&socket).into(), 4 << 20).unwrap();
        let (members, deadlines, log) = Default::default();
        Self { socket, state, link: Link::new(read_clock()), members, deadlines, log }
    }

    fn receive_packets(&mut self, buffer: &mut [u8]) {
        let mut slots: Vec<_> = buffer.chunks_mut(SLOT_BYTES).map(IoSliceMut::new).collect();
        let mut messages = [RecvMeta::default(); SLOT_COUNT];
        while let Ok(count) = self.state.recv((&self.socket).into(), &mut slots, &mut messages) {
            for (message, slot) in messages.iter().zip(&mut slots).take(count) {
                let Some(IpAddr::V4(ip)) = message.dst_ip else { continue };
                let index = (ip.to_bits().wrapping_sub(FIRST_IP.to_bits()) / THREAD_COUNT) as usize;
                for packet in slot[..message.len].chunks_mut(message.stride.max(1)) {
                    self.run_member(index, Some(packet));
                }
            }
            if count < SLOT_COUNT {
                return;
            }
        }
    }

    fn run_member(&mut self, index: usize, packet: Option<&mut [u8]>) {
        let Some(Member { client, ip, due_at }) = self.members.get_mut(index) else { return };
        let (now, ping_count) = (read_clock(), client.ping_count);
        let destination = client.get_origin_address();
        let send = &mut |contents: &[u8]| {
            let src_ip = Some(*ip);
            let transmit =
                Transmit { destination, ecn: None, contents, segment_size: None, src_ip };
            // A failure is a loss.
            let _ = self.state.try_send((&self.socket).into(), &transmit);
        };
        if let Some(round_trip) =
            packet.and_then(|own| client.handle_packet(now, &mut self.link, own, send))
        {
            self.log.round_trips.push(round_trip.into());
            self.log
                .join_times
                .extend(due_at.take().map(|due_at| std::time::Duration::from(now - due_at)));
        }
        self.deadlines[index] = client.send_packets(now, &mut self.link, send);
        self.log.ping_count += client.ping_count - ping_count;
    }
}

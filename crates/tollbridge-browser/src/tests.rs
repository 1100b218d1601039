//! The connection table on a recording host, and the choice of sharing.

mod driver;
mod nat;
mod rtp;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::net::SocketAddr;

use tollbridge_proto::transport::{CONNECTION_IDLE_TIMEOUT, Carrier, Ticket, TransportId};
use tollbridge_proto::{Duration, Instant, Locator};

use crate::connection_table::{ConnectionTable, MAX_CONNECTION_COUNT, Route, SPARE_COUNT};
use crate::host::{ConnectionId, Host};
use crate::rtp::{AudioDirection, RtpSupport};
use crate::sharing_selector::{Preferences, Sharing, SharingSelector};

#[derive(Default)]
struct RecordingHost {
    unclosed: RefCell<BTreeSet<ConnectionId>>,
    answers: RefCell<Vec<(ConnectionId, String)>>,
    candidates: RefCell<Vec<(ConnectionId, Vec<String>)>>,
    stun_addresses: RefCell<Vec<SocketAddr>>,
    sent: RefCell<Vec<Vec<u8>>>,
    sent_rtp: RefCell<Vec<Vec<u8>>>,
}

impl Host for &RecordingHost {
    fn create_peer_connection(
        &self,
        id: ConnectionId,
        stun_addresses: &[SocketAddr],
        _audio: Option<AudioDirection>,
    ) {
        assert!(self.unclosed.borrow_mut().insert(id));
        self.stun_addresses.borrow_mut().extend(stun_addresses);
    }

    fn set_answer(&self, id: ConnectionId, sdp: &str) {
        self.answers.borrow_mut().push((id, sdp.into()));
    }

    fn add_candidates(&self, id: ConnectionId, candidates: Vec<String>) {
        self.candidates.borrow_mut().push((id, candidates));
    }

    fn close_connection(&self, id: ConnectionId) {
        assert!(self.unclosed.borrow_mut().remove(&id));
    }

    fn send_payload(&self, _id: ConnectionId, carrier: Carrier, payload: &[u8]) {
        let sent = if carrier == Carrier::Rtp { &self.sent_rtp } else { &self.sent };
        sent.borrow_mut().push(payload.to_vec());
    }

    fn get_buffered_bytes(&self, _id: ConnectionId) -> usize {
        0
    }
}

fn get_time(millis: u64) -> Instant {
    Instant::ZERO + Duration::from_secs(3_600) + Duration::from_millis(millis)
}

fn get_locator(port: u16) -> Locator {
    Locator::new(TransportId::WEBRTC, ([203, 0, 113, 1], port).into())
}

fn create_ticket(ufrag: &str) -> Ticket {
    let address = get_locator(5_000).get_address();
    Ticket { is_ice_lite: false, ..Ticket::for_origin(ufrag.into(), [1; 32], address) }
}

#[test]
fn two_hours_of_dials_stay_within_the_limit_and_leave_no_connection() {
    let host = RecordingHost::default();
    let mut table = ConnectionTable::new(&host, RtpSupport::default(), [0; 8]);
    table.set_stun_addresses(vec![get_locator(1).get_address()]);
    let mut now = get_time(0);
    for step in 0..180_000_u32 {
        now += Duration::from_millis(40);
        let locator = get_locator(step as u16 % 1_000);
        match step % 3 {
            0 if table.needs_dial(now, locator) => table.dial_locator(now, locator, Route::Viewer),
            _ => table.handle_remote_ticket(now, locator, create_ticket(&format!("{step:04}"))),
        }
        if step % 50 == 0 {
            table.handle_close(now, table.count_connections().created.saturating_sub(9));
        }
        table.handle_timeout(now);
        assert!(host.unclosed.borrow().len() <= MAX_CONNECTION_COUNT + SPARE_COUNT);
    }
    assert!(table.count_connections().created > 100_000);
    table.set_stun_addresses(Vec::new());
    table.handle_timeout(now + CONNECTION_IDLE_TIMEOUT);
    assert_eq!(*host.unclosed.borrow(), BTreeSet::new());
}

#[test]
fn viewers_that_dial_each_other_at_once_open_one_connection_with_opposite_roles() {
    let hosts = [RecordingHost::default(), RecordingHost::default()];
    let mut tables =
        hosts.each_ref().map(|host| ConnectionTable::new(host, RtpSupport::default(), [0; 8]));
    let (now, locator) = (get_time(0), get_locator(2));
    let tickets = [0, 1].map(|index| {
        let table = &mut tables[index];
        table.dial_locator(now, locator, Route::Viewer);
        table.send_datagram(now, locator, b"initiation");
        table.handle_local_ticket(now, 1, create_ticket(["aaaa", "bbbb"][index]));
        table.poll_signals(now).next().unwrap().1
    });
    for (table, ticket) in tables.iter_mut().rev().zip(tickets) {
        table.handle_remote_ticket(now, locator, ticket);
        assert_eq!(table.handle_arrival(now, 1), Some(locator));
    }
    for (host, role) in hosts.iter().zip(["passive", "active"]) {
        let [(1, answer)] = &host.answers.borrow()[..] else { panic!("expected one answer") };
        assert!(answer.contains(&format!("a=setup:{role}")), "{answer}");
        assert_eq!(*host.sent.borrow(), [b"initiation"]);
    }
}

#[test]
fn unanswered_connection_to_an_origin_races_a_new_one() {
    for answering_id in [1, 2] {
        let host = RecordingHost::default();
        let (mut table, locator) =
            (ConnectionTable::new(&host, RtpSupport::default(), [0; 8]), get_locator(1));
        table.dial_locator(get_time(0), locator, Route::Origin([1; 32]));
        table.handle_arrival(get_time(0), 1);
        assert!(!table.needs_dial(get_time(2_000), locator), "an idle connection is replaced");
        (0..4).for_each(|_| table.send_datagram(get_time(0), locator, b"ping"));
        assert!(!table.needs_dial(get_time(999), locator));
        assert!(table.needs_dial(get_time(1_000), locator));
        table.dial_locator(get_time(1_000), locator, Route::Origin([1; 32]));
        assert!(!table.needs_dial(get_time(1_050), locator));
        assert_eq!(table.handle_arrival(get_time(1_100), answering_id), Some(locator));
        assert_eq!(*host.unclosed.borrow(), BTreeSet::from([answering_id]));
    }
}

#[test]
fn page_that_receives_blocks_relays_without_an_origin() {
    let mut selector =
        SharingSelector::new(Preferences { is_sharing_enabled: true, ..Preferences::default() });
    selector.record_answer();
    selector.record_dial(get_time(0));
    for step in 0..200 {
        let now = get_time(200 * step);
        if step <= 100 {
            selector.record_block(now);
        }
        selector.handle_timeout(now);
        assert_eq!(selector.get_sharing() == Sharing::On, step < 125, "{step}");
    }
}

#[test]
fn unanswered_dial_stops_sharing_sooner_if_udp_has_never_worked() {
    for (has_udp_worked, timeout_ms) in [(false, 800), (true, 5_000)] {
        let mut selector = SharingSelector::new(Preferences {
            is_sharing_enabled: true,
            ..Preferences::default()
        });
        if has_udp_worked {
            selector.record_stun_answer();
        }
        selector.record_dial(get_time(0));
        selector.handle_timeout(get_time(timeout_ms - 1));
        assert_eq!(selector.get_sharing(), Sharing::On);
        selector.handle_timeout(get_time(timeout_ms));
        assert_eq!(selector.get_sharing(), Sharing::Unavailable);
        selector.record_answer();
        assert_eq!(selector.get_sharing(), Sharing::On);
    }
}

#[test]
fn viewer_that_does_not_share_talks_only_to_servers() {
    let mut selector = SharingSelector::new(Preferences::default());
    selector.record_dial(get_time(0));
    selector.record_answer();
    assert_eq!(selector.get_sharing(), Sharing::Off);
    assert!(selector.get_limits().is_servers_only && !selector.needs_stun());
}

#[test]
fn open_connection_outlasts_the_silence_of_a_throttled_origin() {
    let (host, locator) = (RecordingHost::default(), get_locator(1));
    let mut table = ConnectionTable::new(&host, RtpSupport::default(), [0; 8]);
    table.dial_locator(get_time(0), locator, Route::Origin([1; 32]));
    assert_eq!(table.handle_arrival(get_time(0), 1), Some(locator));
    // Pings are 4 s apart, and the session survives the loss of two answers.
    assert_eq!(table.handle_timeout(get_time(6_900)), []);
    assert_eq!(table.handle_timeout(get_time(7_000)), [locator]);
}

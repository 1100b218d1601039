use super::EndpointPair;
use crate::Instant;
use crate::wire::{Bids, Demand, Message};

const REQUEST: Message<'_> =
    Message::Request { demand: Demand { stripe: 1, value: 1 }, chunk: 0, blocks: 0 };

/// Queues `message` at each of `times_ms`, and returns those at which a packet has left.
fn list_send_times(
    pair: &mut EndpointPair,
    message: &Message<'_>,
    times_ms: impl IntoIterator<Item = u64>,
) -> Vec<u64> {
    let is_sent = |&time_ms: &u64| {
        let now = Instant::from_test_millis(time_ms);
        pair.ends[0].send_message(now, pair.ids[0], message);
        pair.ends[0].poll_transmit(now, &mut Vec::new()).is_some()
    };
    times_ms.into_iter().filter(is_sent).collect()
}

#[test]
fn neighbour_that_ignores_requests_gets_one_packet_per_interval() {
    let times_ms = list_send_times(&mut EndpointPair::connect(), &REQUEST, (0..3_000).step_by(100));
    assert_eq!(times_ms, [0, 100, 200, 300, 400, 500, 1_700, 2_900]);
}

#[test]
fn silence_without_a_question_delays_nothing() {
    let mut pair = EndpointPair::connect();
    let release = Message::Bids(Bids::default());
    assert_eq!(list_send_times(&mut pair, &release, [800, 900]), [800, 900]);
    assert_eq!(list_send_times(&mut pair, &REQUEST, [1_000, 1_010]), [1_000]);
}

#[test]
fn any_packet_from_the_neighbour_releases_the_waiting_messages() {
    let (mut pair, mut datagram) = (EndpointPair::connect(), Vec::new());
    assert_eq!(list_send_times(&mut pair, &REQUEST, [500, 510, 520]), [500]);
    let now = Instant::from_test_millis(550);
    pair.ends[1].send_acknowledgement(now, pair.ids[1]);
    pair.ends[1].poll_transmit(now, &mut datagram).unwrap();
    pair.ends[0].receive_datagram(now, EndpointPair::get_locator(1), &mut datagram).unwrap();
    datagram.clear();
    pair.ends[0].poll_transmit(now, &mut datagram).unwrap();
    assert_eq!(pair.receive_datagram(1, &mut datagram, |_| ()).len(), 2);
}

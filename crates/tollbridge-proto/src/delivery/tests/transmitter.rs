use super::get_segment;
use crate::connection::tests::EndpointPair;
use crate::delivery::{Transfer, Transmitter, UploadScheduler};
use crate::transport::TransportProperties;
use crate::wire::{Message, TreePath};
use crate::{Bitrate, Duration, Instant};

const START: Instant = Instant::from_test_millis(0);

/// Queues one segment of each of `stripes`, and returns the stripe of each message that leaves at
/// once. A control message has none.
fn transmit_segments(
    pair: &mut EndpointPair,
    transmitter: &mut Transmitter,
    stripes: &[usize],
) -> Vec<Option<u8>> {
    let mut uploads = UploadScheduler::default();
    for &stripe in stripes {
        uploads.push_transfer(Transfer::for_push(pair.ids[0], get_segment(0, stripe)), 0);
    }
    transmit_queue(pair, transmitter, &mut uploads)
}

fn transmit_queue(
    pair: &mut EndpointPair,
    transmitter: &mut Transmitter,
    uploads: &mut UploadScheduler,
) -> Vec<Option<u8>> {
    let (mut datagram, mut sent) = (Vec::new(), Vec::new());
    while transmitter
        .poll_transmit(&mut pair.ends[0], uploads, START, &mut datagram, |_| TreePath::default())
        .is_some()
    {
        sent.extend(pair.receive_datagram(1, &mut std::mem::take(&mut datagram), |message| {
            match message {
                Message::Block(block) => Some(block.stripe),
                _ => None,
            }
        }));
    }
    sent
}

fn list_blocks(stripe: u8) -> Vec<Option<u8>> {
    vec![Some(stripe); get_segment(0, stripe.into()).get_block_count()]
}

#[test]
fn control_precedes_whole_segments() {
    let mut pair = EndpointPair::connect();
    pair.ends[0].send_message(START, pair.ids[0], &Message::DialBackRequest);
    let sent = transmit_segments(&mut pair, &mut Transmitter::new(false), &[1, 2]);
    assert_eq!(sent, [vec![None], list_blocks(1), list_blocks(2)].concat());
}

#[test]
fn backlogged_connection_gets_only_the_base_layer() {
    let mut pair = EndpointPair::connect();
    pair.ends[0].set_buffered_bytes(EndpointPair::get_locator(1), 100_000);
    let sent = transmit_segments(&mut pair, &mut Transmitter::new(false), &[1, 0, 2]);
    assert_eq!(sent, list_blocks(0));
}

#[test]
fn deferred_segments_leave_in_order_once_the_connection_drains() {
    let (mut pair, mut transmitter) = (EndpointPair::connect(), Transmitter::new(false));
    let mut uploads = UploadScheduler::default();
    for stripe in [1, 2, 3] {
        uploads.push_transfer(Transfer::for_push(pair.ids[0], get_segment(0, stripe)), 0);
    }
    pair.ends[0].set_buffered_bytes(EndpointPair::get_locator(1), 100_000);
    assert_eq!(transmit_queue(&mut pair, &mut transmitter, &mut uploads), []);
    assert!(transmitter.poll_timeout() <= START + Duration::from_millis(10));
    uploads.cancel_pushes(pair.ids[0], 2, None);
    pair.ends[0].set_buffered_bytes(EndpointPair::get_locator(1), 0);
    let sent = transmit_queue(&mut pair, &mut transmitter, &mut uploads);
    assert_eq!(sent, [list_blocks(1), list_blocks(3)].concat());
    assert_eq!(transmitter.poll_timeout(), Instant::NEVER);
}

#[test]
fn stalled_window_gets_an_enhancement_in_bursts_of_two_and_the_base_layer_whole() {
    let mut pair = EndpointPair::connect_over(TransportProperties::WEBRTC);
    let (mut transmitter, mut uploads) = (Transmitter::new(false), UploadScheduler::default());
    for stripe in [0, 1] {
        uploads.push_transfer(Transfer::for_push(pair.ids[0], get_segment(0, stripe)), 0);
    }
    pair.ends[0].set_buffered_bytes(pair.locators[1], 1_000);
    assert_eq!(transmit_queue(&mut pair, &mut transmitter, &mut uploads), list_blocks(0));
    for expected in list_blocks(1).chunks(2) {
        pair.ends[0].set_buffered_bytes(pair.locators[1], 0);
        assert_eq!(transmit_queue(&mut pair, &mut transmitter, &mut uploads), expected);
    }
}

#[test]
fn block_that_must_wait_arms_the_timer() {
    let (mut pair, mut transmitter) = (EndpointPair::connect(), Transmitter::new(false));
    pair.ends[0].set_max_upload(START, Some(Bitrate::from_kbps(100)), Duration::ZERO);
    assert_eq!(transmit_segments(&mut pair, &mut transmitter, &[0]), [Some(0)]);
    assert!(START < transmitter.poll_timeout() && transmitter.poll_timeout() < Instant::NEVER);
}

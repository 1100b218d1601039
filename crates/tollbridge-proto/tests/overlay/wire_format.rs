//! The encoding of overlay messages.

use arbitrary::Unstructured;
use proptest::collection::vec;
use proptest::prelude::*;
use tollbridge_proto::MAX_DATAGRAM_BYTES;
use tollbridge_proto::link::Stamp;
use tollbridge_proto::session::{OVERHEAD_BYTES, PublicKey};
use tollbridge_proto::stream::{MAX_BLOCK_BYTES, TREE_PATH_BYTES};
use tollbridge_proto::wire::{
    Bid, Block, ChunkMask, Demand, Message, PeerTag, StripeSet, TreePath,
};

use crate::common::generator::{Generator, MESSAGE_CODE_COUNT};

fn generate_message(code: u8, bytes: &[u8]) -> Message<'_> {
    let input = &mut Unstructured::new(bytes);
    Generator { input, live_chunk: 1_000, known_keys: &[] }.generate_message(code).unwrap()
}

fn encode_message(message: &Message<'_>) -> Vec<u8> {
    let mut buffer = Vec::new();
    message.encode(&mut buffer);
    buffer
}

proptest! {
    #[test]
    fn messages_in_one_datagram_round_trip(
        inputs in vec((0..MESSAGE_CODE_COUNT, vec(any::<u8>(), 0..300)), 1..8),
    ) {
        let messages: Vec<_> =
            inputs.iter().map(|(code, bytes)| generate_message(*code, bytes)).collect();
        let buffer: Vec<u8> = messages.iter().flat_map(encode_message).collect();
        let mut rest = &buffer[..];
        for message in messages {
            prop_assert_eq!(Message::decode(&mut rest), Some(message));
        }
        prop_assert!(rest.is_empty());
    }

    /// The generator maps each number to its variant by name, so a reordered enum fails here.
    #[test]
    fn first_byte_is_the_pinned_code(bytes in vec(any::<u8>(), 0..300)) {
        for code in 0..MESSAGE_CODE_COUNT {
            prop_assert_eq!(encode_message(&generate_message(code, &bytes))[0], code);
        }
        let unknown = [&[MESSAGE_CODE_COUNT], &bytes[..]].concat();
        prop_assert_eq!(Message::decode(&mut &unknown[..]), None);
    }

    #[test]
    fn truncated_message_is_malformed(
        code in 0..MESSAGE_CODE_COUNT,
        bytes in vec(any::<u8>(), 0..300),
    ) {
        let buffer = encode_message(&generate_message(code, &bytes));
        for size in 0..buffer.len() {
            prop_assert_eq!(Message::decode(&mut &buffer[..size]), None);
        }
    }

    #[test]
    fn any_bytes_are_malformed_or_decode_to_a_message_that_round_trips(
        bytes in vec(prop_oneof![0..3u8, any::<u8>()], 0..200),
    ) {
        for code in 0..MESSAGE_CODE_COUNT {
            let buffer = [&[code], &bytes[..]].concat();
            if let Some(message) = Message::decode(&mut &buffer[..]) {
                let encoding = encode_message(&message);
                prop_assert_eq!(Message::decode(&mut &encoding[..]), Some(message));
            }
        }
    }
}

#[test]
fn first_block_with_its_padding_has_the_size_of_the_next_unless_its_path_is_longer() {
    let body = &[0; MAX_BLOCK_BYTES];
    let mut path = TreePath::default();
    let next = Block { stripe: 1, chunk: 300, index: 1, block_count: 3, path: path.clone(), body };
    assert_eq!(next.get_padding(), None);
    let next_bytes = encode_message(&Message::Block(next.clone())).len();
    for tag_count in 0..=TreePath::MAX_LENGTH {
        let body = &body[TREE_PATH_BYTES..];
        let first = Block { index: 0, path: path.clone(), body, ..next };
        assert_eq!(Block { block_count: 1, ..first.clone() }.get_padding(), None);
        let messages = first.get_padding().into_iter().chain([Message::Block(first)]);
        let first_bytes: usize = messages.map(|message| encode_message(&message).len()).sum();
        assert_eq!(first_bytes, next_bytes + (2 * tag_count).saturating_sub(TREE_PATH_BYTES));
        path = path.append_tag(PeerTag::default());
    }
}

#[test]
fn field_order_is_pinned() {
    let path = TreePath::default();
    let block = Block { stripe: 1, chunk: 300, index: 2, block_count: 3, path, body: &[9, 9] };
    assert_eq!(encode_message(&Message::Block(block)), [0, 1, 0xac, 0x02, 2, 3, 0, 2, 9, 9]);
    let demand = Demand { stripe: 5, value: 6 };
    let bid = Bid {
        demand,
        subtree_size: 7,
        is_relay: false,
        max_price: Some(8),
        first_chunk: Some(9),
        chunks: ChunkMask::ALL,
    };
    assert_eq!(
        encode_message(&Message::Bids([bid][..].into())),
        [3, 0, 1, 5, 6, 7, 0, 1, 8, 1, 9, 127]
    );
    assert_eq!(encode_message(&Message::Request { demand, chunk: 7, blocks: 8 }), [6, 5, 6, 7, 8]);
}

#[test]
fn values_beyond_their_range_are_malformed() {
    let stripe = StripeSet::CAPACITY as u8;
    let long_path = TreePath::MAX_LENGTH as u8 + 1;
    // The greatest length of a list must not be allocated before its elements are read.
    let huge_list = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f];
    for bytes in [
        encode_message(&Message::Decline { stripe, chunk: 0, is_held: false }),
        encode_message(&Message::Request {
            demand: Demand { stripe, value: 0 },
            chunk: 0,
            blocks: 0,
        }),
        [&[4, 0, long_path], &[0; 2 * TreePath::MAX_LENGTH + 2][..], &[127]].concat(),
        vec![3, 0, 1, stripe, 0, 0, 0, 0, 0, 127],
        // A bid and a grant with no phase, and with one beyond the last.
        vec![3, 0, 1, 0, 0, 0, 0, 0, 0, 0],
        vec![3, 0, 1, 0, 0, 0, 0, 0, 0, 128],
        vec![4, 0, 0, 0],
        vec![4, 0, 0, 128],
        [&[3, 0, stripe + 1], &[0, 0, 0, 0, 0, 0, 127].repeat(StripeSet::CAPACITY + 1)[..]]
            .concat(),
        [&[3, 0], &huge_list[..]].concat(),
        [&[18], &huge_list[..]].concat(),
    ] {
        assert_eq!(Message::decode(&mut &bytes[..]), None, "{bytes:?}");
    }
}

#[test]
fn largest_blocks_fit_a_datagram() {
    let tag = PeerTag::from(&PublicKey([0xff; 32]));
    let full_path =
        (0..TreePath::MAX_LENGTH).fold(TreePath::default(), |path, _| path.append_tag(tag));
    for (path, body_bytes) in
        [(full_path, MAX_BLOCK_BYTES - TREE_PATH_BYTES), (TreePath::default(), MAX_BLOCK_BYTES)]
    {
        let body = &[0; MAX_BLOCK_BYTES][..body_bytes];
        let block = Block { stripe: 31, chunk: u32::MAX, index: 63, block_count: 64, path, body };
        let size = OVERHEAD_BYTES + Stamp::BYTES + encode_message(&Message::Block(block)).len();
        assert!(size <= MAX_DATAGRAM_BYTES, "{size}");
    }
}

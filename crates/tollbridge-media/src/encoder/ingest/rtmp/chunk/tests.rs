use std::collections::BTreeMap;
use std::iter;

use proptest::prelude::*;

use super::*;

fn read_messages(bytes: &[u8]) -> (Vec<Message>, io::Error) {
    let (mut reader, mut messages) = (MessageReader::new(bytes), Vec::new());
    loop {
        match reader.read_message() {
            Ok(message) => messages.push(message),
            Err(error) => return (messages, error),
        }
    }
}

/// A sender's state for one chunk stream.
#[derive(Default)]
struct SenderStream {
    message: Message,
    time_field_ms: u32,
    unsent_bytes: Vec<u8>,
}

/// A sender that uses the shortest header that is allowed, and records the complete messages.
struct Sender {
    bytes: Vec<u8>,
    complete_messages: Vec<Message>,
    streams: BTreeMap<u32, SenderStream>,
    chunk_size: usize,
    repeats_extended_timestamp: bool,
}

impl Sender {
    fn write_basic_header(&mut self, format: u8, id: u32) {
        let [low, high, ..] = id.saturating_sub(64).to_le_bytes();
        match id {
            ..64 => self.bytes.push(format << 6 | id as u8),
            64..320 => self.bytes.extend([format << 6, low]),
            _ => self.bytes.extend([format << 6 | 1, low, high]),
        }
    }

    fn start_message(&mut self, id: u32, message: Message) {
        while self.continue_message(id) {}
        let previous = self.streams.get(&id).filter(|s| s.message.stream_id == message.stream_id);
        let (format, time_field_ms) = previous.map_or((0, message.timestamp_ms), |previous| {
            let delta_ms = message.timestamp_ms.wrapping_sub(previous.message.timestamp_ms);
            let is_similar = previous.message.type_id == message.type_id
                && previous.message.payload.len() == message.payload.len();
            let is_periodic = is_similar && previous.time_field_ms == delta_ms;
            (1 + u8::from(is_similar) + u8::from(is_periodic), delta_ms)
        });
        self.write_basic_header(format, id);
        let header = [
            &time_field_ms.min(EXTENDED_TIMESTAMP).to_be_bytes()[1..],
            &(message.payload.len() as u32).to_be_bytes()[1..],
            &[message.type_id],
            &message.stream_id.to_le_bytes(),
        ];
        self.bytes.extend(&header.concat()[..[11, 7, 3, 0][usize::from(format)]]);
        if time_field_ms >= EXTENDED_TIMESTAMP {
            self.bytes.extend(time_field_ms.to_be_bytes());
        }
        let unsent_bytes = message.payload.clone();
        self.streams.insert(id, SenderStream { message, time_field_ms, unsent_bytes });
        self.write_payload(id);
    }

    /// Returns whether the chunk stream had an incomplete message.
    fn continue_message(&mut self, id: u32) -> bool {
        let Some(stream) = self.streams.get(&id).filter(|s| !s.unsent_bytes.is_empty()) else {
            return false;
        };
        let time_field_ms = stream.time_field_ms;
        self.write_basic_header(3, id);
        if time_field_ms >= EXTENDED_TIMESTAMP && self.repeats_extended_timestamp {
            self.bytes.extend(time_field_ms.to_be_bytes());
        }
        self.write_payload(id);
        true
    }

    fn write_payload(&mut self, id: u32) {
        let stream = self.streams.get_mut(&id).unwrap();
        let length = self.chunk_size.min(stream.unsent_bytes.len());
        self.bytes.extend(stream.unsent_bytes.drain(..length));
        if stream.unsent_bytes.is_empty() && id != 2 {
            self.complete_messages.push(stream.message.clone());
        }
    }

    fn write_control(&mut self, type_id: u8, value: u32) {
        let payload = value.to_be_bytes().into();
        self.start_message(2, Message { type_id, payload, ..Message::default() });
        while self.continue_message(2) {}
    }
}

#[derive(Debug, Clone)]
enum Step {
    Start { id: u32, type_id: u8, stream_id: u32, delta_ms: u32, payload: Vec<u8> },
    Continue { id: u32 },
    Abort { id: u32 },
    SetChunkSize(u32),
}

fn generate_step() -> impl Strategy<Value = Step> {
    let id = || prop::sample::select(&[3, 63, 64, 319, 320, 65_599][..]);
    let deltas_ms = &[0, 40, 40, 0xff_fffe, 0xff_ffff, 0x100_0000, 0x100_0000, u32::MAX - 9][..];
    // Bytes in this range never form the extended timestamp that a sender omitted.
    let payload = prop::sample::select(&[0, 3, 128, 129, 700, 700][..])
        .prop_flat_map(|length| prop::collection::vec(0x40..0x80u8, length));
    let start =
        (id(), 8..=9u8, prop::bool::weighted(0.9), prop::sample::select(deltas_ms), payload)
            .prop_map(|(id, type_id, is_first_stream, delta_ms, payload)| Step::Start {
                id,
                type_id,
                stream_id: is_first_stream.into(),
                delta_ms,
                payload,
            });
    prop_oneof![
        8 => start,
        8 => id().prop_map(|id| Step::Continue { id }),
        1 => id().prop_map(|id| Step::Abort { id }),
        1 => prop_oneof![1..300u32, Just(0x7fff_ffff)].prop_map(Step::SetChunkSize),
    ]
}

proptest! {
    #[test]
    fn interleaved_messages_arrive_unchanged(
        steps in prop::collection::vec(generate_step(), 0..150),
        repeats_extended_timestamp: bool,
    ) {
        let mut sender = Sender {
            bytes: Vec::new(),
            complete_messages: Vec::new(),
            streams: BTreeMap::new(),
            chunk_size: DEFAULT_CHUNK_SIZE,
            repeats_extended_timestamp,
        };
        for step in steps {
            match step {
                Step::Start { id, type_id, stream_id, delta_ms, payload } => {
                    let previous_ms = sender.streams.get(&id).map_or(0, |s| s.message.timestamp_ms);
                    let timestamp_ms = previous_ms.wrapping_add(delta_ms);
                    sender.start_message(id, Message { type_id, stream_id, timestamp_ms, payload });
                }
                Step::Continue { id } => drop(sender.continue_message(id)),
                Step::Abort { id } => {
                    sender.write_control(message_type::ABORT, id);
                    sender.streams.entry(id).and_modify(|stream| stream.unsent_bytes.clear());
                }
                Step::SetChunkSize(size) => {
                    sender.write_control(message_type::SET_CHUNK_SIZE, size);
                    sender.chunk_size = size as usize;
                }
            }
        }
        // The reader looks four bytes ahead where an extended timestamp may be omitted.
        sender.write_control(message_type::ABORT, 3);
        let (messages, error) = read_messages(&sender.bytes);
        prop_assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof, "{}", error);
        prop_assert_eq!(messages, sender.complete_messages);
    }

    #[test]
    fn arbitrary_bytes_yield_no_more_payload_than_input(
        bytes in prop::collection::vec(prop_oneof![3 => 0..4u8, 1 => any::<u8>()], 0..2000),
    ) {
        let payload_lengths = read_messages(&bytes).0.into_iter().map(|m| m.payload.len());
        prop_assert!(payload_lengths.sum::<usize>() <= bytes.len());
    }
}

/// Example 1 of section 5.3.2.
#[test]
fn compressed_headers_repeat_the_timestamp_delta() {
    let headers: [&[u8]; 4] =
        [b"\x03\0\x03\xe8\0\0\x20\x08\x39\x30\0\0", b"\x83\0\0\x14", b"\xc3", b"\xc3"];
    let bytes = headers.map(|header| [header, &[7; 32]].concat()).concat();
    let expected = [1000, 1020, 1040, 1060].map(|timestamp_ms| Message {
        type_id: message_type::AUDIO,
        stream_id: 12345,
        timestamp_ms,
        payload: vec![7; 32],
    });
    assert_eq!(read_messages(&bytes).0, expected);
}

#[test]
fn a_continuation_may_repeat_the_full_header() {
    let header = b"\x04\0\0\x28\0\0\x82\x09\x01\0\0\0";
    let (messages, _) = read_messages(&[header, &[7; 128][..], header, &[7; 2]].concat());
    assert_eq!((messages[0].timestamp_ms, &messages[0].payload), (40, &vec![7; 130]));
}

#[test]
fn invalid_chunks_name_the_cause() {
    let incomplete = [&b"\x04\0\0\0\0\x01\0\x09\x01\0\0\0"[..], &[0; 128]].concat();
    let encode_chunk_size =
        |payload| Message::encode_chunks(message_type::SET_CHUNK_SIZE, 0, payload);
    for (bytes, expected) in [
        (vec![0xc5], "chunk stream 5 starts with a header of format 3"),
        ([&incomplete[..], b"\x44\0\0\0\0\0\x01\x09"].concat(), "within another message"),
        (encode_chunk_size(&[0; 4]), "invalid chunk size 0"),
        (encode_chunk_size(&[0x80, 0, 0, 0]), "invalid chunk size 2147483648"),
        (encode_chunk_size(&[1]), "type 1 is truncated"),
    ] {
        let error = read_messages(&bytes).1;
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn incomplete_messages_have_a_total_limit_that_aborts_release() {
    const CHUNK_BYTES: u32 = 4 << 20;
    let encode_control =
        |type_id, value: u32| Message::encode_chunks(type_id, 0, &value.to_be_bytes());
    for is_aborted in [false, true] {
        let mut bytes = encode_control(message_type::SET_CHUNK_SIZE, CHUNK_BYTES);
        for id in 3..13 {
            bytes.extend([id, 0, 0, 0, 0xff, 0xff, 0xff, message_type::VIDEO, 1, 0, 0, 0]);
            bytes.extend(iter::repeat_n(0, CHUNK_BYTES as usize));
            if is_aborted {
                bytes.extend(encode_control(message_type::ABORT, id.into()));
            }
        }
        let error = read_messages(&bytes).1;
        let is_at_end = error.kind() == io::ErrorKind::UnexpectedEof;
        assert_eq!(is_at_end, is_aborted, "{error}");
        assert!(is_at_end || error.to_string().contains("exceed 33554432 bytes"), "{error}");
    }
}

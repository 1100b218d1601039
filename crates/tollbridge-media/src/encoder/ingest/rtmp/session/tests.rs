use std::iter;

use proptest::prelude::*;

use super::*;

const HANDSHAKE_BYTES: usize = 1 + 2 * HANDSHAKE_PACKET_BYTES;
const READ_BYTES: usize = 100;

/// Delivers a client's bytes in reads of [`READ_BYTES`], and records the server's.
struct FakeSocket {
    input: io::Cursor<Vec<u8>>,
    output: Vec<u8>,
}

impl Read for FakeSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&mut self.input).take(READ_BYTES as u64).read(buffer)
    }
}

impl Write for FakeSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.output.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn accept_bytes(input: Vec<u8>) -> io::Result<Session<FakeSocket>> {
    Session::accept(FakeSocket { input: io::Cursor::new(input), output: Vec::new() })
}

/// Returns a session whose client sends each `(type_id, payload)` on message stream 1.
fn start_session(messages: &[(u8, Vec<u8>)]) -> Session<FakeSocket> {
    let chunk_size = (OUTPUT_CHUNK_SIZE as u32).to_be_bytes();
    let mut input = vec![VERSION; HANDSHAKE_BYTES];
    input.extend(Message::encode_chunks(message_type::SET_CHUNK_SIZE, 0, &chunk_size));
    input.extend(messages.iter().flat_map(|(id, payload)| Message::encode_chunks(*id, 1, payload)));
    accept_bytes(input).unwrap()
}

fn read_responses(session: &mut Session<FakeSocket>) -> Vec<Message> {
    let mut reader = MessageReader::new(&session.get_socket().output[HANDSHAKE_BYTES..]);
    iter::from_fn(|| reader.read_message().ok()).collect()
}

fn build_command(name: &str, transaction_id: f64, arguments: &[Value]) -> (u8, Vec<u8>) {
    let values = [&[Value::String(name), Value::Number(transaction_id)], arguments].concat();
    (message_type::AMF0_COMMAND, encode_values(&values))
}

#[test]
fn handshake_echoes_the_client_packet_and_offers_no_digest() {
    let client_packet: Vec<_> = (0..HANDSHAKE_PACKET_BYTES).map(|index| index as u8).collect();
    let input = [&[VERSION], &client_packet[..], &[0; HANDSHAKE_PACKET_BYTES]].concat();
    let mut session = accept_bytes(input).unwrap();
    let output = &session.get_socket().output;
    assert_eq!((output[0], &output[5..9]), (VERSION, &[0; 4][..]));
    assert_eq!(output[1 + HANDSHAKE_PACKET_BYTES..], client_packet);

    let error = accept_bytes(b"\x16\x03\x01".to_vec()).err().unwrap();
    assert!(error.to_string().contains("not rtmps://"), "{error}");
}

#[test]
fn commands_of_an_encoder_are_answered_in_both_encodings() {
    let key = [Value::Null, Value::String("key")];
    let publish = build_command("publish", 0.0, &[key[0], key[1], Value::String("live")]).1;
    let mut session = start_session(&[
        build_command("connect", 1.0, &[Value::Object(&[("app", Value::String("live"))])]),
        build_command("releaseStream", 0.0, &key),
        build_command("FCPublish", 3.0, &key),
        build_command("createStream", 4.0, &[Value::Null]),
        build_command("_checkbw", 5.0, &[Value::Null]),
        (message_type::AMF3_COMMAND, [&[0], &publish[..]].concat()),
        build_command("deleteStream", 6.0, &[Value::Null, Value::Number(1.0)]),
        build_command("play", 7.0, &key),
    ]);
    assert_eq!(session.read_event().unwrap(), Event::Publish { path: "/live/key".into() });
    session.accept_publication().unwrap();
    assert_eq!(session.read_event().unwrap(), Event::Unpublish);
    assert!(session.read_event().unwrap_err().to_string().contains("playback"));

    let responses = read_responses(&mut session);
    let commands: Vec<_> = (responses.iter())
        .filter(|message| message.type_id == message_type::AMF0_COMMAND)
        .map(|message| (message.stream_id, Command::parse(&message.payload).unwrap()))
        .map(|(stream_id, command)| (stream_id, command.name, command.transaction_id))
        .collect();
    let expected = [
        (0, "_result", 1.0),
        (0, "_result", 3.0),
        (0, "onFCPublish", 0.0),
        (0, "_result", 4.0),
        (1, "onStatus", 0.0),
    ];
    assert_eq!(commands, expected);
}

#[test]
fn bytes_are_acknowledged_within_a_message_and_pings_are_answered() {
    const WINDOW_BYTES: u32 = 5000;
    let mut session = start_session(&[
        (message_type::WINDOW_SIZE, WINDOW_BYTES.to_be_bytes().into()),
        (message_type::USER_CONTROL, vec![0, 6, 1, 2, 3, 4]),
        (message_type::VIDEO, vec![0; 18_000]),
    ]);
    assert!(matches!(session.read_event().unwrap(), Event::Media(_)));
    let responses = read_responses(&mut session);
    assert_eq!(responses[0].payload, [0, 7, 1, 2, 3, 4]);
    let acknowledgements: Vec<_> = (responses[1..].iter())
        .map(|message| (message.type_id, parse_control_value(message).unwrap()))
        .collect();
    let expected = [1, 2, 3, 4].map(|index| (message_type::ACKNOWLEDGEMENT, index * WINDOW_BYTES));
    assert_eq!(acknowledgements, expected);
}

#[test]
fn aggregate_timestamps_are_relative_to_its_first_message() {
    let tags: [&[u8]; 3] = [
        b"\x12\0\0\x01\xff\xff\xf0\0\0\0\0m\0\0\0\x0c",
        b"\x09\0\0\x02\xff\xff\xfa\0\0\0\0vv\0\0\0\x0d",
        b"\x08\0\0\x01\0\0\x04\x01\0\0\0a\0\0\0\x0c",
    ];
    let mut payload = tags.concat();
    let aggregate = Message { timestamp_ms: 500, payload: payload.clone(), ..Message::default() };
    let fields: Vec<_> = (split_aggregate(&aggregate).unwrap().into_iter())
        .map(|message| (message.type_id, message.timestamp_ms, message.payload))
        .collect();
    assert_eq!(fields, [(9, 510, b"vv".to_vec()), (8, 520, b"a".to_vec())]);

    payload.truncate(payload.len() - 5);
    let error = start_session(&[(message_type::AGGREGATE, payload)]).read_event().unwrap_err();
    assert_eq!(error.to_string(), "an aggregate message is truncated");
}

proptest! {
    #[test]
    fn arbitrary_messages_end_in_a_protocol_error_or_at_the_end_of_input(
        messages in prop::collection::vec(
            (0..24u8, prop::collection::vec(prop_oneof![0..7u8, any::<u8>()], 0..40)),
            0..10,
        ),
    ) {
        let mut session = start_session(&messages);
        let kind = iter::repeat_with(|| session.read_event()).find_map(Result::err).unwrap().kind();
        prop_assert!(matches!(kind, io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof));
    }
}

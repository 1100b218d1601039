//! Runs every parser that an RTMP client reaches, before and after its authentication.

use std::io::{self, Read, Write};

use super::super::flv::FlvDemuxer;
use super::session::{Event, Session};
use super::{get_track_kind, has_stream_key};
use crate::encoder::Secret;

/// The version byte and the two packets of a client's handshake.
const HANDSHAKE: [u8; 1 + 2 * 1536] = [3; _];

/// A connection that discards the server's bytes.
struct ScriptedSocket<R>(R);

impl<R: Read> Read for ScriptedSocket<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl<R> Write for ScriptedSocket<R> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Parses `bytes` as all that a client sends after the handshake, and returns the number of frames.
///
/// # Panics
/// If the frames hold more bytes than the client has sent.
pub fn parse_rtmp_connection(bytes: &[u8]) -> usize {
    let socket = ScriptedSocket(HANDSHAKE.chain(bytes));
    let mut session = Session::accept(socket).expect("the handshake is valid");
    let (mut demuxer, stream_key) = (FlvDemuxer::default(), Secret::new("stream/key".into()));
    let (mut frame_count, mut frame_byte_count) = (0, 0);
    while let Ok(event) = session.read_event() {
        let result = match event {
            Event::Publish { path } if has_stream_key(&path, &stream_key) => {
                session.accept_publication()
            }
            Event::Publish { .. } => session.send_refusal("the stream key is wrong"),
            Event::Unpublish => Ok(()),
            Event::Media(message) => {
                let kind = get_track_kind(&message);
                if let Ok(Some(frame)) =
                    demuxer.read_tag(kind, message.timestamp_ms, &message.payload)
                {
                    frame_count += 1;
                    frame_byte_count += frame.data.len();
                }
                Ok(())
            }
        };
        result.expect("writing to the socket cannot fail");
    }
    assert!(frame_byte_count <= bytes.len(), "{frame_byte_count} bytes from {}", bytes.len());
    frame_count
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::super::amf::{Value, encode_values};
    use super::super::chunk::{Message, message_type};
    use super::*;

    fn build_connection() -> Vec<u8> {
        let build_command = |name, arguments: &[Value]| {
            let values = [&[Value::String(name), Value::Number(1.0)], arguments].concat();
            Message::encode_chunks(message_type::AMF0_COMMAND, 0, &encode_values(&values))
        };
        [
            build_command("connect", &[Value::Object(&[("app", Value::String("live/stream"))])]),
            build_command("publish", &[Value::Null, Value::String("key")]),
            Message::encode_chunks(message_type::VIDEO, 1, b"\x90hvc1config"),
            Message::encode_chunks(message_type::VIDEO, 1, b"\x93hvc1frame"),
            Message::encode_chunks(message_type::AUDIO, 1, b"\x72frame"),
        ]
        .concat()
    }

    proptest! {
        #[test]
        fn mutations_after_a_valid_connection_lose_none_of_its_frames(errors in vec(any::<(usize, u8)>(), 0..8)) {
            let mut mutated = build_connection();
            let length = mutated.len();
            errors.into_iter().for_each(|(index, value)| mutated[index % length] = value);
            prop_assert!(parse_rtmp_connection(&[build_connection(), mutated].concat()) >= 2);
        }
    }
}

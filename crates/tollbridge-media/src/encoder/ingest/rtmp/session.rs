//! The server's side of one connection: the handshake, flow control and commands (RTMP 1.0,
//! sections 5.2, 5.4 and 7).

use std::collections::VecDeque;
use std::io::{self, BufReader, Read, Write};

use byteorder::{BigEndian, ReadBytesExt};

use super::amf::{Command, Value, encode_values};
use super::build_protocol_error;
use super::chunk::{Message, MessageReader, OUTPUT_CHUNK_SIZE, message_type, parse_control_value};

const VERSION: u8 = 3;
const HANDSHAKE_PACKET_BYTES: usize = 1536;
/// The number of unacknowledged bytes that the client may send.
const WINDOW_BYTES: u32 = 5_000_000;
const DYNAMIC_BANDWIDTH_LIMIT: u8 = 2;
/// The event types of user control messages.
const STREAM_BEGIN: [u8; 2] = [0, 0];
const PING_REQUEST: [u8; 2] = [0, 6];
const PING_RESPONSE: [u8; 2] = [0, 7];

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Event {
    /// The client awaits [`Session::accept_publication`] or [`Session::send_refusal`].
    Publish {
        /// `/APPLICATION/STREAM_NAME`.
        path: String,
    },
    Unpublish,
    /// An audio or video message.
    Media(Message),
}

/// Acknowledges bytes as they arrive, because one message can exceed the client's window.
struct AcknowledgingReader<S> {
    socket: S,
    /// Wraps around, as the sequence number of an acknowledgement does.
    received_byte_count: u32,
    acknowledged_byte_count: u32,
    interval_bytes: u32,
}

impl<S: Read + Write> Read for AcknowledgingReader<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.received_byte_count;
        if count.wrapping_sub(self.acknowledged_byte_count) >= self.interval_bytes {
            let type_id = message_type::ACKNOWLEDGEMENT;
            self.socket.write_all(&Message::encode_chunks(type_id, 0, &count.to_be_bytes()))?;
            self.acknowledged_byte_count = count;
        }
        let length = self.socket.read(buffer)?;
        self.received_byte_count = count.wrapping_add(length as u32);
        Ok(length)
    }
}

pub(super) struct Session<S> {
    reader: MessageReader<BufReader<AcknowledgingReader<S>>>,
    /// The audio and video messages of an aggregate that are not yet returned.
    pending_media: VecDeque<Message>,
    /// The application that the `connect` command has named.
    application: String,
    last_created_stream_id: u32,
    /// The message stream of the last `publish` command.
    publish_stream_id: u32,
}

impl<S: Read + Write> Session<S> {
    /// Performs the handshake. The zero version in S1 tells a client that offers a digest, such as
    /// ffmpeg or OBS, to use the plain handshake of the specification.
    pub(super) fn accept(socket: S) -> io::Result<Self> {
        let mut input = BufReader::new(AcknowledgingReader {
            socket,
            received_byte_count: 0,
            acknowledged_byte_count: 0,
            interval_bytes: WINDOW_BYTES / 2,
        });
        let version = input.read_u8()?;
        if version != VERSION {
            return Err(build_protocol_error(format!(
                "the handshake has version {version}, not {VERSION}: the encoder must use rtmp://, \
                 not rtmps:// or another protocol"
            )));
        }
        let mut packet = [0; HANDSHAKE_PACKET_BYTES];
        input.read_exact(&mut packet)?;
        let response = [&[VERSION][..], &[0; HANDSHAKE_PACKET_BYTES], &packet].concat();
        input.get_mut().socket.write_all(&response)?;
        input.read_exact(&mut packet)?;
        Ok(Self {
            reader: MessageReader::new(input),
            pending_media: VecDeque::new(),
            application: String::new(),
            last_created_stream_id: 0,
            publish_stream_id: 0,
        })
    }

    pub(super) fn get_socket(&mut self) -> &mut S {
        &mut self.reader.get_inner().get_mut().socket
    }

    /// Answers the client's messages until one needs the caller. Returns `UnexpectedEof` when the
    /// client has disconnected.
    pub(super) fn read_event(&mut self) -> io::Result<Event> {
        loop {
            if let Some(message) = self.pending_media.pop_front() {
                return Ok(Event::Media(message));
            }
            let message = self.reader.read_message()?;
            match (message.type_id, message.payload.as_slice()) {
                (message_type::AUDIO | message_type::VIDEO, _) => return Ok(Event::Media(message)),
                (message_type::AGGREGATE, _) => {
                    self.pending_media = split_aggregate(&message)
                        .map_err(|_| build_protocol_error("an aggregate message is truncated"))?;
                }
                (message_type::WINDOW_SIZE, _) => {
                    self.reader.get_inner().get_mut().interval_bytes =
                        parse_control_value(&message)?.clamp(1, WINDOW_BYTES / 2);
                }
                (message_type::USER_CONTROL, payload) => {
                    if let Some(timestamp) = payload.strip_prefix(&PING_REQUEST) {
                        self.send_control(message.type_id, &[&PING_RESPONSE, timestamp])?;
                    }
                }
                // An AMF3 command is an AMF0 command after a format byte.
                (message_type::AMF0_COMMAND, payload)
                | (message_type::AMF3_COMMAND, [0, payload @ ..]) => {
                    let command = Command::parse(payload)?;
                    if let Some(event) = self.handle_command(&command, message.stream_id)? {
                        return Ok(event);
                    }
                }
                _ => {}
            }
        }
    }

    pub(super) fn accept_publication(&mut self) -> io::Result<()> {
        let stream_id = self.publish_stream_id.to_be_bytes();
        self.send_control(message_type::USER_CONTROL, &[&STREAM_BEGIN, &stream_id])?;
        self.send_status("onStatus", "status", "NetStream.Publish.Start", "Publishing.")
    }

    /// Sends an error status, whose `description` the encoder can show to its operator.
    pub(super) fn send_refusal(&mut self, description: &str) -> io::Result<()> {
        self.send_status("onStatus", "error", "NetStream.Publish.BadName", description)
    }

    fn handle_command(&mut self, command: &Command, stream_id: u32) -> io::Result<Option<Event>> {
        match command.name {
            "connect" => self.accept_connection(command)?,
            "createStream" => {
                self.last_created_stream_id = self.last_created_stream_id.wrapping_add(1);
                let created_id = Value::Number(self.last_created_stream_id.into());
                self.send_result(command, Value::Null, created_id)?;
            }
            "releaseStream" => self.send_result(command, Value::Null, Value::Null)?,
            "FCPublish" => {
                self.send_result(command, Value::Null, Value::Null)?;
                self.send_status("onFCPublish", "status", "NetStream.Publish.Start", "")?;
            }
            "publish" => {
                self.publish_stream_id = stream_id;
                let path = format!("/{}/{}", self.application, command.argument);
                return Ok(Some(Event::Publish { path }));
            }
            "closeStream" | "deleteStream" => return Ok(Some(Event::Unpublish)),
            "play" => return Err(build_protocol_error("this server does not offer playback")),
            _ => {}
        }
        Ok(None)
    }

    fn accept_connection(&mut self, command: &Command) -> io::Result<()> {
        command.argument.clone_into(&mut self.application);
        let window = WINDOW_BYTES.to_be_bytes();
        self.send_control(message_type::WINDOW_SIZE, &[&window])?;
        self.send_control(
            message_type::SET_PEER_BANDWIDTH,
            &[&window, &[DYNAMIC_BANDWIDTH_LIMIT]],
        )?;
        let chunk_size = (OUTPUT_CHUNK_SIZE as u32).to_be_bytes();
        self.send_control(message_type::SET_CHUNK_SIZE, &[&chunk_size])?;
        let properties =
            [("fmsVer", Value::String("FMS/3,0,1,123")), ("capabilities", Value::Number(31.0))];
        let information = [
            ("level", Value::String("status")),
            ("code", Value::String("NetConnection.Connect.Success")),
            ("description", Value::String("Connected.")),
            ("objectEncoding", Value::Number(0.0)),
        ];
        self.send_result(command, Value::Object(&properties), Value::Object(&information))
    }

    /// Answers `command`, unless its transaction id of 0 says that it expects no answer.
    fn send_result(&mut self, command: &Command, object: Value, result: Value) -> io::Result<()> {
        if command.transaction_id == 0.0 {
            return Ok(());
        }
        let transaction_id = Value::Number(command.transaction_id);
        self.send_command(0, &[Value::String("_result"), transaction_id, object, result])
    }

    fn send_status(&mut self, name: &str, level: &str, code: &str, text: &str) -> io::Result<()> {
        let information = [("level", level), ("code", code), ("description", text)]
            .map(|(key, value)| (key, Value::String(value)));
        let values =
            [Value::String(name), Value::Number(0.0), Value::Null, Value::Object(&information)];
        self.send_command(self.publish_stream_id, &values)
    }

    fn send_command(&mut self, stream_id: u32, values: &[Value]) -> io::Result<()> {
        let type_id = message_type::AMF0_COMMAND;
        self.get_socket().write_all(&Message::encode_chunks(
            type_id,
            stream_id,
            &encode_values(values),
        ))
    }

    fn send_control(&mut self, type_id: u8, fields: &[&[u8]]) -> io::Result<()> {
        self.get_socket().write_all(&Message::encode_chunks(type_id, 0, &fields.concat()))
    }
}

/// Returns the audio and video messages in `aggregate`, with their timestamps shifted so that its
/// first message has the timestamp of the aggregate (section 7.1.6).
fn split_aggregate(aggregate: &Message) -> io::Result<VecDeque<Message>> {
    let mut input = aggregate.payload.as_slice();
    let (mut messages, mut first_time_ms) = (VecDeque::new(), None);
    while !input.is_empty() {
        let type_id = input.read_u8()?;
        let length = input.read_u24::<BigEndian>()? as usize;
        // The most significant byte comes last, as in an FLV tag.
        let time_ms = input.read_u32::<BigEndian>()?.rotate_right(8);
        let _stream_id = input.read_u24::<BigEndian>()?;
        let payload = input.split_off(..length).ok_or(io::ErrorKind::UnexpectedEof)?;
        let _back_pointer = input.read_u32::<BigEndian>()?;
        let offset_ms = time_ms.wrapping_sub(*first_time_ms.get_or_insert(time_ms));
        if matches!(type_id, message_type::AUDIO | message_type::VIDEO) {
            messages.push_back(Message {
                type_id,
                stream_id: aggregate.stream_id,
                timestamp_ms: aggregate.timestamp_ms.wrapping_add(offset_ms),
                payload: payload.to_vec(),
            });
        }
    }
    Ok(messages)
}

#[cfg(test)]
mod tests;

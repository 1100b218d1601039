//! The chunk stream, which splits and interleaves messages (RTMP 1.0, sections 5.3 and 5.4).

use std::collections::{HashMap, VecDeque};
use std::io::{self, Read};
use std::mem;

use byteorder::{BigEndian, LittleEndian, ReadBytesExt};

use super::build_protocol_error;

/// The message type ids.
pub(super) mod message_type {
    pub const SET_CHUNK_SIZE: u8 = 1;
    pub const ABORT: u8 = 2;
    pub const ACKNOWLEDGEMENT: u8 = 3;
    pub const USER_CONTROL: u8 = 4;
    pub const WINDOW_SIZE: u8 = 5;
    pub const SET_PEER_BANDWIDTH: u8 = 6;
    pub const AUDIO: u8 = 8;
    pub const VIDEO: u8 = 9;
    pub const AMF3_COMMAND: u8 = 17;
    pub const AMF0_COMMAND: u8 = 20;
    pub const AGGREGATE: u8 = 22;
}

const DEFAULT_CHUNK_SIZE: usize = 128;
/// The chunk size that the server announces before it sends a longer message than the default.
pub(super) const OUTPUT_CHUNK_SIZE: usize = 4096;
/// The value of a 24-bit timestamp field that announces a 32-bit field after the header.
const EXTENDED_TIMESTAMP: u32 = 0xff_ffff;
/// The limit on all incomplete messages together. One message has less than 16 MiB.
const MAX_BUFFERED_BYTES: usize = 32 << 20;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Message {
    pub(super) type_id: u8,
    pub(super) stream_id: u32,
    pub(super) timestamp_ms: u32,
    pub(super) payload: Vec<u8>,
}

impl Message {
    /// Returns the chunks of a message from the server, whose timestamp is always 0.
    pub(super) fn encode_chunks(type_id: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
        let chunk_stream_id = if type_id == message_type::AMF0_COMMAND { 3 } else { 2 };
        let parts: Vec<_> = payload.chunks(OUTPUT_CHUNK_SIZE).collect();
        [
            &[chunk_stream_id, 0, 0, 0][..],
            &(payload.len() as u32).to_be_bytes()[1..],
            &[type_id],
            &stream_id.to_le_bytes(),
            &parts.join(&(0xc0 | chunk_stream_id)),
        ]
        .concat()
    }
}

/// The fields that a chunk inherits from the previous chunk of its chunk stream.
#[derive(Clone, Copy, Default)]
struct Header {
    /// The absolute timestamp in a header of format 0, and the delta in the others.
    time_field_ms: u32,
    is_time_extended: bool,
    length: usize,
    type_id: u8,
    stream_id: u32,
}

#[derive(Default)]
struct ChunkStream {
    header: Header,
    timestamp_ms: u32,
    /// The received part of an incomplete message.
    payload: Vec<u8>,
}

/// A reader to which bytes can be returned.
struct PushbackReader<R> {
    returned_bytes: VecDeque<u8>,
    inner: R,
}

impl<R: Read> Read for PushbackReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.returned_bytes.is_empty() {
            self.inner.read(buffer)
        } else {
            self.returned_bytes.read(buffer)
        }
    }
}

/// Reassembles messages, and applies Set Chunk Size and Abort.
pub(super) struct MessageReader<R> {
    input: PushbackReader<R>,
    chunk_size: usize,
    /// The format of chunk stream ids limits this map to 65,598 entries.
    streams: HashMap<u32, ChunkStream>,
    buffered_byte_count: usize,
}

impl<R: Read> MessageReader<R> {
    pub(super) fn new(inner: R) -> Self {
        Self {
            input: PushbackReader { returned_bytes: VecDeque::new(), inner },
            chunk_size: DEFAULT_CHUNK_SIZE,
            streams: HashMap::new(),
            buffered_byte_count: 0,
        }
    }

    pub(super) fn get_inner(&mut self) -> &mut R {
        &mut self.input.inner
    }

    /// Returns the next complete message, or `UnexpectedEof` at the end of the input.
    pub(super) fn read_message(&mut self) -> io::Result<Message> {
        loop {
            let Some(message) = self.read_chunk()? else { continue };
            match message.type_id {
                message_type::SET_CHUNK_SIZE => match parse_control_value(&message)? {
                    size @ 1..=0x7fff_ffff => self.chunk_size = size as usize,
                    size => return Err(build_protocol_error(format!("invalid chunk size {size}"))),
                },
                message_type::ABORT => {
                    if let Some(stream) = self.streams.get_mut(&parse_control_value(&message)?) {
                        self.buffered_byte_count -= mem::take(&mut stream.payload).len();
                    }
                }
                _ => return Ok(message),
            }
        }
    }

    fn read_chunk(&mut self) -> io::Result<Option<Message>> {
        let first_byte = self.input.read_u8()?;
        let format = first_byte >> 6;
        let id = match first_byte & 0x3f {
            0 => 64 + u32::from(self.input.read_u8()?),
            1 => 64 + u32::from(self.input.read_u16::<LittleEndian>()?),
            id => id.into(),
        };
        // librtmp starts its control stream with format 1, which lacks only the stream id.
        if format >= 2 && !self.streams.contains_key(&id) {
            let problem = format!("chunk stream {id} starts with a header of format {format}");
            return Err(build_protocol_error(problem));
        }
        let stream = self.streams.entry(id).or_default();
        let header = read_header(&mut self.input, format, stream)?;
        if stream.payload.is_empty() {
            let base_ms = if format == 0 { 0 } else { stream.timestamp_ms };
            stream.timestamp_ms = base_ms.wrapping_add(header.time_field_ms);
        } else if (header.length, header.type_id) != (stream.header.length, stream.header.type_id) {
            let problem = format!("chunk stream {id} starts a message within another message");
            return Err(build_protocol_error(problem));
        }
        stream.header = header;

        let byte_count = self.chunk_size.min(header.length - stream.payload.len());
        self.buffered_byte_count += byte_count;
        if self.buffered_byte_count > MAX_BUFFERED_BYTES {
            let problem = format!("the incomplete messages exceed {MAX_BUFFERED_BYTES} bytes");
            return Err(build_protocol_error(problem));
        }
        // The buffer grows with the received bytes, not with the announced length.
        if (&mut self.input).take(byte_count as u64).read_to_end(&mut stream.payload)? < byte_count
        {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if stream.payload.len() < header.length {
            return Ok(None);
        }
        self.buffered_byte_count -= header.length;
        Ok(Some(Message {
            type_id: header.type_id,
            stream_id: header.stream_id,
            timestamp_ms: stream.timestamp_ms,
            payload: mem::take(&mut stream.payload),
        }))
    }
}

fn read_header(
    input: &mut PushbackReader<impl Read>,
    format: u8,
    stream: &ChunkStream,
) -> io::Result<Header> {
    let mut header = stream.header;
    if format <= 2 {
        header.time_field_ms = input.read_u24::<BigEndian>()?;
        header.is_time_extended = header.time_field_ms == EXTENDED_TIMESTAMP;
    }
    if format <= 1 {
        header.length = input.read_u24::<BigEndian>()? as usize;
        header.type_id = input.read_u8()?;
    }
    if format == 0 {
        header.stream_id = input.read_u32::<LittleEndian>()?;
    }
    if header.is_time_extended {
        let value = input.read_u32::<BigEndian>()?;
        // Some senders omit the field from continuation chunks, where it can only be a repetition.
        if format == 3 && !stream.payload.is_empty() && value != header.time_field_ms {
            value.to_le_bytes().into_iter().for_each(|byte| input.returned_bytes.push_front(byte));
        } else {
            header.time_field_ms = value;
        }
    }
    Ok(header)
}

/// Returns the 32-bit value at the start of a protocol control message.
pub(super) fn parse_control_value(message: &Message) -> io::Result<u32> {
    message.payload.as_slice().read_u32::<BigEndian>().map_err(|_| {
        build_protocol_error(format!("a control message of type {} is truncated", message.type_id))
    })
}

#[cfg(test)]
mod tests;

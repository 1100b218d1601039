//! The parts of RTMP and Enhanced RTMP that ffmpeg 5.1 cannot send.

use std::io::{ErrorKind, Read, Write};
use std::net::Shutdown;
use std::thread;

use webm_iterable::WebmIterator;
use webm_iterable::matroska_spec::{Block, MatroskaSpec as Tag};

use super::*;

const AUDIO: u8 = 8;
const VIDEO: u8 = 9;
const PART_MS: u32 = 3000;
/// The decode time precedes the presentation time by at most this much.
const REORDER_MS: u32 = 80;
const EXTENDED_TIMESTAMP: u32 = 0xff_ffff;

/// `(FourCC, ffmpeg options)`.
type Codec = (&'static str, &'static str);
const H264: Codec = ("avc1", "libx264 -preset ultrafast -bf 1");
const AAC: Codec = ("mp4a", "aac");

struct Message {
    type_id: u8,
    time_ms: u32,
    payload: Vec<u8>,
}

/// Returns [`PART_MS`] of the pulse feed as Enhanced RTMP messages, from `start_ms`.
fn encode_messages(video: Codec, audio: Codec, start_ms: u32) -> Vec<Message> {
    let input = build_pulse_input("320x180", "25");
    let options = format!("-t {PART_MS}ms -g 25 -c:v {} -c:a {} -ar 48000", video.1, audio.1);
    // ffmpeg seeks back to write the configuration of AV1 and FLAC.
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut command = build_ffmpeg(&format!("{input} {options} -y -f matroska"));
    assert!(command.arg(file.path()).status().unwrap().success());
    let (mut tracks, mut cluster_ms) = (Vec::new(), 0);
    for tag in WebmIterator::new(file, &[]) {
        match tag.unwrap() {
            Tag::TrackNumber(_) => tracks.push((Vec::new(), Vec::new())),
            Tag::CodecPrivate(bytes) => tracks.last_mut().unwrap().0 = bytes,
            Tag::Timestamp(time_ms) => cluster_ms = time_ms as u32,
            Tag::SimpleBlock(bytes) | Tag::Block(bytes) => {
                let block = Block::try_from(&bytes).unwrap();
                let time_ms = (start_ms + cluster_ms).saturating_add_signed(block.timestamp.into());
                tracks[block.track as usize - 1].1.push((time_ms, block.raw_frame_data().to_vec()));
            }
            _ => {}
        }
    }
    let mut messages = Vec::new();
    for ((configuration, frames), (type_id, (four_cc, _))) in
        tracks.into_iter().zip([(VIDEO, video), (AUDIO, audio)])
    {
        let has_offset = matches!(four_cc, "avc1" | "hvc1");
        let delay_ms = if has_offset { 0 } else { REORDER_MS };
        let mut decode_times_ms: Vec<_> = frames.iter().map(|frame| frame.0 + delay_ms).collect();
        decode_times_ms.sort();
        let payload = [&[0x90], four_cc.as_bytes(), &configuration].concat();
        messages.push(Message { type_id, time_ms: decode_times_ms[0], payload });
        for ((presentation_ms, data), time_ms) in frames.into_iter().zip(decode_times_ms) {
            let offset = (presentation_ms + REORDER_MS - time_ms).to_be_bytes();
            let offset = if has_offset { &offset[1..] } else { &[] };
            let payload = [&[0x91], four_cc.as_bytes(), offset, &data].concat();
            messages.push(Message { type_id, time_ms, payload });
        }
    }
    messages.sort_by_key(|message| message.time_ms);
    messages
}

struct Client {
    stream: TcpStream,
    chunk_size: usize,
}

impl Client {
    /// Returns once the server has accepted the publication.
    fn publish(encoder: &Encoder) -> Self {
        let Source::Rtmp(address) = *encoder.get_source() else { unreachable!() };
        let mut client = Self { stream: TcpStream::connect(address).unwrap(), chunk_size: 128 };
        client.stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        client.stream.set_nodelay(true).unwrap();
        client.write_chunks([vec![3; 1 + 2 * 1536]]);
        for (name, arguments) in [
            ("connect", "\x03\0\0\x09"),
            ("createStream", "\x05"),
            ("publish", "\x05\x02\0\x03key"),
        ] {
            let name = [&[2, 0, name.len() as u8], name.as_bytes()].concat();
            let payload = [&name[..], &[0], &1f64.to_be_bytes(), arguments.as_bytes()].concat();
            client.write_message(3, &Message { type_id: 20, time_ms: 0, payload });
        }
        let mut response = Vec::new();
        while !response.ends_with(b"NetStream.Publish.Start") {
            assert_eq!((&client.stream).take(1).read_to_end(&mut response).unwrap(), 1);
        }
        client
    }

    fn split_message(&self, chunk_stream_id: u8, message: &Message) -> Vec<Vec<u8>> {
        let first_header = [
            &[chunk_stream_id][..],
            &message.time_ms.min(EXTENDED_TIMESTAMP).to_be_bytes()[1..],
            &(message.payload.len() as u32).to_be_bytes()[1..],
            &[message.type_id, 1, 0, 0, 0],
        ];
        let headers =
            iter::once(first_header.concat()).chain(iter::repeat(vec![0xc0 | chunk_stream_id]));
        let time = message.time_ms.to_be_bytes();
        let extension = if message.time_ms >= EXTENDED_TIMESTAMP { &time[..] } else { &[] };
        (headers.zip(message.payload.chunks(self.chunk_size)))
            .map(|(header, data)| [&header, extension, data].concat())
            .collect()
    }

    fn write_chunks(&mut self, chunks: impl IntoIterator<Item = Vec<u8>>) {
        self.stream.write_all(&chunks.into_iter().flatten().collect::<Vec<_>>()).unwrap();
    }

    fn write_message(&mut self, chunk_stream_id: u8, message: &Message) {
        self.write_chunks(self.split_message(chunk_stream_id, message));
    }

    fn write_control(&mut self, type_id: u8, value: u32) {
        self.write_message(
            2,
            &Message { type_id, time_ms: 0, payload: value.to_be_bytes().into() },
        );
    }

    /// Returns what the server sends until it closes the connection.
    fn read_remaining_text(&mut self) -> String {
        let mut bytes = Vec::new();
        self.stream.read_to_end(&mut bytes).unwrap();
        String::from_utf8_lossy(&bytes).into()
    }
}

/// Passes each message to `write` at its time, and returns all chunks of the feed.
fn play_messages(
    messages: &[Message],
    mut write: impl FnMut(&mut Client, &Message) + Send,
) -> Vec<EncodedChunk> {
    let mut encoder = start_encoder("rtmp://127.0.0.1:0/live", None).unwrap();
    let mut client = Client::publish(&encoder);
    let mut chunks = Vec::new();
    thread::scope(|scope| {
        let sender = scope.spawn(|| {
            let start_time = Instant::now();
            for message in messages {
                let elapsed_ms = message.time_ms.saturating_sub(messages[0].time_ms);
                thread::sleep(
                    Duration::from_millis(elapsed_ms.into()).saturating_sub(start_time.elapsed()),
                );
                write(&mut client, message);
            }
            client.stream.shutdown(Shutdown::Write).unwrap();
            assert!(!client.read_remaining_text().contains("error"));
        });
        while !sender.is_finished() {
            if let Output::Chunk(encoded) = encoder.wait_for_output().unwrap() {
                chunks.push(encoded);
            }
        }
    });
    encoder.end_feed();
    chunks.extend(read_chunks(&mut encoder, usize::MAX));
    chunks
}

/// Asserts that the flash of each second but the first has played, with its beep.
fn assert_pulses(chunks: &[EncodedChunk], duration_ms: u32) {
    assert_lip_sync(chunks);
    let flashes = find_pulses(chunks).0;
    assert!(flashes.len() >= duration_ms as usize / 1000 - 1, "flashes at {flashes:?}");
}

#[test]
fn enhanced_codecs_play_in_sync_one_after_another_on_one_connection() {
    let parts = [
        (("hvc1", "libx265 -x265-params log-level=none:bframes=1"), ("Opus", "libopus")),
        (("av01", "libaom-av1 -usage realtime -cpu-used 8"), ("fLaC", "flac")),
        (("vp09", "libvpx-vp9 -deadline realtime -cpu-used 8"), ("ac-3", "ac3")),
        (("vp08", "libvpx -deadline realtime"), ("ec-3", "eac3")),
        (H264, (".mp3", "libmp3lame")),
    ];
    let messages: Vec<_> = (parts.into_iter().zip(0..))
        .flat_map(|((video, audio), index)| encode_messages(video, audio, index * PART_MS))
        .collect();
    let chunks = play_messages(&messages, |client, message| client.write_message(4, message));
    assert_pulses(&chunks, parts.len() as u32 * PART_MS);
}

#[test]
fn interleaved_aborted_and_aggregated_messages_play_across_the_24_bit_timestamp_limit() {
    let messages = encode_messages(H264, AAC, EXTENDED_TIMESTAMP - 1500);
    let mut pending_video_chunks = Vec::new();
    let chunks = play_messages(&messages, |client, message| {
        if message.type_id == VIDEO {
            client.write_chunks(pending_video_chunks.drain(..));
            client.chunk_size = 4 + message.time_ms as usize % 7;
            client.write_control(1, client.chunk_size as u32);
            pending_video_chunks = client.split_message(6, message);
            client.write_chunks([pending_video_chunks[0].clone()]);
            client.write_control(2, 6);
            client.write_chunks([pending_video_chunks.remove(0)]);
        } else {
            let length = message.payload.len() as u32;
            let header = [&[AUDIO], &length.to_be_bytes()[1..], &[0, 0, 99, 0, 0, 0, 0]].concat();
            let payload = [&header[..], &message.payload, &(length + 11).to_be_bytes()].concat();
            client.write_message(4, &Message { type_id: 22, time_ms: message.time_ms, payload });
        }
    });
    assert_pulses(&chunks, PART_MS);
}

#[test]
fn flash_codecs_play_in_sync() {
    let mut encoder = start_encoder("rtmp://:0", None).unwrap();
    let source = encoder.get_source();
    let _sender = Sender::start(&format!("-c:v flv -c:a pcm_alaw -ar 8000 -f flv {source}/live"));
    assert_lip_sync(&read_chunks(&mut encoder, 16));
}

#[test]
fn unsupported_codec_is_refused_by_name() {
    let encoder = start_encoder("rtmp://:0", None).unwrap();
    let mut client = Client::publish(&encoder);
    client.write_message(4, &Message { type_id: VIDEO, time_ms: 0, payload: b"\x91vvc1x".into() });
    let response = client.read_remaining_text();
    assert!(response.contains("the video codec `vvc1` is not supported"), "{response}");
}

#[test]
fn idle_publisher_stays_connected_until_another_encoder_needs_the_slot() {
    let encoder = start_encoder("rtmp://:0", None).unwrap();
    let mut first = Client::publish(&encoder);
    first.stream.set_read_timeout(Some(Duration::from_secs(4))).unwrap();
    let error = first.stream.read_to_end(&mut Vec::new()).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::WouldBlock);

    let _second = Client::publish(&encoder);
    assert!(first.read_remaining_text().contains("another has connected"));
}

#[test]
fn client_without_a_publication_has_a_byte_limit() {
    let encoder = start_encoder("rtmp://:0", None).unwrap();
    let mut client = Client::publish(&encoder);
    let payload = [&b"\x02\0\x0cdeleteStream\0"[..], &[0; 8]].concat();
    client.write_message(3, &Message { type_id: 20, time_ms: 0, payload });
    client.write_message(4, &Message { type_id: VIDEO, time_ms: 0, payload: vec![0; 100_000] });
    assert!(client.read_remaining_text().contains("no stream key within 16384 bytes"));
}

#[test]
fn refused_encoder_may_keep_sending_before_it_reads_the_cause() {
    let encoder = start_encoder("rtmp://:0", None).unwrap();
    let mut client = Client::publish(&encoder);
    let message = Message { type_id: VIDEO, time_ms: 0, payload: b"\x91vvc1x".into() };
    let deadline = Instant::now() + Duration::from_secs(2);
    while Instant::now() < deadline {
        client.write_message(6, &message);
        thread::sleep(Duration::from_millis(100));
    }
    assert!(client.read_remaining_text().contains("`vvc1` is not supported"));
}

#[test]
fn sender_that_stalls_briefly_holds_no_picture() {
    let mut encoder = start_encoder("rtmp://:0", None).unwrap();
    let sender =
        Sender::start(&format!("-tune zerolatency -f flv {}/live/key", encoder.get_source()));
    read_chunks(&mut encoder, 10);
    let previous_count = encoder.get_status().ingest.missing_picture_count;
    let script = format!("kill -STOP {0}; sleep 0.42; kill -CONT {0}", sender.0.id());
    let mut stall = Command::new("sh").args(["-c", &script]).spawn().unwrap();
    let chunks = read_chunks(&mut encoder, 10);
    assert!(stall.wait().unwrap().success());
    assert_eq!(chunks[9].chunk - chunks[0].chunk, 9);
    // The correction of drift repeats single pictures.
    let repeat_count = encoder.get_status().ingest.missing_picture_count - previous_count;
    assert!(repeat_count <= 2, "{repeat_count} pictures were repeated");
}

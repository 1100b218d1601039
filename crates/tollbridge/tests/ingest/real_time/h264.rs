//! The whole pipeline with H.264, whose encoder is a process of its own.

use tollbridge_media::VideoCodec;
use tollbridge_media::encoder::encode_protocol::ENCODE_ARGUMENT;

use super::*;

fn find_encoding_process() -> Option<String> {
    let parent_id = std::process::id().to_string();
    let output =
        Command::new("pgrep").args(["-P", &parent_id, "-f", "--", ENCODE_ARGUMENT]).output();
    String::from_utf8(output.unwrap().stdout).unwrap().lines().next().map(str::to_owned)
}

#[test]
fn sender_stays_connected_while_the_encoding_process_crashes_or_stalls() {
    let config = build_config("rtmp://127.0.0.1:0").unwrap();
    let config = EncoderConfig { codec: VideoCodec::H264, ..config };
    let mut encoder = Encoder::start(config, 1000, Instant::now()).unwrap();
    let mut sender = Sender::start(&format!("-f flv {}/key", encoder.get_source()));
    read_chunks(&mut encoder, 3);
    for (restart_count, signal) in (1..).zip(["-KILL", "-STOP"]) {
        let process_id = find_encoding_process().unwrap();
        assert!(Command::new("kill").args([signal, &process_id]).status().unwrap().success());
        let chunks = read_chunks(&mut encoder, 20);
        assert_eq!(encoder.get_status().ingest.restart_count, restart_count);
        assert_lip_sync(&chunks[1..]);
    }
    assert!(sender.0.try_wait().unwrap().is_none(), "the sender has been disconnected");
    drop(encoder);
    assert_eq!(find_encoding_process(), None);
}

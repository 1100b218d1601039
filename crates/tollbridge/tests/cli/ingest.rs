//! What a publisher reports about its input, and the recording of chunk sizes.

use std::io::Read;
use std::net::UdpSocket;
use std::process::{Command, Stdio};

use tollbridge_netem::generator::{Variants, generate_scenario};

use crate::harness::{Stream, wait_until};

#[test]
fn real_time_lost_sound_of_the_selected_program_shows_in_health_status_and_metrics() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let _origin = stream.start_origin(0, "");
    let address = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let publisher = stream.start_node(&format!(
        "publish stream.toml --source rtp://{address} --program 2 --max-height 360"
    ));
    let arguments = "-v error -nostdin -re -f lavfi -i testsrc2=320x180:25 -f lavfi -i sine=d=3 -t 12 -map 0 -map 0 \
         -map 1 -c:v libx264 -preset ultrafast -g 25 -max_interleave_delta 100000 \
         -program program_num=1:st=0 -program program_num=2:st=1:st=2 -f mpegts -";
    let mut feed = Command::new("ffmpeg")
        .args(arguments.split_whitespace())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut pipe = feed.stdout.take().unwrap();
    std::thread::spawn(move || {
        let (socket, mut payload) = (UdpSocket::bind("127.0.0.1:0").unwrap(), [0; 188]);
        for number in 0..=u16::MAX {
            if pipe.read_exact(&mut payload).is_err() {
                return;
            }
            let datagram = [&[0x80, 33][..], &number.to_be_bytes(), &[0; 8], &payload].concat();
            socket.send_to(&datagram, address).unwrap();
        }
    });
    let get_metric = |name: &str| -> Option<f64> {
        let (text, prefix) = (publisher.get_text("/metrics").1, format!("tollbridge_{name} "));
        text.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
    };

    wait_until("the sound plays", || {
        get_metric("healthy") == Some(1.0) && get_metric("ingest_audio_level_dbfs") > Some(-20.0)
    });
    let status: serde_json::Value = serde_json::from_str(&publisher.get_text("/status").1).unwrap();
    assert_eq!(status["ingest"]["program"], 2);
    assert_eq!(status["ingest"]["audio"], "mp2, 44100 Hz, 1 channel");

    wait_until("the sound is lost", || {
        publisher.get_text("/health").1.starts_with("the sound is lost")
    });
    for (name, expected) in [
        ("healthy", 0.0),
        ("ingest_audio_missing", 1.0),
        ("ingest_audio_level_dbfs", -96.0),
        ("ingest_damaged", 0.0),
        ("ingest_lost_packets_total", 0.0),
    ] {
        assert_eq!(get_metric(name), Some(expected), "{name}");
    }
    assert!(get_metric("ingest_rate_bytes_per_second") > Some(10_000.0));
    feed.kill().unwrap();
    feed.wait().unwrap();
}

#[test]
fn real_time_recorded_sizes_of_the_encoder_replay_in_a_scenario() {
    let output = Command::new(env!("CARGO_BIN_EXE_tollbridge"))
        .args("record-sizes --source test --duration 2s --max-height 360".split(' '))
        .args(["--keyframe-interval-ms", "600"])
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, output.stdout).unwrap();

    let mut scenario = generate_scenario(1, Variants::default());
    scenario.set_chunk_sizes(file.path().into()).unwrap();
    assert_eq!(scenario.keyframe_interval_s, 0.6);
    let factors = scenario.chunk_sizes.unwrap().get_factors();
    assert_eq!(factors.len(), 9);
    let sum_base_sizes = |offset| factors.iter().skip(offset).step_by(3).map(|f| f[0]).sum::<f64>();
    let [keyframe_sum, next_sum, last_sum] = [0, 1, 2].map(sum_base_sizes);
    assert!(keyframe_sum > next_sum.max(last_sum), "{factors:?}");
}

//! Scenarios that replay recorded chunk sizes.

use tempfile::TempDir;
use tollbridge_netem::Scenario;
use tollbridge_netem::chunk_sizes::SizeRecording;
use tollbridge_netem::generator::{Variants, generate_scenario};
use tollbridge_netem::records::Runner;
use tollbridge_proto::stream::{Layout, SyntheticSource};
use tollbridge_proto::{Duration, StandardSuite};

const SCENARIO_TEXT: &str = r#"
name = "replay"
seed = 1
duration_s = 4
viewers = 1
layer_kbps = [200, 400, 800, 1200, 2000]
keyframe_interval_s = 0.4
chunk_sizes = "sizes.toml"
core_delay_ms = [2, 15]
origins = { count = 1, uplink_kbps = 10000 }
event = [{ at_s = 0, action = "join", fraction = 1.0 }]

[[class]]
name = "cable"
share = 1.0
downlink_kbps = [20000, 20000]
uplink_kbps = [2000, 2000]
delay_ms = [5, 15]
jitter_ms = 0
loss = 0
queue_ms = 100
"#;

/// Each layer's nominal size is 2,500 bytes.
fn build_recording() -> SizeRecording {
    SizeRecording {
        layer_kbps: [100, 200, 300, 400, 500],
        keyframe_interval_chunks: 2,
        payload_bytes: vec![vec![3750, 5000, 2500, 2500, 2500], vec![1250, 0, 0, 1250, 2500]],
    }
}

fn load_scenario(recording_text: &str) -> Result<Scenario, String> {
    let directory = TempDir::new().expect("a directory can be created");
    for (name, text) in [("sizes.toml", recording_text), ("replay.toml", SCENARIO_TEXT)] {
        std::fs::write(directory.path().join(name), text).expect("the directory is writable");
    }
    Scenario::load_file(&directory.path().join("replay.toml")).map_err(|error| error.to_string())
}

#[test]
fn sizes_repeat_and_scale_with_the_layout_and_the_run_states_their_rates() {
    let scenario = load_scenario(&build_recording().to_string()).unwrap();
    let source = SyntheticSource::<StandardSuite>::new(1, Duration::from_millis(400), 1.0)
        .with_size_factors(scenario.chunk_sizes.as_ref().unwrap().get_factors());
    let layout = Layout::new(scenario.layer_kbps).unwrap();
    let get_sizes = |chunk| source.generate_payloads(chunk, &layout).map(|payload| payload.len());
    assert_eq!([0, 6].map(get_sizes), [[7500, 10_000, 10_000, 10_000, 20_000]; 2]);
    assert_eq!([1, 7].map(get_sizes), [[2500, 0, 0, 5000, 20_000]; 2]);

    let run = scenario.build_run_info(Runner::Simulator, 1);
    assert_eq!(run.layer_kbps, [200.0, 400.0, 600.0, 900.0, 1700.0]);
    let adapted_kbps = scenario.compute_published_kbps([200, 600, 1000, 1800, 2000]);
    assert_eq!(adapted_kbps, [200.0, 600.0, 800.0, 1400.0, 1600.0]);
}

#[test]
fn invalid_recordings_are_refused_with_the_cause() {
    let text = build_recording().to_string();
    let cases = [
        ("chunks = 2", "chunks = 1", "keyframe_interval_s must be 0.2"),
        ("chunks = 2", "chunks = 0", "expected a positive multiple"),
        ("chunks = 2", "chunks = 3", "expected a positive multiple"),
        ("[1250, 0, 0,", "[1250, 0,", "payload_bytes[1] has 4 sizes"),
        ("[1250, 0, 0,", "[1250, 0, 0, 0,", "payload_bytes[1] has 6 sizes"),
        ("3750", "4000000000", "payload_bytes[0][0] is 4000000000"),
        ("5000", "0", "chunk_sizes must have bytes in every layer"),
        ("[100, 200,", "[200, 200,", "sizes.toml: layer_kbps"),
        ("payload_bytes", "bytes", "unknown field `bytes`"),
    ];
    for (valid, invalid, expected) in cases {
        let message = load_scenario(&text.replace(valid, invalid)).unwrap_err();
        assert!(message.contains(expected), "expected {expected} in: {message}");
    }
    for (source, expected) in [("absent.toml", "No such file"), ("builtin", "of 1 or 2")] {
        let error = Scenario::parse_text(&SCENARIO_TEXT.replace("sizes.toml", source)).unwrap_err();
        assert!(error.to_string().contains(expected), "expected {expected} in: {error}");
    }
}

#[test]
fn builtin_sizes_keep_each_generated_keyframe_interval_and_survive_formatting() {
    let mut intervals_s = Vec::new();
    for seed in 1..=8 {
        let mut scenario = generate_scenario(seed, Variants::default());
        intervals_s.push(scenario.keyframe_interval_s);
        scenario.set_chunk_sizes("builtin".into()).unwrap();
        assert_eq!(Some(&scenario.keyframe_interval_s), intervals_s.last());
        assert_eq!(Scenario::parse_text(&scenario.format_text().unwrap()).unwrap(), scenario);
    }
    assert!(intervals_s.contains(&1.0) && intervals_s.contains(&2.0), "{intervals_s:?}");
}

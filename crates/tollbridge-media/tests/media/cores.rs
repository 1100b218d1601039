//! The CPU time of the VP9 encoder.
#![cfg(target_os = "linux")]

use tollbridge_media::encoder::{ChunkEncoder, ChunkPlan};

use crate::support::*;

/// nextest runs each test in a process of its own, so the CPU time is that of this encoder.
#[test]
fn encoder_uses_at_most_its_cores() {
    let read_cpu_time_s = || {
        let text = std::fs::read_to_string("/proc/self/stat").unwrap();
        let fields = text.rsplit(')').next().unwrap().split_whitespace();
        fields.skip(11).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum::<f64>()
    };
    let (clip, mut encoder) = (render_clip(BUSY_GRAPH, 15), ChunkEncoder::new(1, 5).unwrap());
    let (start_time, start_cpu_time_s) = (std::time::Instant::now(), read_cpu_time_s());
    for (chunk, raw) in (0..).zip(&clip) {
        encoder.encode_chunk(raw, &ChunkPlan::new(chunk, HEIGHT)).unwrap();
    }
    let core_count = (read_cpu_time_s() - start_cpu_time_s) / start_time.elapsed().as_secs_f64();
    assert!(core_count < 1.2, "{core_count} cores");
}

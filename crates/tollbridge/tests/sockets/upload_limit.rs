//! `--max-upload` caps media, repairs, probes and control together, and `--upload-quota` ends relaying.

use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::harness::{NodeProcess, Stream};

const WINDOW: Duration = Duration::from_secs(5);
/// What a pacer may send at once beyond its rate: 100 ms, or 2 % of the window.
const BURST_TIME: Duration = Duration::from_millis(100);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const SAMPLE_COUNT: usize = 250;
const CHURNING_LEAF_COUNT: usize = 6;
const ORIGIN_KBPS: f64 = 4000.0;
const RELAY_KBPS: f64 = 2000.0;

/// A reading of a node's counters, taken between two times.
struct Sample {
    requested_at: Instant,
    received_at: Instant,
    sent_bytes: u64,
}

#[test]
fn send_rate_stays_below_the_limit_in_every_window_while_neighbours_pull() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let origin = stream.start_origin(0, &format!("--max-upload {ORIGIN_KBPS}"));
    let _publisher = stream.start_publisher("");
    let relay = stream.start_viewer(&format!("--max-upload {RELAY_KBPS}"));
    relay.wait_for_status("the relay plays", |status| status.played_layer_count > 0);
    let mut leaves: Vec<_> =
        (0..CHURNING_LEAF_COUNT + 2).map(|_| stream.start_viewer("--no-relay")).collect();
    let other_relay = stream.start_viewer("--max-upload 3Mbit");
    relay.wait_for_status("the relay has children", |status| status.child_count > 0);

    let (mut origin_samples, mut relay_samples) = (Vec::new(), Vec::new());
    for index in 0..SAMPLE_COUNT {
        // While the other relay is paused, its children pull what they miss from their neighbours.
        match index % 40 {
            // A lower limit makes the relay hand children over, while it still serves them.
            15 => set_limit(&relay, RELAY_KBPS * 0.75),
            30 => set_limit(&relay, RELAY_KBPS),
            20 => other_relay.send_signal(Signal::STOP),
            35 => other_relay.send_signal(Signal::CONT),
            _ => {}
        }
        // A new viewer pulls the chunks that it needs to start.
        if index % 5 == 0 {
            leaves[index / 5 % CHURNING_LEAF_COUNT] = stream.start_viewer("--no-relay");
        }
        origin_samples.push(take_sample(&origin));
        relay_samples.push(take_sample(&relay));
        std::thread::sleep(SAMPLE_INTERVAL);
    }
    let repair_bytes = [&origin, &relay].map(|node| node.get_status().counters.sent.repair);
    assert_ne!(repair_bytes, [0, 0], "no neighbour pulled");
    assert!(leaves.iter().any(|leaf| leaf.get_status().counters.played_chunk_count > 0));
    let peaks_kbps = [origin_samples, relay_samples].map(|samples| find_peak_kbps(&samples));
    eprintln!("peaks: {peaks_kbps:.0?} kbit/s; repairs: {repair_bytes:?} bytes");
    for (peak_kbps, limit_kbps) in peaks_kbps.into_iter().zip([ORIGIN_KBPS, RELAY_KBPS]) {
        assert!(peak_kbps <= limit_kbps, "sent {peak_kbps:.0} kbit/s; the limit is {limit_kbps}");
        assert!(peak_kbps >= limit_kbps / 2.0, "a load of {peak_kbps:.0} kbit/s tests no limit");
    }
}

#[test]
fn quota_that_an_earlier_run_used_up_stops_relaying_until_its_count_is_reset() {
    let stream = Stream::create(&["127.0.0.1"], "");
    std::fs::write(stream.get_path("limits.toml.count"), "used_bytes = 5_000_000_000").unwrap();
    let _nodes = [stream.start_origin(0, "--max-upload 2Mbit"), stream.start_publisher("")];
    let relay = stream.start_viewer("--max-layer 0 --limits-file limits.toml --upload-quota 5GB");
    let _leaves = [(); 3].map(|()| stream.start_viewer("--no-relay"));
    relay.wait_for_status("the relay has played for 6 s", |status| {
        assert_eq!((status.budget_kbps, status.counters.sent.media), (0, 0));
        status.counters.played_chunk_count >= 30
    });
    assert_eq!(relay.send_request("DELETE", "/limits/count", &[], "").status(), 200);
    relay.wait_for_status("the relay offers uplink", |status| status.budget_kbps > 0);
}

fn set_limit(viewer: &NodeProcess, kbps: f64) {
    let body = format!(r#"{{"max_upload_kbps": {kbps}}}"#);
    let headers = [("content-type", "application/json")];
    assert_eq!(viewer.send_request("PATCH", "/limits", &headers, &body).status(), 200);
}

fn take_sample(node: &NodeProcess) -> Sample {
    let requested_at = Instant::now();
    let sent = node.get_status().counters.sent;
    let sent_bytes = sent.media + sent.repair + sent.control + sent.probe;
    Sample { requested_at, received_at: Instant::now(), sent_bytes }
}

/// A slow response lengthens a window, so load on the test's host cannot raise the result.
fn find_peak_kbps(samples: &[Sample]) -> f64 {
    let rates = samples.iter().filter_map(|first| {
        let last = samples.iter().find(|last| last.received_at >= first.requested_at + WINDOW)?;
        let duration = last.received_at - first.requested_at + BURST_TIME;
        Some((last.sent_bytes - first.sent_bytes) as f64 / 125.0 / duration.as_secs_f64())
    });
    rates.fold(0.0, f64::max)
}

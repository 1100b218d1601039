//! CPU and memory of real node processes on loopback:
//! `cargo bench -p tollbridge --bench cost_per_peer -- [viewer] [relay] [origin] [joins] [overload] [rush]
//! [rush-rtp] [rush-channel] [share] [relay-server] [--scale=FACTOR] [--origin-cores=COUNT]
//! [--children=COUNT] [--join-rate=RATE]`. The factor
//! multiplies the viewers and joins of the last five cases, for a machine with fewer cores.
//! `--children` sets the number of viewers in `share` that get media, and `--join-rate` the others' joins
//! a second.
//!
//! `journal/cost-per-peer.md` has the method and the roofline. Linux only.
#![allow(clippy::unwrap_used)]

mod audience;
mod control_client;
mod crowd;
#[allow(dead_code)]
#[path = "../../crates/tollbridge/tests/cli/harness.rs"]
mod harness;
mod joins;

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::fs;
use std::str::FromStr;
use std::sync::LazyLock;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use crowd::ChunkCounts;
use harness::{NodeProcess, Stream};
use joins::Client;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tollbridge_node::RtpSupport;
use tollbridge_node::files::Descriptor;
use tollbridge_proto::StreamDescriptor;

const WARM_UP_TIME: Duration = Duration::from_secs(30);
const MEASUREMENT_TIME: Duration = Duration::from_secs(20);
const SETTLING_TIME: Duration = Duration::from_secs(3);
const JOINS_PER_SECOND: u32 = 1_000;
const RUSH_VIEWER_COUNT: u32 = 4_000;
const RUSH_JOINS_PER_SECOND: u32 = 2_000;
/// A browser's connection outlasts its join by 10 s, so these and the viewers are 32,000 at once.
const BROWSER_JOINS_PER_SECOND: u32 = 4_000;
const BROWSER_JOIN_TIME: Duration = Duration::from_secs(7);
/// With [`RUSH_VIEWER_COUNT`], one of ten origins' share of 1,000,000 viewers.
const CONTROL_CLIENT_COUNT: u32 = 96_000;

/// The totals of one process at one moment.
struct Sample {
    taken_at: Instant,
    cpu_ns: u64,
    run_queue_ns: u64,
    wake_count: u64,
    sent_bytes: u64,
    received_bytes: u64,
    skip_count: u64,
}

/// What one process used between two samples.
struct Usage {
    cpu_percent: f64,
    /// Time spent waiting for a core. Unless it is small, the host was the limit.
    run_queue_percent: f64,
    wakes_per_second: f64,
    sent_mbps: f64,
    received_mbps: f64,
    skip_count: f64,
    peak_resident_mib: f64,
    anonymous_mib: f64,
}

fn main() {
    let (flags, names): (Vec<_>, Vec<_>) =
        std::env::args().skip(1).partition(|a| a.starts_with('-'));
    // `cargo test --all-targets` also runs this program, without the flag.
    if !flags.iter().any(|flag| flag == "--bench") {
        return;
    }
    println!(
        "case                    nodes  in Mbit/s out Mbit/s  CPU %  wait %  wakes/s  peak MiB  anon MiB  skips"
    );
    let cases: [(&str, fn()); 10] = [
        ("viewer", measure_viewers),
        ("relay", measure_relay),
        ("origin", || measure_origin(205, false)),
        // Each join also fetches the base layer's backlog, which takes more uplink than the 50
        // viewers.
        ("joins", || measure_origin(50, true)),
        ("overload", || measure_origin(205, true)),
        ("rush", || measure_rush(Client::Native, RUSH_JOINS_PER_SECOND, MEASUREMENT_TIME)),
        ("rush-rtp", || measure_browser_rush(RtpSupport::BOTH)),
        ("rush-channel", || measure_browser_rush(RtpSupport::NONE)),
        ("share", measure_share),
        ("relay-server", measure_relay_server),
    ];
    for (name, measure_case) in cases {
        if names.is_empty() || names.iter().any(|selected| selected == name) {
            measure_case();
        }
    }
}

/// Each viewer has uplink for a little more than one copy, and a player that reads every byte.
fn measure_viewers() {
    let (stream, _origin, _publisher) = start_broadcast("--max-upload 25Mbit");
    let viewers = start_viewers(&stream, 24, "--max-upload 6.5Mbit");
    for viewer in &viewers {
        let response = viewer.send_request("GET", "/chunks", &[], "");
        let mut reader = response.into_body().into_reader();
        std::thread::spawn(move || std::io::copy(&mut reader, &mut std::io::sink()));
    }
    std::thread::sleep(WARM_UP_TIME);
    let mut usages = measure_nodes(&viewers, wait_for_measurement);
    print_mean("all viewers", &usages);
    usages.retain(|usage| usage.sent_mbps >= 4.5 && usage.received_mbps >= 4.5);
    print_mean("4.5 Mbit/s in and out", &usages);
}

/// The origin has uplink for little more than the relay, which therefore serves the other viewers.
fn measure_relay() {
    let (stream, _origin, _publisher) = start_broadcast("--max-upload 9Mbit");
    let relay = start_viewers(&stream, 1, "");
    relay[0].wait_for_status("the relay plays all layers", |status| status.played_layer_count == 5);
    let leaves = start_viewers(&stream, 11, "--no-relay");
    std::thread::sleep(WARM_UP_TIME);
    let nodes: Vec<_> = relay.into_iter().chain(leaves).collect();
    let usages = measure_nodes(&nodes, wait_for_measurement);
    print_mean("relay", &usages[..1]);
    print_mean("its children", &usages[1..]);
}

/// No viewer relays, so the origin sends every copy. With `has_joins`, more viewers come and go.
fn measure_origin(viewer_count: u8, has_joins: bool) {
    let (stream, origin, _publisher) = start_broadcast("");
    let viewers = start_viewers(&stream, viewer_count, "--no-relay");
    std::thread::sleep(WARM_UP_TIME);
    let nodes: Vec<_> = [origin].into_iter().chain(viewers).collect();
    if !has_joins {
        let usages = measure_nodes(&nodes, wait_for_measurement);
        print_mean("origin", &usages[..1]);
        return print_mean("its children", &usages[1..]);
    }

    let descriptor = load_descriptor(&stream);
    let mut join_times = Vec::new();
    let usages = measure_nodes(&nodes, || {
        join_times =
            joins::run_joins(&descriptor, Client::Native, JOINS_PER_SECOND, MEASUREMENT_TIME)
    });
    print_mean("origin during joins", &usages[..1]);
    print_mean("its children", &usages[1..]);
    print_joins(join_times, JOINS_PER_SECOND, MEASUREMENT_TIME);
}

/// One origin sends 1 Gbit/s to 4,000 viewers, first alone and then while more come and go. It
/// needs about 8 cores and 16,000 file descriptors.
fn measure_rush(client: Client, join_rate: u32, join_time: Duration) {
    let (viewer_count, join_rate) = (scale_count(RUSH_VIEWER_COUNT), scale_count(join_rate));
    let (stream, origin, _publisher) = start_base_layer_broadcast();
    let descriptor = load_descriptor(&stream);
    crowd::run_crowd(
        &descriptor,
        |_| client,
        viewer_count,
        |counts| {
            std::thread::sleep(WARM_UP_TIME);
            measure_threads(
                &format!("origin of {viewer_count}"),
                &origin,
                counts,
                wait_for_measurement,
            );
            measure_threads("the same during joins", &origin, counts, || {
                let join_times = joins::run_joins(&descriptor, client, join_rate, join_time);
                print_joins(join_times, join_rate, join_time);
            });
        },
    );
}

/// One origin sends 1 Gbit/s to 4,000 viewers of a web audience, while 96,000 more join at 4,000 a
/// second and stay. These get no media from it. It needs about 16 cores and 10 GB.
fn measure_share() {
    let [viewer_count, client_count] = [RUSH_VIEWER_COUNT, CONTROL_CLIENT_COUNT].map(scale_count);
    let join_rate = parse_flag("--join-rate=").unwrap_or(scale_count(BROWSER_JOINS_PER_SECOND));
    let join_time = Duration::from_secs((client_count / join_rate).into());
    let (stream, origin, _publisher) = start_base_layer_broadcast();
    let descriptor = load_descriptor(&stream);
    let crowd_count = parse_flag("--children=").unwrap_or(viewer_count);
    crowd::run_crowd(&descriptor, audience::select_web_client, crowd_count, |counts| {
        std::thread::sleep(if crowd_count > 0 { WARM_UP_TIME } else { SETTLING_TIME });
        audience::run_audience(&descriptor, (client_count, join_rate), |log| {
            let take_log = || std::mem::take(&mut *log.lock().unwrap());
            measure_threads("origin during joins", &origin, counts, || {
                std::thread::sleep(join_time)
            });
            std::thread::sleep(SETTLING_TIME);
            print_joins(take_log().join_times, join_rate, join_time);
            let name = format!("origin of {}", origin.get_status().neighbour_count);
            measure_threads(&name, &origin, counts, wait_for_measurement);
            let log = take_log();
            let answered_count = log.round_trips.len();
            let percentiles = format_percentiles(log.round_trips);
            println!("{answered_count} of {} pings answered: {percentiles}", log.ping_count);
        });
    });
}

/// The origin has uplink for little more than a relay server, which sends 1 Gbit/s to 4,000 browsers.
fn measure_relay_server() {
    let stream = Stream::create(&["127.0.0.1"], "");
    let _origin = stream.start_origin(0, "--max-upload 20Mbit");
    let _publisher = stream.start_publisher("--layer-kbps 225,700,1400,2600,4500");
    let credential = stream.run_successfully("relay-credential stream.toml");
    fs::write(stream.get_path("credential"), credential).unwrap();
    let relay = stream.start_node("relay stream.toml --credential credential --listen 127.0.0.1:0");
    let viewer_count = scale_count(RUSH_VIEWER_COUNT);
    crowd::run_crowd(
        &load_descriptor(&stream),
        |_| Client::Browser(RtpSupport::BOTH),
        viewer_count,
        |counts| {
            std::thread::sleep(WARM_UP_TIME);
            measure_threads(
                &format!("relay of {viewer_count}"),
                &relay,
                counts,
                wait_for_measurement,
            );
        },
    );
}

/// Prints the use of each kind of thread of `origin` during `run_load`, and the crowd's chunks.
fn measure_threads(
    name: &str,
    origin: &NodeProcess,
    counts: &ChunkCounts,
    run_load: impl FnOnce(),
) {
    let first_threads = read_threads(origin);
    counts.played_count.store(0, Ordering::Relaxed);
    counts.skipped_count.store(0, Ordering::Relaxed);
    let started_at = Instant::now();
    print_mean(name, &measure_nodes(std::slice::from_ref(origin), run_load));
    let mut percentages = BTreeMap::<_, Vec<_>>::new();
    for ((name, first), (_, last)) in first_threads.iter().zip(read_threads(origin)) {
        let percent = (last[0] - first[0]) as f64 / 1e7 / started_at.elapsed().as_secs_f64();
        if percent >= 0.5 {
            percentages.entry(name).or_default().push(format!("{percent:.0}"));
        }
    }
    percentages.iter().for_each(|(name, values)| print!("{name} {} %, ", values.join(" ")));
    println!("{:?} chunks played, {:?} skipped", counts.played_count, counts.skipped_count);
}

/// Applies `--scale`.
fn scale_count(count: u32) -> u32 {
    (f64::from(count) * parse_flag("--scale=").unwrap_or(1.0)) as u32
}

fn parse_flag<T: FromStr<Err: Debug>>(prefix: &str) -> Option<T> {
    std::env::args().find_map(|own| Some(own.strip_prefix(prefix)?.parse().unwrap()))
}

/// The base layer takes 250 kbit/s on the wire. With `--origin-cores`, the origin has that many
/// cores to itself.
fn start_base_layer_broadcast() -> (Stream, NodeProcess, NodeProcess) {
    static ALL_CORES: LazyLock<CpuSet> = LazyLock::new(|| sched_getaffinity(None).unwrap());
    let (mut origin_cores, mut other_cores) = (*ALL_CORES, *ALL_CORES);
    if let Some(origin_count) = parse_flag::<usize>("--origin-cores=") {
        for (rank, core) in (0..CpuSet::MAX_CPU).filter(|&own| ALL_CORES.is_set(own)).enumerate() {
            if rank < origin_count { &mut other_cores } else { &mut origin_cores }.unset(core);
        }
    }
    let stream = Stream::create(&["127.0.0.1"], "");
    sched_setaffinity(None, &origin_cores).unwrap();
    let origin = stream.start_origin(0, "");
    sched_setaffinity(None, &other_cores).unwrap();
    let publisher = stream.start_publisher("--layer-kbps 225,700,1400,2600,4500");
    (stream, origin, publisher)
}

/// The same with real ICE, DTLS, SRTP and SCTP.
fn measure_browser_rush(rtp: RtpSupport) {
    measure_rush(Client::Browser(rtp), BROWSER_JOINS_PER_SECOND, BROWSER_JOIN_TIME);
}

fn load_descriptor(stream: &Stream) -> StreamDescriptor {
    let descriptor = Descriptor::load(stream.get_path("stream.toml").to_str().unwrap()).unwrap();
    descriptor.resolve_origins().unwrap()
}

fn print_joins(join_times: Vec<Duration>, rate: u32, duration: Duration) {
    let (admitted_count, offered_count) = (join_times.len(), rate * duration.as_secs() as u32);
    let percentiles = format_percentiles(join_times);
    println!(
        "{admitted_count} of {offered_count} joins admitted, at {rate} a second: {percentiles}"
    );
}

fn format_percentiles(mut times: Vec<Duration>) -> String {
    times.sort();
    let get_percentile = |percent| times.get(times.len() * percent / 100).unwrap_or(&Duration::MAX);
    format!("p50 {:.0?}, p99 {:.0?}", get_percentile(50), get_percentile(99))
}

fn start_broadcast(origin_flags: &str) -> (Stream, NodeProcess, NodeProcess) {
    let stream = Stream::create(&["127.0.0.1"], "");
    let (origin, publisher) = (stream.start_origin(0, origin_flags), stream.start_publisher(""));
    (stream, origin, publisher)
}

/// Gives each viewer its own loopback address, as each household has.
fn start_viewers(stream: &Stream, count: u8, flags: &str) -> Vec<NodeProcess> {
    let start_viewer =
        |host| stream.start_viewer(&format!("--listen 127.0.{count}.{host}:0 {flags}"));
    (1..=count).map(start_viewer).collect()
}

fn wait_for_measurement() {
    std::thread::sleep(MEASUREMENT_TIME);
}

fn measure_nodes(nodes: &[NodeProcess], run_load: impl FnOnce()) -> Vec<Usage> {
    let first_samples: Vec<_> = nodes.iter().map(take_sample).collect();
    run_load();
    (nodes.iter().zip(first_samples))
        .map(|(node, first)| {
            let last = take_sample(node);
            let seconds = (last.taken_at - first.taken_at).as_secs_f64();
            let compute_rate =
                |get: fn(&Sample) -> u64| (get(&last) - get(&first)) as f64 / seconds;
            Usage {
                cpu_percent: compute_rate(|sample| sample.cpu_ns) / 1e7,
                run_queue_percent: compute_rate(|sample| sample.run_queue_ns) / 1e7,
                wakes_per_second: compute_rate(|sample| sample.wake_count),
                sent_mbps: compute_rate(|sample| sample.sent_bytes) * 8e-6,
                received_mbps: compute_rate(|sample| sample.received_bytes) * 8e-6,
                skip_count: (last.skip_count - first.skip_count) as f64,
                peak_resident_mib: read_memory_mib(node, "VmHWM:"),
                anonymous_mib: read_memory_mib(node, "RssAnon:"),
            }
        })
        .collect()
}

fn take_sample(node: &NodeProcess) -> Sample {
    let counters = node.get_status().counters;
    let (mut cpu_ns, mut run_queue_ns, mut wake_count) = (0, 0, 0);
    for (_, fields) in read_threads(node) {
        cpu_ns += fields[0];
        run_queue_ns += fields[1];
        wake_count += fields[2];
    }
    let sent = counters.sent;
    Sample {
        taken_at: Instant::now(),
        cpu_ns,
        run_queue_ns,
        wake_count,
        sent_bytes: sent.media + sent.repair + sent.control + sent.probe,
        received_bytes: counters.received_bytes,
        skip_count: counters.skipped_chunk_count,
    }
}

/// Returns each thread's name, and its time on a CPU, in user and kernel mode, its time in the run
/// queue, and its number of time slices.
fn read_threads(node: &NodeProcess) -> Vec<(String, Vec<u64>)> {
    let read_thread = |task: std::io::Result<fs::DirEntry>| {
        let directory = task.unwrap().path();
        let [name, times] =
            ["comm", "schedstat"].map(|file| fs::read_to_string(directory.join(file)).unwrap());
        (name.trim().into(), times.split_whitespace().map(|field| field.parse().unwrap()).collect())
    };
    fs::read_dir(format!("/proc/{}/task", node.get_process_id()))
        .unwrap()
        .map(read_thread)
        .collect()
}

fn read_memory_mib(node: &NodeProcess, key: &str) -> f64 {
    let status = fs::read_to_string(format!("/proc/{}/status", node.get_process_id())).unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix(key)).unwrap();
    value.trim_end_matches("kB").trim().parse::<f64>().unwrap() / 1024.0
}

fn print_mean(name: &str, usages: &[Usage]) {
    let mean = |get: fn(&Usage) -> f64| usages.iter().map(get).sum::<f64>() / usages.len() as f64;
    println!(
        "{name:23} {:5} {:10.2} {:10.2} {:6.2} {:7.1} {:8.0} {:9.1} {:9.1} {:6.2}",
        usages.len(),
        mean(|usage| usage.received_mbps),
        mean(|usage| usage.sent_mbps),
        mean(|usage| usage.cpu_percent),
        mean(|usage| usage.run_queue_percent),
        mean(|usage| usage.wakes_per_second),
        mean(|usage| usage.peak_resident_mib),
        mean(|usage| usage.anonymous_mib),
        mean(|usage| usage.skip_count),
    );
}

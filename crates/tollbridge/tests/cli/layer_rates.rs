//! A change of the layer rates, with the real encoder and one process per peer.

use std::io::{BufRead, BufReader, Read};
use std::ops::Range;
use std::path::Path;
use std::process::{Command, Stdio};

use base64::prelude::{BASE64_STANDARD, Engine};
use tempfile::TempDir;
use tollbridge_proto::stream::Layout;
use tollbridge_proto::{LAYER_COUNT, Status};

use crate::harness::TIMEOUT;
use crate::player::Line;
use crate::swarm::Runner;

const SCENARIO_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/layer-rates.toml");
const CLASS_NAMES: [&str; 4] = ["fiber", "cable", "dsl", "4g"];
/// The noise makes every layer use its whole rate, and the size keeps the encoder within one core.
const CLIP_GRAPH: &str = "testsrc2=640x360:25,noise=alls=12:allf=t";
/// From 40 s to 60 s, the earliest time of a change.
const CHUNKS_BEFORE: Range<u32> = 200..300;
/// From 75 s to 85 s.
const CHUNKS_AFTER: Range<u32> = 375..425;
const DECODED_SECONDS: usize = 80;

/// What one viewer delivered, up to the end of [`CHUNKS_AFTER`].
struct Playback {
    /// For each chunk, its number and the size of each played layer.
    layer_sizes: Vec<(u32, Vec<usize>)>,
    /// The first `stream_time_ms` at which `/status` showed other layer rates, and those rates.
    change: Option<(u64, [u32; LAYER_COUNT])>,
}

#[test]
fn real_time_encoder_follows_the_audience_without_a_skip_or_a_decoding_error() {
    let directory = TempDir::new().unwrap();
    let clip_path = directory.path().join("clip.mkv");
    let clip_arguments =
        format!("-f lavfi -i {CLIP_GRAPH} -f lavfi -i sine -t 4 -c:v mjpeg -q:v 2");
    run_ffmpeg(&format!("{clip_arguments} {}", clip_path.display()));
    let (_demo, urls) = start_demo(&clip_path);

    let playbacks = std::thread::scope(|scope| {
        for url in &urls {
            scope.spawn(|| assert_video_decodes(url));
        }
        let readers = urls.each_ref().map(|url| scope.spawn(|| read_playback(url)));
        readers.map(|reader| reader.join().unwrap())
    });

    let (change_ms, adapted_kbps) = playbacks[0].change.expect("the layer rates change");
    println!("at {change_ms} ms, the layer rates change to {adapted_kbps:?}");
    assert!(change_ms >= 60_000);
    for (name, playback) in CLASS_NAMES.iter().zip(&playbacks) {
        assert_eq!(playback.change.unzip().1, Some(adapted_kbps), "{name}");
    }
    let adapted_layout = Layout::new(adapted_kbps).unwrap();
    let share_before = assert_rates_match(&playbacks, CHUNKS_BEFORE, Layout::default());
    let share_after = assert_rates_match(&playbacks, CHUNKS_AFTER, adapted_layout);
    assert!(share_after > 1.05 * share_before, "the share {share_before} became {share_after}");
}

/// Asserts that the layers of `chunks` have the rates of `layout` at the fiber viewer. Returns the
/// mean played rate of all viewers, as a share of the rate of all layers.
///
/// On a busy host the encoder repeats pictures, which lowers the rates of all layers alike, so the
/// lower bound is relative to their sum.
fn assert_rates_match(playbacks: &[Playback], chunks: Range<u32>, layout: Layout) -> f64 {
    let layer_kbps = playbacks[0].measure_layer_kbps(chunks.clone());
    let played_kbps: Vec<_> =
        playbacks.iter().map(|playback| playback.measure_played_kbps(chunks.clone())).collect();
    println!("chunks {chunks:?}: layers {layer_kbps:.0?}, viewers {played_kbps:.0?} kbit/s");
    let total_kbps: f64 = layer_kbps.iter().sum();
    let total_ratio = total_kbps / layout.get_cumulative_rate(LAYER_COUNT).as_kbps() as f64;
    for (layer, kbps) in layer_kbps.into_iter().enumerate() {
        let ratio = kbps / layout.get_layer_rate(layer).as_kbps() as f64;
        let expected_ratios = 0.85 * total_ratio..=1.05;
        assert!(expected_ratios.contains(&ratio), "layer {layer} uses {ratio} of its rate");
    }
    played_kbps.iter().sum::<f64>() / playbacks.len() as f64 / total_kbps
}

impl Playback {
    fn iter_layer_sizes(&self, chunks: Range<u32>) -> impl Iterator<Item = &Vec<usize>> {
        let rows = self.layer_sizes.iter().filter(move |(chunk, _)| chunks.contains(chunk));
        rows.map(|(_, sizes)| sizes)
    }

    fn measure_played_kbps(&self, chunks: Range<u32>) -> f64 {
        compute_mean_kbps(self.iter_layer_sizes(chunks).map(|sizes| sizes.iter().sum()))
    }

    /// Returns the rate of each layer, over those of `chunks` in which it was played.
    fn measure_layer_kbps(&self, chunks: Range<u32>) -> [f64; LAYER_COUNT] {
        std::array::from_fn(|layer| {
            let rows = self.iter_layer_sizes(chunks.clone());
            compute_mean_kbps(rows.filter_map(|sizes| sizes.get(layer).copied()))
        })
    }
}

/// Returns the demo, and the address of its viewer of each of [`CLASS_NAMES`].
fn start_demo(clip_path: &Path) -> (Runner, [String; CLASS_NAMES.len()]) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollbridge"));
    command.args(["demo", "--scenario", SCENARIO_PATH]).arg(clip_path).stdout(Stdio::piped());
    let mut demo = Runner(command.spawn().unwrap());
    let lines = BufReader::new(demo.0.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
    let pages: Vec<_> =
        lines.filter(|line| line.contains("Mbit/s down")).take(CLASS_NAMES.len()).collect();
    let urls = CLASS_NAMES.map(|name| {
        let page = pages.iter().find(|line| line.trim_start().starts_with(name)).expect(name);
        page.split(' ').find(|word| word.starts_with("http://")).unwrap().to_owned()
    });
    (demo, urls)
}

/// Reads `/chunks` of the viewer at `url`, and asserts that it skips and omits nothing.
fn read_playback(url: &str) -> Playback {
    let mut playback = Playback { layer_sizes: Vec::new(), change: None };
    for text in BufReader::new(open_url(&format!("{url}chunks"))).lines() {
        let Line { chunk, layers, skip, .. } = serde_json::from_str(&text.unwrap()).unwrap();
        assert_eq!(skip, None, "chunk {chunk} at {url}");
        assert!(playback.layer_sizes.last().is_none_or(|(previous, _)| previous + 1 == chunk));
        if chunk == CHUNKS_AFTER.end {
            return playback;
        }
        let sizes = layers.iter().map(|layer| BASE64_STANDARD.decode(layer).unwrap().len());
        playback.layer_sizes.push((chunk, sizes.collect()));
        if playback.change.is_none() {
            let status: Status =
                serde_json::from_reader(open_url(&format!("{url}status"))).unwrap();
            let is_changed = status.layer_kbps != Layout::default().get_cumulative_kbps();
            playback.change =
                is_changed.then_some((status.stream_time_ms.unwrap(), status.layer_kbps));
        }
    }
    panic!("{url}chunks ended before chunk {}", CHUNKS_AFTER.end);
}

fn assert_video_decodes(url: &str) {
    let input = format!("-xerror -threads 1 -t {DECODED_SECONDS} -i {url}live.webm");
    let frames = run_ffmpeg(&format!("{input} -fps_mode passthrough -f framecrc -"));
    let picture_count = frames.lines().filter(|line| line.starts_with("0,")).count();
    assert!(picture_count >= (DECODED_SECONDS - 1) * 25, "{picture_count} pictures from {url}");
}

/// Returns the standard output of ffmpeg, and asserts that it reported no error.
fn run_ffmpeg(arguments: &str) -> String {
    let mut ffmpeg = Command::new("ffmpeg");
    let output = ffmpeg.args(["-v", "error"]).args(arguments.split(' ')).output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && errors.is_empty(), "ffmpeg {arguments}: {errors}");
    String::from_utf8(output.stdout).unwrap()
}

fn open_url(url: &str) -> impl Read + use<> {
    let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(TIMEOUT * 2));
    config.build().new_agent().get(url).call().unwrap().into_body().into_reader()
}

/// Returns the mean rate of chunks of 200 ms that have `sizes` bytes.
fn compute_mean_kbps(sizes: impl Iterator<Item = usize>) -> f64 {
    let (chunk_count, byte_count) =
        sizes.fold((0, 0), |(count, sum), size| (count + 1, sum + size));
    byte_count as f64 * 8.0 / 200.0 / f64::from(chunk_count)
}

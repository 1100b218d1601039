#!/usr/bin/env python3
"""Prints the VMAF of each layer prefix beside single-layer renditions at the same five rates.

Every stream has 25 frames/s and a keyframe each second, and is scored at 1080p after bicubic
upscaling. A rendition gets its rate less that of the audio, at the best of three heights. The
layering penalty is a prefix's rate over the rate at which a rendition reaches the same score. Both
rates are measured, and include the audio.
"""

import argparse
import itertools
import math
import os
import re
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

RATES_KBPS = [300, 700, 1400, 2600, 4500]
# The renditions extend beyond the layers, so that no score is extrapolated far.
RENDITION_KBPS = [150, *RATES_KBPS, 8000]
AUDIO_KBPS = 24
CHUNKS_PER_SECOND = 5
HEIGHTS = [360, 540, 720, 1080]
CODEC_OPTIONS = {
    "VP9": "-c:v libvpx-vp9 -deadline realtime -cpu-used 7 -lag-in-frames 0",
    "x264": "-c:v libx264 -preset veryfast -sc_threshold 0",
}
FFMPEG = ["ffmpeg", "-nostdin", "-v", "error"]


def score_stream(arguments: argparse.Namespace, stream_path: Path) -> float:
    """Returns the mean VMAF over every seventh frame, which covers all keyframe phases."""
    prepare = "settb=1/25,setpts=N,setparams=colorspace=bt709:range=tv,scale=1920:1080"
    graph = f"[0:v]{prepare}[test];[1:v]{prepare}[source];[test][source]libvmaf=n_subsample=7"
    # Decoding in a separate process keeps the graph from restarting when the resolution changes.
    decode = [
        *FFMPEG,
        "-i",
        str(stream_path),
        "-an",
        "-fps_mode",
        "passthrough",
        "-s",
        "1920x1080",
        "-f",
        "yuv4mpegpipe",
        "-",
    ]
    score = [
        arguments.vmaf_ffmpeg,
        "-i",
        "-",
        "-i",
        arguments.clip,
        "-lavfi",
        graph,
        "-f",
        "null",
        "-",
    ]
    with subprocess.Popen(decode, stdout=subprocess.PIPE) as decoder:
        result = subprocess.run(score, stdin=decoder.stdout, capture_output=True, text=True)
    match = re.search(r"VMAF score: ([0-9.]+)", result.stderr)
    if match is None:
        raise SystemExit(f"--vmaf-ffmpeg {arguments.vmaf_ffmpeg} failed:\n{result.stderr[-500:]}")
    return float(match[1])


def encode_layers(arguments: argparse.Namespace, height: int, directory: Path) -> list[float]:
    """Runs the product's encoder, which writes each prefix, and returns their rates."""
    decode = [*FFMPEG, "-i", arguments.clip, "-vf", f"scale=-2:{height}", "-f", "rawvideo", "-"]
    print(f"{height}p on {arguments.cores} cores:", flush=True)
    with subprocess.Popen(decode, stdout=subprocess.PIPE) as decoder:
        command = [arguments.encoder, str(height), "25", str(arguments.cores)]
        command += [str(arguments.speed_level), directory]
        command += [arguments.h264] if arguments.h264 else []
        start = os.times()
        subprocess.run(command, stdin=decoder.stdout, check=True)
        end = os.times()
    system_s = end.children_system - start.children_system
    print(f"{end.children_user - start.children_user + system_s:.1f} s of CPU time", flush=True)
    lines = (directory / "sizes.csv").read_text().split()
    layers = zip(*(map(int, line.split(",")) for line in lines), strict=True)
    rates = (statistics.mean(sizes) * CHUNKS_PER_SECOND / 125 for sizes in layers)
    return list(itertools.accumulate(rates))


def measure_kbps(path: Path) -> float:
    command = [
        "ffprobe",
        "-v",
        "error",
        "-show_entries",
        "packet=size",
        "-of",
        "csv=p=0",
        str(path),
    ]
    sizes = re.findall(r"\d+", subprocess.check_output(command, text=True))
    return statistics.mean(map(int, sizes)) * 25 / 125


def score_rendition(
    arguments: argparse.Namespace, directory: Path, codec: str, kbps: int
) -> tuple[float, float]:
    """Returns the best score of `codec` at `kbps` with a buffer of 1 s, and its true rate."""
    rate = f"{kbps - AUDIO_KBPS}k"
    scores = []
    for height in HEIGHTS[:3] if kbps < 1000 else HEIGHTS[1:]:
        path = directory / f"{codec}-{kbps}-{height}.mkv"
        options = f"{CODEC_OPTIONS[codec]} -vf scale=-2:{height} -threads 1 -g 25 -keyint_min 25"
        options += f" -b:v {rate} -minrate {rate} -maxrate {rate} -bufsize {rate}"
        subprocess.run([*FFMPEG, "-i", arguments.clip, *options.split(), path], check=True)
        scores.append((score_stream(arguments, path), measure_kbps(path) + AUDIO_KBPS))
    return max(scores)


def get_penalty(kbps: float, score: float, renditions: list[tuple[float, float]]) -> float:
    """Interpolates the renditions' log rate over their scores, and extrapolates at both ends."""
    segments = list(itertools.pairwise(renditions))
    enclosing = (segment for segment in segments if score <= segment[1][0])
    (low_score, low_kbps), (high_score, high_kbps) = next(enclosing, segments[-1])
    fraction = (score - low_score) / (high_score - low_score)
    return kbps / (low_kbps * math.pow(high_kbps / low_kbps, fraction))


def format_row(name: str, values: list[float], digit_count: int = 1) -> str:
    return f"| {name} | " + " | ".join(f"{value:.{digit_count}f}" for value in values) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clip", help="a 16:9 clip in YUV 4:2:0 at 25 frames/s")
    parser.add_argument("--vmaf-ffmpeg", default="ffmpeg", help="an ffmpeg built with libvmaf")
    parser.add_argument("--encoder", default="target/release/examples/encode_layers")
    parser.add_argument("--h264", metavar="TOLLBRIDGE_INGEST", help="encode H.264 layers with it")
    parser.add_argument("--heights", type=int, nargs="+", choices=HEIGHTS, default=HEIGHTS)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--speed-level", type=int, choices=range(8), default=0)
    parser.add_argument("--codecs", nargs="*", choices=CODEC_OPTIONS, default=list(CODEC_OPTIONS))
    arguments = parser.parse_args()

    rows = [format_row("kbit/s", list(RATES_KBPS), 0), "|---" * (len(RATES_KBPS) + 1) + "|"]
    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor(arguments.cores) as pool:
        renditions = {}
        for codec in arguments.codecs:
            score_rate = partial(score_rendition, arguments, Path(name), codec)
            renditions[codec] = list(pool.map(score_rate, RENDITION_KBPS))
            rows.append(
                format_row(f"Single-layer {codec}", [score for score, _ in renditions[codec][1:-1]])
            )
        for height in arguments.heights:
            rates = encode_layers(arguments, height, Path(name))
            paths = [Path(name) / f"layer{layer}" for layer in range(len(rates))]
            scores = list(pool.map(partial(score_stream, arguments), paths))
            rows.append(format_row(f"Layers, {height}p", scores))
            for codec, points in renditions.items():
                pairs = zip(rates, scores, strict=True)
                penalties = [get_penalty(kbps, score, points) for kbps, score in pairs]
                rows.append(format_row(f"Penalty against {codec}, {height}p", penalties, 2))
    print("\n".join(rows))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Broadcasts real video to native viewers on loopback, and checks that memory and delay stay flat.

Upload limits force relaying, and one viewer of a tenth of the audience restarts every 10 s.
It prints one CSV row per minute, and compares the second and the last sixth of the run.
"""

import argparse
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from pathlib import Path

ORIGIN_COUNT = 3
FIRST_ORIGIN_PORT = 27_400
FIRST_HTTP_PORT = 27_500
UPLOAD_LIMITS = ["1Mbit", "2Mbit", "6Mbit", "20Mbit"]
RESTART_INTERVAL_S = 10
SAMPLE_INTERVAL_S = 60
SAMPLED_VIEWER_COUNT = 20
CHUNK_DURATION_S = 0.2
MAX_MEMORY_GROWTH = 1.1
MAX_DELAY_CHANGE_S = 0.1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the tollbridge executable")
    parser.add_argument("--viewer-count", type=int, default=200)
    parser.add_argument("--minutes", type=int, default=120, help="the duration, at least 6")
    return parser.parse_args()


class Broadcast:
    """The processes of one broadcast, which end with `stack`."""

    def __init__(self, binary: Path, viewer_count: int, stack: ExitStack) -> None:
        self._binary = binary.resolve(strict=True)
        self._stack = stack
        self._directory = stack.enter_context(tempfile.TemporaryDirectory())
        ports = range(FIRST_ORIGIN_PORT, FIRST_ORIGIN_PORT + ORIGIN_COUNT)
        origins = " ".join(f"--origin 127.0.0.1:{port}" for port in ports)
        self._start_process(f"keygen --output . {origins}").wait()
        node = "stream.toml --http 127.0.0.1:0"
        self.origins = [
            self._start_process(f"origin {node} --key origin-{index}.key --max-upload 30Mbit")
            for index in range(ORIGIN_COUNT)
        ]
        self.publisher = self._start_process(f"publish {node} --source test --max-height 360")
        self.viewers = [self._start_viewer(index) for index in range(viewer_count)]

    def restart_viewer(self, index: int) -> None:
        self.viewers[index].kill()
        self.viewers[index].wait()
        self.viewers[index] = self._start_viewer(index)

    def _start_viewer(self, index: int) -> subprocess.Popen[bytes]:
        limit = UPLOAD_LIMITS[index % len(UPLOAD_LIMITS)]
        addresses = f"--listen 127.0.0.1:0 --http 127.0.0.1:{FIRST_HTTP_PORT + index}"
        return self._start_process(f"view stream.toml {addresses} --max-upload {limit}")

    def _start_process(self, arguments: str) -> subprocess.Popen[bytes]:
        command = [str(self._binary), "--log-level", "error", *arguments.split()]
        process = subprocess.Popen(command, cwd=self._directory, stdout=subprocess.DEVNULL)
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        return process


def read_memory_mib(process: subprocess.Popen[bytes]) -> float:
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.split("VmRSS:")[1].split()[0]) / 1024


def read_next_chunk(index: int) -> tuple[float, int]:
    """Returns the next chunk's playout time less its stream time, and its layer count."""
    with closing(HTTPConnection("127.0.0.1", FIRST_HTTP_PORT + index, timeout=30)) as connection:
        connection.request("GET", "/chunks?payload=sha256")
        line = json.loads(connection.getresponse().readline())
    return time.monotonic() - line["chunk"] * CHUNK_DURATION_S, len(line.get("layers", []))


def take_sample(broadcast: Broadcast, lasting_count: int) -> dict[str, float]:
    """Measures the origins, the publisher and the first `lasting_count` viewers."""
    indices = random.choices(range(lasting_count), k=SAMPLED_VIEWER_COUNT)
    offsets_s, layer_counts = zip(*map(read_next_chunk, indices), strict=True)
    viewer_mib = [read_memory_mib(viewer) for viewer in broadcast.viewers[:lasting_count]]
    return {
        "viewer_median_mib": statistics.median(viewer_mib),
        "viewer_max_mib": max(viewer_mib),
        "origin_max_mib": max(map(read_memory_mib, broadcast.origins)),
        "publisher_mib": read_memory_mib(broadcast.publisher),
        "playout_offset_s": statistics.median(offsets_s),
        "layer_count": statistics.mean(layer_counts),
    }


def compare_samples(samples: list[dict[str, float]]) -> bool:
    """Prints each figure's early and late median, and returns whether all are flat."""
    sixth = len(samples) // 6
    is_flat = True
    for key in samples[0]:
        early = statistics.median(sample[key] for sample in samples[sixth : 2 * sixth])
        late = statistics.median(sample[key] for sample in samples[-sixth:])
        print(f"{key}: {early:.3f} to {late:.3f}")
        if key.endswith("_mib"):
            is_flat &= late <= early * MAX_MEMORY_GROWTH
        elif key == "playout_offset_s":
            is_flat &= abs(late - early) <= MAX_DELAY_CHANGE_S
    return is_flat


def run_benchmark() -> int:
    arguments = parse_arguments()
    lasting_count = arguments.viewer_count * 9 // 10
    samples: list[dict[str, float]] = []
    with ExitStack() as stack:
        broadcast = Broadcast(arguments.binary, arguments.viewer_count, stack)
        start_s = time.monotonic()
        for minute in range(1, arguments.minutes + 1):
            while time.monotonic() < start_s + minute * SAMPLE_INTERVAL_S:
                time.sleep(RESTART_INTERVAL_S)
                broadcast.restart_viewer(random.randrange(lasting_count, arguments.viewer_count))
            samples.append(take_sample(broadcast, lasting_count))
            if minute == 1:
                print("minute", *samples[0], sep=",")
            print(minute, *(f"{value:.3f}" for value in samples[-1].values()), sep=",", flush=True)
    return 0 if compare_samples(samples) else 1


if __name__ == "__main__":
    sys.exit(run_benchmark())

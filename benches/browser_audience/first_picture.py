"""The first picture of /watch: `sudo python3 -m benches.browser_audience.first_picture`."""

import argparse
import subprocess
import time
from pathlib import Path

from tools.promise_audit.audit import add_run_arguments, create_broadcast, enter_namespaces
from tools.promise_audit.broadcast import PUBLIC_PORT
from tools.promise_audit.network import build_host_command
from tools.promise_audit.record import PUBLISHER_HOST, HostState

SCRIPT_PATH = Path(__file__).resolve().parents[1] / "player/measure-first-picture.js"
WARM_UP_S = 8


def measure_first_picture() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benches.browser_audience.first_picture")
    parser.add_argument("--round-trip-ms", type=int, default=40)
    parser.add_argument("--downlink-kbps", type=int, default=20_000)
    parser.add_argument("--count", type=int, default=15, help="of page loads")
    add_run_arguments(parser)
    arguments = parser.parse_args()
    enter_namespaces(parser, arguments)
    hosts = {
        PUBLISHER_HOST: HostState("publisher"),
        "origin0": HostState("origin"),
        "viewer": HostState(
            "viewer", downlink_kbps=arguments.downlink_kbps, delay_ms=arguments.round_trip_ms
        ),
    }
    broadcast = create_broadcast(arguments.binary, hosts)
    broadcast.start_hosts(["origin0"])
    publish = [str(arguments.binary.resolve()), "--log-level=error", "publish", "keys/stream.toml"]
    publish += ["--source=test", "--max-height=360", "--max-cores=2"]
    command = build_host_command(PUBLISHER_HOST, *publish)
    subprocess.Popen(command, cwd=broadcast.directory, stdout=subprocess.DEVNULL)
    time.sleep(WARM_UP_S)
    url = f"http://{broadcast.network.get_address('origin0')}:{PUBLIC_PORT}/watch"
    command = build_host_command("viewer", "node", str(SCRIPT_PATH), url, str(arguments.count))
    subprocess.run(command, check=True)


if __name__ == "__main__":
    measure_first_picture()

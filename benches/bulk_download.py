#!/usr/bin/env python3
"""Checks that a viewer behind a kernel shaper keeps all layers beside a TCP CUBIC download.

    publisher, origin, relays, iperf3 --- delay --- modem (tc tbf) --- viewer, iperf3

It needs root, iperf3 and curl. Everything runs in new network, mount and PID namespaces, which
vanish with the script. The delay is a pair of TUN devices, because not every kernel has netem.
"""

import argparse
import fcntl
import json
import os
import select
import struct
import subprocess
import sys
import threading
import time
from collections import Counter, deque
from pathlib import Path

SERVER = "198.51.100.0"
LAYER_COUNT = 5
SETTLING_S = 12
PLAYOUT_DELAY_S = 3
CHUNKS_PER_SECOND = 5
IN_VIEWER = ["ip", "netns", "exec", "viewer"]
# From linux/if_tun.h.
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary", type=Path, help="the tollbridge executable")
    parser.add_argument("--round-trip-ms", type=int, default=30)
    parser.add_argument("--downlink-kbps", type=int, default=50_000)
    parser.add_argument("--queue-ms", type=int, default=200)
    parser.add_argument("--relay-count", type=int, default=4)
    parser.add_argument("--duration-s", type=int, default=30, help="of the download")
    return parser.parse_args()


def open_tunnel(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_NO_PI))
    return descriptor


def delay_packets(first: int, second: int, delay_s: float) -> None:
    """Writes each packet of one TUN device to the other after `delay_s`."""
    packets: deque[tuple[float, int, bytes]] = deque()
    while True:
        while packets and packets[0][0] <= time.monotonic():
            _, destination, packet = packets.popleft()
            os.write(destination, packet)
        timeout_s = max(packets[0][0] - time.monotonic(), 0) if packets else None
        for source in select.select([first, second], [], [], timeout_s)[0]:
            destination = second if source == first else first
            packets.append((time.monotonic() + delay_s, destination, os.read(source, 65_535)))


def create_network(arguments: argparse.Namespace) -> None:
    tunnels = open_tunnel("core"), open_tunnel("wan")
    shaper = f"tbf rate {arguments.downlink_kbps}kbit burst 15000 latency {arguments.queue_ms}ms"
    for command in (
        "mount -t tmpfs tmpfs /run",
        "ip netns add modem",
        "ip netns add viewer",
        "ip link set lo up",
        "ip link set core up txqueuelen 10000",
        f"ip address add {SERVER}/31 dev core",
        "ip route add default dev core",
        "ip link set wan netns modem",
        "ip -n modem link set wan up txqueuelen 10000",
        "ip -n modem link add lan up type veth peer name lan netns viewer",
        "ip -n modem address add 198.51.100.2/31 dev lan",
        "ip -n modem route add default dev wan",
        "ip netns exec modem sysctl -q net.ipv4.ip_forward=1",
        f"tc -n modem qdisc add dev lan root {shaper}",
        "ip -n viewer link set lo up",
        "ip -n viewer link set lan up",
        "ip -n viewer address add 198.51.100.3/31 dev lan",
        "ip -n viewer route add default via 198.51.100.2",
    ):
        subprocess.run(command.split(), check=True)
    delay_s = arguments.round_trip_ms / 2000
    threading.Thread(target=delay_packets, args=(*tunnels, delay_s), daemon=True).start()


def start_broadcast(binary: Path, relay_count: int) -> None:
    program = [str(binary), "--log-level", "error"]
    keygen = ["keygen", "--output", ".", "--origin", f"{SERVER}:7400"]
    subprocess.run([*program, *keygen], check=True, stdout=subprocess.DEVNULL)
    # With relays, the origin has too little uplink to be the viewer's only parent.
    origin_limit = ["--max-upload", "12Mbit"] if relay_count else []
    for command in (
        ["iperf3", "--server", "--bind", SERVER],
        [*program, "origin", "stream.toml", "--key", "origin-0.key", *origin_limit],
        [*program, "publish", "stream.toml", "--source", "synthetic"],
        *[[*program, "view", "stream.toml", "--http", "127.0.0.1:0"]] * relay_count,
        [*IN_VIEWER, *program, "view", "stream.toml"],
    ):
        subprocess.Popen(command, stdout=subprocess.DEVNULL)


def measure_download(duration_s: int) -> tuple[Counter[int], float]:
    """Returns the chunks by played layers, and the rate of the download in Mbit/s."""
    read_s = duration_s + PLAYOUT_DELAY_S
    curl = f"curl --silent --noproxy * --max-time {read_s} http://127.0.0.1:7480/chunks"
    iperf = f"iperf3 --client {SERVER} --reverse --congestion cubic --time {duration_s} --json"
    download = subprocess.Popen([*IN_VIEWER, *iperf.split()], stdout=subprocess.PIPE)
    player = subprocess.run([*IN_VIEWER, *curl.split()], stdout=subprocess.PIPE, check=False)
    chunks = map(json.loads, player.stdout.split(b"\n")[:-1])
    counts = Counter(len(chunk.get("layers", [])) for chunk in chunks)
    result = json.loads(download.communicate()[0])
    return counts, result["end"]["sum_received"]["bits_per_second"] / 1e6


def run_benchmark() -> int:
    arguments = parse_arguments()
    if os.getpid() != 1:
        unshare = "unshare --net --mount --pid --fork --kill-child --mount-proc"
        os.execvp("unshare", [*unshare.split(), sys.executable, *sys.argv])
    binary = arguments.binary.resolve(strict=True)
    create_network(arguments)
    os.chdir("/run")
    start_broadcast(binary, arguments.relay_count)
    time.sleep(SETTLING_S)
    counts, download_mbps = measure_download(arguments.duration_s)
    print(f"chunks by layer count: {dict(sorted(counts.items()))}, TCP: {download_mbps:.1f} Mbit/s")
    is_complete = counts.total() >= arguments.duration_s * CHUNKS_PER_SECOND
    return 0 if is_complete and set(counts) == {LAYER_COUNT} else 1


if __name__ == "__main__":
    sys.exit(run_benchmark())

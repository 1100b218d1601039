"""Delays and drops the packets that a router forwards from one interface, without netem.

Run it in the router's own network namespace. It prints one line once its route is in place.
"""

import argparse
import fcntl
import os
import random
import select
import socket
import struct
import subprocess
import time
from collections import deque
from contextlib import suppress
from pathlib import Path

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFO = 0x1001
MAX_PACKET_BYTES = 2048
FIRST_TABLE_NUMBER = 1000


def create_detour(interface: str) -> int:
    """Routes the packets from `interface` into a new TUN device, and returns its descriptor."""
    index = socket.if_nametoindex(interface)
    device, table = f"delay{index}", FIRST_TABLE_NUMBER + index
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    request = struct.pack("16sH22x", device.encode(), IFF_TUN_WITHOUT_PACKET_INFO)
    fcntl.ioctl(descriptor, TUNSETIFF, request)
    for name in ("all", device):
        Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")
    lines = [
        f"link set dev {device} up txqueuelen 10000",
        f"route add default dev {device} table {table}",
        f"rule add iif {interface} lookup {table}",
    ]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)
    return descriptor


def forward_packets(descriptor: int, delay_s: float, loss: float) -> None:
    queue: deque[tuple[float, bytes]] = deque()
    while True:
        timeout_s = max(queue[0][0] - time.monotonic(), 0) if queue else None
        if select.select([descriptor], [], [], timeout_s)[0]:
            with suppress(BlockingIOError):
                while packet := os.read(descriptor, MAX_PACKET_BYTES):
                    if random.random() >= loss:
                        queue.append((time.monotonic() + delay_s, packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


def run_delay_line() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("interface")
    parser.add_argument("delay_ms", type=float)
    parser.add_argument("loss", type=float, help="the probability that a packet is dropped")
    arguments = parser.parse_args()
    descriptor = create_detour(arguments.interface)
    print("ready", flush=True)
    forward_packets(descriptor, arguments.delay_ms / 1000, arguments.loss)


if __name__ == "__main__":
    run_delay_line()

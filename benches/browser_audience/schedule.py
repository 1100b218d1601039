"""The audience and the fault schedule."""

import random
from signal import SIGKILL, SIGSTOP, SIGTERM

from tools.promise_audit.broadcast import Broadcast
from tools.promise_audit.record import PUBLISHER_HOST, REFERENCE_HOST, Client, HostState, NatKind
from tools.promise_audit.schedule import STEADY_DURATION_S, interrupt_hosts

from .usage import print_usage

LOSS = 0.01
ORIGIN_COUNT = 2
# The origins alone can carry only the two lowest layers for all 32 viewers.
ORIGIN_UPLINK_KBPS = 16_000
ORIGIN_DELAY_MS = 10
# Name, viewer count, and the ranges of the uplink, the downlink and the one-way delay.
VIEWER_CLASSES = (
    ("fiber", 8, (8_000, 16_000), (50_000, 100_000), (5, 15)),
    ("cable", 8, (2_000, 4_000), (10_000, 30_000), (10, 25)),
    ("dsl", 8, (600, 1_000), (3_000, 8_000), (15, 35)),
    ("mobile", 4, (400, 1_500), (900, 3_000), (25, 50)),
    ("thin", 4, (200, 200), (400, 400), (15, 35)),
)
CLIENTS: tuple[Client, ...] = ("chromium", "firefox", "chromium", "native")
NAT_KINDS: tuple[NatKind, ...] = ("cone", "cone", "symmetric", "cone", "cone", "open", "cone")
JOIN_INTERVAL_S = 0.7


def build_hosts(rng: random.Random) -> dict[str, HostState]:
    origin = HostState("origin", ORIGIN_UPLINK_KBPS, delay_ms=ORIGIN_DELAY_MS, loss=LOSS)
    hosts = {PUBLISHER_HOST: HostState("publisher")}
    hosts |= {f"origin{index}": origin for index in range(ORIGIN_COUNT)}
    hosts[REFERENCE_HOST] = HostState("viewer", is_relay=False)
    for name, count, uplink_range, downlink_range, delay_range in VIEWER_CLASSES:
        for index in range(count):
            hosts[f"{name}{index}"] = HostState(
                "viewer",
                rng.randint(*uplink_range),
                rng.randint(*downlink_range),
                client=CLIENTS[index % len(CLIENTS)],
                nat=NAT_KINDS[len(hosts) % len(NAT_KINDS)],
                delay_ms=rng.randint(*delay_range),
                loss=LOSS,
            )
    return hosts


def run_schedule(broadcast: Broadcast, rng: random.Random) -> None:
    viewers = [host for host in broadcast.list_hosts("viewer") if host != REFERENCE_HOST]
    rng.shuffle(viewers)
    broadcast.start_hosts([*broadcast.list_hosts("origin"), PUBLISHER_HOST, REFERENCE_HOST])
    for host in viewers:
        broadcast.wait_seconds(JOIN_INTERVAL_S)
        broadcast.start_hosts([host])
    broadcast.wait_until_running()
    broadcast.wait_seconds(15)

    for number in (SIGKILL, SIGSTOP, SIGTERM):
        ranked = broadcast.find_busiest("viewer", len(viewers))
        browsers = [host for host in ranked if broadcast.hosts[host].client != "native"]
        interrupt_hosts(broadcast, browsers[:3], number, 6, 14)
    interrupt_hosts(broadcast, broadcast.find_busiest("viewer", 3), SIGKILL, 6, 0)
    broadcast.wait_until_running()

    print_usage(broadcast, STEADY_DURATION_S)
    broadcast.end_broadcast()

"""The audience and the fault schedule."""

import random
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM, Signals

from .broadcast import Broadcast
from .record import PUBLISHER_HOST, REFERENCE_HOST, HostState

ORIGIN_COUNT = 3
# The origins alone can carry only the base layer for all 40 viewers, so higher layers need relays.
ORIGIN_UPLINK_KBPS = 6_000
# Name, viewer count, uplink range and downlink range. An uplink of 0 selects `--no-relay`.
VIEWER_CLASSES = (
    ("fiber", 5, (8_000, 16_000), (50_000, 100_000)),
    ("cable", 10, (2_000, 4_000), (10_000, 30_000)),
    ("dsl", 9, (600, 1_000), (3_000, 8_000)),
    ("mobile", 6, (400, 1_500), (900, 3_000)),
    ("thin", 5, (200, 200), (400, 400)),
    ("leaf", 5, (0, 0), (6_000, 20_000)),
)
LEAF_UPLINK_KBPS = 500
STEADY_DURATION_S = 52


def build_hosts(rng: random.Random) -> dict[str, HostState]:
    hosts = {PUBLISHER_HOST: HostState("publisher")}
    hosts |= {f"origin{i}": HostState("origin", ORIGIN_UPLINK_KBPS) for i in range(ORIGIN_COUNT)}
    hosts[REFERENCE_HOST] = HostState("viewer", is_relay=False)
    for name, count, uplink_range, downlink_range in VIEWER_CLASSES:
        for index in range(count):
            uplink_kbps, downlink_kbps = rng.randint(*uplink_range), rng.randint(*downlink_range)
            hosts[f"{name}{index}"] = HostState(
                "viewer", uplink_kbps or LEAF_UPLINK_KBPS, downlink_kbps, is_relay=uplink_kbps > 0
            )
    return hosts


def run_schedule(broadcast: Broadcast, rng: random.Random) -> None:
    viewers = [host for host in broadcast.list_hosts("viewer") if host != REFERENCE_HOST]
    rng.shuffle(viewers)
    broadcast.start_hosts([*broadcast.list_hosts("origin"), PUBLISHER_HOST, REFERENCE_HOST])
    for index in range(0, len(viewers), 10):
        broadcast.wait_seconds(1)
        broadcast.start_hosts(viewers[index : index + 10])
    broadcast.wait_seconds(13)

    interrupt_hosts(broadcast, broadcast.find_busiest("viewer", 4), SIGKILL, 5, 6)
    interrupt_hosts(broadcast, broadcast.find_busiest("viewer", 4), SIGSTOP, 5, 6)
    interrupt_hosts(broadcast, broadcast.find_busiest("viewer", 2), SIGTERM, 4, 3)
    interrupt_hosts(broadcast, broadcast.find_busiest("viewer", 2), SIGKILL, 0, 6)
    interrupt_hosts(broadcast, broadcast.find_busiest("origin", 2), SIGKILL, 5, 6)
    interrupt_hosts(broadcast, broadcast.find_busiest("origin", 1), SIGSTOP, 5, 4)

    minority = {*broadcast.find_busiest("viewer", 2), *rng.sample(viewers, 12)}
    partition_hosts(broadcast, [*broadcast.find_busiest("origin", 1), *sorted(minority)], 9, 4)
    partition_hosts(broadcast, broadcast.find_busiest("viewer", 3), 5, 8)

    block_feed(broadcast, broadcast.find_busiest("origin", 1), 6, 3)

    interrupt_hosts(broadcast, [PUBLISHER_HOST], SIGKILL, 0, 10)
    interrupt_hosts(broadcast, [PUBLISHER_HOST], SIGSTOP, 4, 10)
    interrupt_hosts(broadcast, [PUBLISHER_HOST], SIGKILL, 4, 11)
    block_feed(broadcast, broadcast.list_hosts("origin"), 2.5, 7)

    collapse_links(broadcast, [*broadcast.find_busiest("viewer", 2), *rng.sample(viewers, 2)], 7)
    broadcast.wait_seconds(STEADY_DURATION_S)
    broadcast.end_broadcast()


def interrupt_hosts(
    broadcast: Broadcast, hosts: list[str], number: Signals, outage_s: float, recovery_s: float
) -> None:
    """Sends signal `number`, resumes or restarts after `outage_s`, and waits for `recovery_s`."""
    broadcast.signal_hosts(hosts, number)
    broadcast.wait_seconds(outage_s)
    if number == SIGSTOP:
        broadcast.signal_hosts(hosts, SIGCONT)
    else:
        broadcast.start_hosts(hosts)
    broadcast.wait_seconds(recovery_s)


def partition_hosts(
    broadcast: Broadcast, hosts: list[str], duration_s: float, recovery_s: float
) -> None:
    broadcast.set_partition_side(hosts, 1)
    broadcast.wait_seconds(duration_s)
    broadcast.set_partition_side(hosts, 0)
    broadcast.wait_seconds(recovery_s)


def block_feed(
    broadcast: Broadcast, origins: list[str], duration_s: float, recovery_s: float
) -> None:
    broadcast.set_feed_blocked(origins, True)
    broadcast.wait_seconds(duration_s)
    broadcast.set_feed_blocked(origins, False)
    broadcast.wait_seconds(recovery_s)


def collapse_links(broadcast: Broadcast, hosts: list[str], duration_s: float) -> None:
    """Limits `hosts` to the slowest link that promise 3 covers, then restores their rates."""
    original_states = {host: broadcast.hosts[host] for host in hosts}
    for host in original_states:
        broadcast.set_rates(host, 200, 400)
    broadcast.wait_seconds(duration_s)
    for host, state in original_states.items():
        broadcast.set_rates(host, state.uplink_kbps, state.downlink_kbps)

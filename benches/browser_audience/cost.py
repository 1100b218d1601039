"""The CPU time and memory of one role: `sudo python3 -m benches.browser_audience.cost relay`."""

import argparse
from typing import get_args

from tools.promise_audit.audit import add_run_arguments, create_broadcast, enter_namespaces
from tools.promise_audit.record import PUBLISHER_HOST, Client, HostState

from .usage import print_usage

DELAY_MS = 10
ORIGIN_VIEWER_COUNT = 16

HostGroups = list[dict[str, HostState]]


def build_relay_groups(client: Client) -> HostGroups:
    """The origin's uplink carries the stream once, so the leaf depends on the relay."""
    return [
        {"origin0": HostState("origin", uplink_kbps=6_000, delay_ms=DELAY_MS)},
        {"relay": HostState("viewer", client=client, delay_ms=DELAY_MS)},
        {"leaf": HostState("viewer", is_relay=False, delay_ms=DELAY_MS)},
    ]


def build_origin_groups(client: Client) -> HostGroups:
    """Symmetric NATs keep the viewers apart, so the origin serves each of them."""
    viewer = HostState("viewer", client=client, nat="symmetric", delay_ms=DELAY_MS)
    return [
        {"origin0": HostState("origin", uplink_kbps=200_000)},
        {f"viewer{index}": viewer for index in range(ORIGIN_VIEWER_COUNT)},
    ]


def measure_role() -> None:
    builders = {"relay": build_relay_groups, "origin": build_origin_groups}
    parser = argparse.ArgumentParser(prog="python3 -m benches.browser_audience.cost")
    parser.add_argument("role", choices=builders)
    parser.add_argument("--client", choices=get_args(Client), default="chromium")
    add_run_arguments(parser)
    arguments = parser.parse_args()
    enter_namespaces(parser, arguments)
    groups = builders[arguments.role](arguments.client)
    groups[0][PUBLISHER_HOST] = HostState("publisher")
    hosts = {host: state for group in groups for host, state in group.items()}
    broadcast = create_broadcast(arguments.binary, hosts)
    for group in groups:
        broadcast.start_hosts(list(group))
        broadcast.wait_until_running()
        broadcast.wait_seconds(10)
    print_usage(broadcast, 25)


if __name__ == "__main__":
    measure_role()

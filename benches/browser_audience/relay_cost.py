"""The cost of one relay: `sudo python3 -m benches.browser_audience.relay_cost`.

The origin's uplink carries the stream once, so the reference viewer depends on the relay.
"""

import argparse
from pathlib import Path
from typing import get_args

from tools.promise_audit.audit import add_run_arguments, create_broadcast, enter_namespaces
from tools.promise_audit.record import PUBLISHER_HOST, REFERENCE_HOST, Client, HostState

from .usage import print_usage

ORIGIN_UPLINK_KBPS = 6_000
DELAY_MS = 10


def measure_relay() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benches.browser_audience.relay_cost")
    parser.add_argument("--client", choices=get_args(Client), default="chromium")
    add_run_arguments(parser)
    arguments = parser.parse_args()
    enter_namespaces(parser, arguments)
    hosts = {
        PUBLISHER_HOST: HostState("publisher"),
        "origin0": HostState("origin", ORIGIN_UPLINK_KBPS, delay_ms=DELAY_MS),
        "relay": HostState("viewer", client=arguments.client, delay_ms=DELAY_MS),
        REFERENCE_HOST: HostState("viewer", is_relay=False, delay_ms=DELAY_MS),
    }
    broadcast = create_broadcast(Path(arguments.binary), hosts)
    for group in (["origin0", PUBLISHER_HOST], ["relay"], [REFERENCE_HOST]):
        broadcast.start_hosts(group)
        broadcast.wait_seconds(10)
    broadcast.wait_until_running()
    print_usage(broadcast, 30)


if __name__ == "__main__":
    measure_relay()

"""Max-min fair layers, from the rates that the harness imposed."""

import math

from .record import LAYER_KBPS, PUBLISHER_HOST, HostState, has_path

# The link rate that the fair share charges for each cumulative payload rate.
LAYER_COST_KBPS = [1.1 * kbps + 20 for kbps in LAYER_KBPS]


def count_fitting_layers(link_kbps: float) -> int:
    return sum(cost_kbps <= link_kbps for cost_kbps in LAYER_COST_KBPS)


def compute_fair_layer_counts(hosts: dict[str, HostState]) -> dict[str, int]:
    """Returns the fair layer count of each running viewer that reaches an origin with a feed."""
    publisher = hosts[PUBLISHER_HOST]
    layer_counts: dict[str, int] = {}
    for side in {state.partition_side for state in hosts.values()}:
        members = {h: s for h, s in hosts.items() if s.is_running and s.partition_side == side}
        origins = [s for s in members.values() if s.role == "origin" and has_path(publisher, s)]
        viewers = {host: state for host, state in members.items() if state.role == "viewer"}
        if not (publisher.is_running and origins):
            continue
        suppliers = origins + [state for state in viewers.values() if state.is_relay]
        supply_kbps = sum(state.uplink_kbps or math.inf for state in suppliers)
        demands_kbps = {
            host: [0, *LAYER_COST_KBPS][count_fitting_layers(state.downlink_kbps or math.inf)]
            for host, state in viewers.items()
        }
        # Water-filling: in order of demand, each viewer takes at most an equal share of the rest.
        for index, host in enumerate(sorted(demands_kbps, key=demands_kbps.__getitem__)):
            rate_kbps = min(demands_kbps[host], supply_kbps / (len(viewers) - index))
            supply_kbps -= rate_kbps
            layer_counts[host] = count_fitting_layers(rate_kbps)
    return layer_counts

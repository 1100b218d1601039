"""Network namespaces with kernel rate limits, around a router in the current namespace.

    host --- modem (tc tbf in both directions, NAT) --- router (delay, loss, nftables partitions)

The modem is a separate namespace, so that a full queue drops packets without blocking the sender.
"""

import subprocess
import sys
from pathlib import Path

from .record import HostState, has_path

SHARED_DIRECTORY = Path(__file__).resolve().parents[2] / "benches/shared"
QUEUE_MS = 200
UNLIMITED_KBPS = 10_000_000
MIN_BURST_BYTES = 1600
ETHERNET_HEADER_BYTES = 14


def run_batch(*command: str, lines: list[str]) -> None:
    subprocess.run([*command, "-"], input="\n".join(lines) + "\n", text=True, check=True)


def build_host_command(host: str, *command: str) -> list[str]:
    return ["ip", "netns", "exec", host, *command]


def list_process_ids(host: str) -> list[int]:
    """Includes the descendants that have left the namespace, as Firefox's sandboxed ones do."""
    process_ids = set(map(int, subprocess.check_output(["ip", "netns", "pids", host]).split()))
    table = subprocess.check_output(["ps", "-e", "-o", "pid=,ppid=", "--sort=start_time"])
    for process_id, parent_id in (map(int, row.split()) for row in table.splitlines()):
        if parent_id in process_ids:
            process_ids.add(process_id)
    return sorted(process_ids)


class Network:
    """Must be created in private network and mount namespaces."""

    def __init__(self, hosts: dict[str, HostState]) -> None:
        # 198.18.0.0/15 is reserved for benchmarks (RFC 2544).
        self._subnets = {host: f"198.18.{index}" for index, host in enumerate(hosts)}
        self._translated_hosts = {host for host, state in hosts.items() if state.nat != "open"}
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for host, state in hosts.items():
            self._connect_host(host)
            self.set_rates(host, state)
            if state.nat != "open":
                self._add_nat(host, state)
            if state.delay_ms or state.loss:
                self._start_delay_line(host, state)

    def get_address(self, host: str) -> str:
        """Returns the public address."""
        return f"{self._subnets[host]}.{1 if host in self._translated_hosts else 3}"

    def set_rates(self, host: str, state: HostState) -> None:
        """Limits both directions. The rates count IP packets without the Ethernet header."""
        lines = []
        for device, limit_kbps in (("wan", state.uplink_kbps), ("lan", state.downlink_kbps)):
            kbps = limit_kbps or UNLIMITED_KBPS
            burst_bytes = max(MIN_BURST_BYTES, kbps // 4)
            lines.append(
                f"qdisc replace dev {device} root handle 1: stab overhead -{ETHERNET_HEADER_BYTES}"
                f" tbf rate {kbps}kbit burst {burst_bytes} latency {QUEUE_MS}ms"
            )
        run_batch("tc", "-n", f"{host}-modem", "-batch", lines=lines)

    def set_partition(self, hosts: dict[str, HostState]) -> None:
        """Drops the packets of each pair of hosts that has no path."""
        lines = ["flush ruleset", "table inet audit {", "chain forward {"]
        lines.append("type filter hook forward priority 0")
        for host, state in hosts.items():
            blocked = [name for name, other in hosts.items() if not has_path(state, other)]
            if blocked:
                addresses = ", ".join(map(self.get_address, blocked))
                lines.append(f"ip saddr {self.get_address(host)} ip daddr {{ {addresses} }} drop")
        run_batch("nft", "-f", lines=[*lines, "}", "}"])

    def read_sent_bytes(self) -> dict[str, int]:
        """Returns the bytes that the router has received from each host."""
        return self._read_counters(0)

    def read_received_bytes(self) -> dict[str, int]:
        """Returns the bytes that the router has sent to each host's modem."""
        return self._read_counters(8)

    def _read_counters(self, column: int) -> dict[str, int]:
        rows = (line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
        counters = {device.strip(): int(values.split()[column]) for device, values in rows}
        return {host: counters[host] for host in self._subnets}

    def _add_nat(self, host: str, state: HostState) -> None:
        lines = [(SHARED_DIRECTORY / "home-router.nft").read_text()]
        if state.nat == "symmetric":
            lines.append("insert rule ip home postrouting oifname wan masquerade fully-random")
        run_batch(*build_host_command(f"{host}-modem", "nft", "-f"), lines=lines)

    def _start_delay_line(self, host: str, state: HostState) -> None:
        command = [sys.executable, str(SHARED_DIRECTORY / "delay_line.py"), host]
        command += [str(state.delay_ms), str(state.loss)]
        output = subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True).stdout
        if not (output and output.readline()):
            raise RuntimeError(f"the delay line of {host} did not start")

    def _connect_host(self, host: str) -> None:
        subnet, modem = self._subnets[host], f"{host}-modem"
        router_lines = [
            f"netns add {host}",
            f"netns add {modem}",
            f"link add {host} up type veth peer name wan netns {modem}",
            f"address add {subnet}.0/31 dev {host}",
            f"route add {subnet}.3 via {subnet}.1",
        ]
        modem_lines = [
            "link set wan up",
            f"address add {subnet}.1/31 dev wan",
            f"link add lan up type veth peer name lan netns {host}",
            f"address add {subnet}.2/31 dev lan",
            f"route add default via {subnet}.0",
        ]
        host_lines = [
            "link set lo up",
            # Segments UDP GSO bursts before the shaper, as a physical link does.
            "link set lan up gso_max_segs 1",
            f"address add {subnet}.3/31 dev lan",
            f"route add default via {subnet}.2",
        ]
        run_batch("ip", "-batch", lines=router_lines)
        run_batch("ip", "-n", modem, "-batch", lines=modem_lines)
        run_batch("ip", "-n", host, "-batch", lines=host_lines)
        forwarding = build_host_command(modem, "sysctl", "-q", "net.ipv4.ip_forward=1")
        subprocess.run(forwarding, check=True)

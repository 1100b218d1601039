"""The CPU time, the memory and the traffic of each host."""

import os
import re
from contextlib import suppress
from pathlib import Path

from tools.promise_audit.broadcast import Broadcast
from tools.promise_audit.network import list_process_ids


def read_process_files(host: str, name: str) -> list[str]:
    """Returns the file `name` of each process of `host`, except those that have just exited."""
    texts = []
    for process_id in list_process_ids(host):
        with suppress(FileNotFoundError, ProcessLookupError):
            texts.append(Path(f"/proc/{process_id}/{name}").read_text())
    return texts


def read_cpu_s(host: str) -> float:
    """Sums the fields `utime`, `stime`, `cutime` and `cstime`."""
    rows = (text.rpartition(")")[2].split()[11:15] for text in read_process_files(host, "stat"))
    return sum(int(ticks) for row in rows for ticks in row) / os.sysconf("SC_CLK_TCK")


def read_proportional_mib(host: str) -> float:
    text = "".join(read_process_files(host, "smaps_rollup"))
    return sum(map(int, re.findall(r"^Pss: +(\d+)", text, re.MULTILINE))) / 1024


def read_idle_s() -> float:
    """Returns the idle time of the cores that this process may use."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    return sum(int(row[4]) for row in rows if row[0] in names) / os.sysconf("SC_CLK_TCK")


def print_usage(broadcast: Broadcast, duration_s: float) -> None:
    """Waits for `duration_s`, and prints the means of each origin and viewer over that time."""
    hosts = [*broadcast.list_hosts("origin"), *broadcast.list_hosts("viewer")]

    def read_counters() -> dict[str, tuple[float, float, float]]:
        received = broadcast.network.read_received_bytes()
        sent = broadcast.network.read_sent_bytes()
        return {
            host: (read_cpu_s(host) * 100, received[host] / 125, sent[host] / 125) for host in hosts
        }

    first, first_idle_s = read_counters(), read_idle_s()
    broadcast.wait_seconds(duration_s)
    last, idle_core_count = read_counters(), (read_idle_s() - first_idle_s) / duration_s
    print("host       client    NAT        CPU %  in kbit/s  out kbit/s  of uplink    MiB")
    for host in hosts:
        state = broadcast.hosts[host]
        cpu, received, sent = (
            (b - a) / duration_s for a, b in zip(first[host], last[host], strict=True)
        )
        print(
            f"{host:10} {state.client:9} {state.nat:9} {cpu:6.1f} {received:10.0f} {sent:11.0f}"
            f" {state.uplink_kbps or '':>10} {read_proportional_mib(host):6.0f}"
        )
    print(f"{idle_core_count:.1f} of the run's {len(os.sched_getaffinity(0))} cores idle")
    print(f"load average {os.getloadavg()[0]:.1f} on {os.cpu_count()} cores", flush=True)

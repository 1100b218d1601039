"""Runs the processes of one broadcast, injects faults, and records every state change."""

import os
import signal
import subprocess
import threading
import time
from collections import deque
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

from .browser import build_browser_command, record_events
from .network import Network, build_host_command, list_process_ids
from .reader import record_playback
from .record import PUBLISHER_HOST, HostState, Phase, Playback, Record, Role

POLL_INTERVAL_S = 0.1
TRAFFIC_WINDOW_S = 3
EXIT_TIMEOUT_S = 10
PAGE_LOAD_TIMEOUT_S = 60
PUBLIC_PORT = 8080


class Broadcast:
    def __init__(self, binary: Path, directory: Path, hosts: dict[str, HostState]) -> None:
        self.record = Record()
        self.hosts = dict(hosts)
        self._binary = str(binary)
        self.directory = directory
        self.network = Network(hosts)
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._readers: list[tuple[threading.Thread, subprocess.Popen[bytes], Playback]] = []
        self._killed_processes: list[subprocess.Popen[bytes]] = []
        self._loaded_hosts: deque[str] = deque()
        self._traffic: deque[dict[str, int]] = deque(maxlen=int(TRAFFIC_WINDOW_S / POLL_INTERVAL_S))
        keygen = [self._binary, "--log-level", "error", "keygen", "--output", "keys"]
        for origin in self.list_hosts("origin"):
            keygen += ["--origin", f"{self.network.get_address(origin)}:7400"]
        subprocess.run(keygen, cwd=directory, stdout=subprocess.DEVNULL, check=True)

    def list_hosts(self, role: Role) -> list[str]:
        return [host for host, state in self.hosts.items() if state.role == role]

    def find_busiest(self, role: Role, count: int) -> list[str]:
        """Returns the hosts that sent the most bytes in the last `TRAFFIC_WINDOW_S`."""
        first, last = self._traffic[0], self._traffic[-1]
        return sorted(self.list_hosts(role), key=lambda host: first[host] - last[host])[:count]

    def wait_seconds(self, duration_s: float) -> None:
        """Waits while it samples the traffic counters and its own scheduling delay."""
        deadline_s = time.monotonic() + duration_s
        while (now_s := time.monotonic()) < deadline_s:
            time.sleep(POLL_INTERVAL_S)
            lateness_s = time.monotonic() - now_s - POLL_INTERVAL_S
            self.record.max_harness_lateness_s = max(self.record.max_harness_lateness_s, lateness_s)
            self._traffic.append(self.network.read_sent_bytes())
            while self._loaded_hosts:
                self._update_hosts("page loaded", [self._loaded_hosts.popleft()], is_running=True)

    def wait_until_running(self) -> None:
        """Waits for the browsers that still download the peer."""
        deadline_s = time.monotonic() + PAGE_LOAD_TIMEOUT_S
        while hosts := [h for h in self._processes if not self.hosts[h].is_running]:
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"no page after {PAGE_LOAD_TIMEOUT_S} s at {' '.join(hosts)}")
            self.wait_seconds(POLL_INTERVAL_S)

    def start_hosts(self, hosts: list[str]) -> None:
        """A browser counts as running once its page has downloaded the peer."""
        for host in hosts:
            self._start_process(host)
        if native_hosts := [host for host in hosts if self.hosts[host].client == "native"]:
            self._update_hosts("start", native_hosts, is_running=True)

    def signal_hosts(self, hosts: list[str], number: signal.Signals) -> None:
        """Sends signal `number`. After SIGKILL, waits until the processes have exited."""
        self._update_hosts(number.name, hosts, is_running=number == signal.SIGCONT)
        processes = [self._processes[host] for host in hosts]
        for host, process in zip(hosts, processes, strict=True):
            is_browser = self.hosts[host].client != "native"
            # A browser closes its own child processes after SIGTERM.
            is_whole_host = is_browser and number != signal.SIGTERM
            for process_id in list_process_ids(host) if is_whole_host else [process.pid]:
                with suppress(ProcessLookupError):
                    os.kill(process_id, number)
            if is_browser and number == signal.SIGTERM:
                self._killed_processes.append(process)
        if number == signal.SIGKILL:
            self._killed_processes += processes
            for process in processes:
                process.wait()

    def set_partition_side(self, hosts: list[str], side: int) -> None:
        self._update_hosts(f"partition side {side}", hosts, partition_side=side)
        self.network.set_partition(self.hosts)

    def set_feed_blocked(self, origins: list[str], is_blocked: bool) -> None:
        action = "block feed" if is_blocked else "unblock feed"
        self._update_hosts(action, origins, is_feed_blocked=is_blocked)
        self.network.set_partition(self.hosts)

    def set_rates(self, host: str, uplink_kbps: int | None, downlink_kbps: int | None) -> None:
        action = f"uplink {uplink_kbps} and downlink {downlink_kbps} kbit/s"
        self._update_hosts(action, [host], uplink_kbps=uplink_kbps, downlink_kbps=downlink_kbps)
        self.network.set_rates(host, self.hosts[host])

    def end_broadcast(self) -> None:
        """Sends `POST /end`, and completes the record once the viewers have exited."""
        self.record.end_s = time.monotonic()
        sent_bytes = self.network.read_sent_bytes()
        origin_bytes = sum(sent_bytes[host] for host in self.list_hosts("origin"))
        viewer_bytes = sum(sent_bytes[host] for host in self.list_hosts("viewer"))
        self.record.origin_share = origin_bytes / (origin_bytes + viewer_bytes)
        header = subprocess.check_output(
            [self._binary, "credential", "keys/feed.key"], cwd=self.directory
        )
        request = ["curl", "-sSf", "--noproxy", "*", "-H", "@-", "-X", "POST"]
        command = build_host_command(PUBLISHER_HOST, *request, "http://127.0.0.1:7482/end")
        subprocess.run(command, input=header, stdout=subprocess.DEVNULL, check=True)
        for thread, process, playback in self._readers:
            try:
                process.wait(self.record.end_s + EXIT_TIMEOUT_S - time.monotonic())
            except subprocess.TimeoutExpired:
                for process_id in list_process_ids(playback.host):
                    with suppress(ProcessLookupError):
                        os.kill(process_id, signal.SIGKILL)
            thread.join()
            playback.exit_code = None if process in self._killed_processes else process.wait()
            # A page has no exit code: its reader closes the browser once it reports the end.
            if playback.exit_code and self.hosts[playback.host].client != "native":
                playback.exit_code = 0

    def _update_hosts(self, action: str, hosts: list[str], **changes: Any) -> None:  # noqa: ANN401
        for host in hosts:
            self.hosts[host] = replace(self.hosts[host], **changes)
        phase = Phase(time.monotonic(), f"{action}: {' '.join(hosts)}", dict(self.hosts))
        self.record.phases.append(phase)
        elapsed_s = phase.start_s - self.record.phases[0].start_s
        print(f"{elapsed_s:6.1f} s  {phase.description}", flush=True)

    def _start_process(self, host: str) -> None:
        state = self.hosts[host]
        if state.role == "publisher":
            # A new seed makes a reused chunk number visible as two contents.
            seed = len(self.record.payload_seeds) + 1
            self.record.payload_seeds.append(seed)
            arguments = ["publish", "--source", "synthetic", "--seed", str(seed)]
        elif state.role == "origin":
            arguments = [
                "origin",
                "--key",
                f"keys/origin-{self.list_hosts('origin').index(host)}.key",
                f"--public={self.network.get_address(host)}:{PUBLIC_PORT}",
            ]
        else:
            arguments = ["view"] if state.is_relay else ["view", "--no-relay"]
        command = build_host_command(host, self._binary, *arguments, "keys/stream.toml")
        if state.client != "native":
            origins = self.list_hosts("origin")
            address = self.network.get_address(origins[len(self._readers) % len(origins)])
            origin_url = f"http://{address}:{PUBLIC_PORT}/"
            command = build_host_command(host, *build_browser_command(state.client, origin_url))
        log_path = self.directory / f"{host}.log"
        # The browsers' profiles go to the namespace's own /run, and vanish with it.
        environment = os.environ | {"TMPDIR": "/run"}
        with log_path.open("ab") as log:
            process = subprocess.Popen(
                command,
                cwd=self.directory,
                env=environment,
                stdout=subprocess.PIPE,
                stderr=log,
                # Linux shares the CPU among sessions, so each host gets its own share.
                start_new_session=True,
            )
        self._processes[host] = process
        if state.role == "viewer":
            playback = Playback(host, time.monotonic())
            self.record.playbacks.append(playback)
            read_output = partial(record_playback, process, playback)
            if state.client != "native":
                handle_ready = partial(self._loaded_hosts.append, host)
                read_output = partial(record_events, process, playback, log_path, handle_ready)
            thread = threading.Thread(target=read_output, daemon=True)
            thread.start()
            self._readers.append((thread, process, playback))

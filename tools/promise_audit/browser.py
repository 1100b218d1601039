"""Starts a browser peer, and records its `tollbridge-chunk` events."""

import json
import re
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from urllib.parse import unquote

from .network import SHARED_DIRECTORY
from .reader import build_line
from .record import Client, Playback

REPORT_PATTERN = re.compile(r"report:(\w+):([^;]+);")


def build_browser_command(client: Client, origin_url: str) -> list[str]:
    page_url = f"{(SHARED_DIRECTORY / 'peer.html').as_uri()}?chunks&origin={origin_url}"
    return [str(SHARED_DIRECTORY / "start-browser"), client, page_url]


def record_events(
    browser: subprocess.Popen[bytes],
    playback: Playback,
    log_path: Path,
    handle_ready: Callable[[], None],
) -> None:
    """Fills `playback` until the browser exits, and closes it at the end of the broadcast.

    `handle_ready` is called once the page has downloaded the peer. Other output goes to the log.
    """
    assert browser.stdout is not None
    with log_path.open("a") as log:
        for output in browser.stdout:
            text, now_s = output.decode(errors="replace"), time.monotonic()
            report = REPORT_PATTERN.search(text)
            kind, value = (report[1], unquote(report[2])) if report else ("log", text.rstrip())
            if kind == "chunk":
                fields = json.loads(value)
                playback.lines.append(build_line(fields, now_s, fields.get("layers", []), None))
                continue
            print(f"{now_s:.2f} {kind} {value}", file=log, flush=True)
            if kind == "ready":
                playback.page_load_s = float(value) / 1000
                handle_ready()
            elif kind == "ended" and not playback.is_response_complete:
                playback.is_response_complete, playback.end_s = True, now_s
                browser.terminate()
    playback.end_s = playback.end_s or time.monotonic()

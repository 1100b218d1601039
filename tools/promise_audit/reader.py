"""Records the `GET /chunks` response of one viewer process."""

import base64
import hashlib
import json
import subprocess
import time
from typing import Any

from .network import build_host_command
from .record import Line, Playback


def record_playback(viewer: subprocess.Popen[bytes], playback: Playback) -> None:
    """Fills `playback` until the response ends. The viewer prints its URL once it listens."""
    assert viewer.stdout is not None
    url = viewer.stdout.readline().decode().strip() + "chunks"
    command = build_host_command(playback.host, "curl", "-sfN", "--noproxy", "*", url)
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=1 << 20) as client:
        assert client.stdout is not None
        for text in client.stdout:
            # A killed viewer can leave a final line without a newline.
            if text.endswith(b"\n"):
                try:
                    playback.lines.append(parse_line(text, time.monotonic()))
                except (ValueError, KeyError, TypeError) as error:
                    playback.malformed_lines.append(f"{text[:80]!r}: {error!r}")
    playback.is_response_complete = client.returncode == 0
    playback.end_s = time.monotonic()


def parse_line(text: bytes, arrival_s: float) -> Line:
    fields = json.loads(text)
    layers = [base64.b64decode(layer, validate=True) for layer in fields.get("layers", [])]
    digests = [hashlib.sha256(layer).hexdigest() for layer in layers]
    return build_line(fields, arrival_s, digests, [layer[:8].hex() for layer in layers])


def build_line(
    fields: dict[str, Any], arrival_s: float, digests: list[str], prefixes: list[str] | None
) -> Line:
    base_received_ms = int(fields["base_received_ms"]) if digests else None
    chunk = int(fields["chunk"])
    return Line(arrival_s, chunk, digests, prefixes, base_received_ms, fields.get("skip"))

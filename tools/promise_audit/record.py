"""What one audit observed. Times are seconds on the harness's monotonic clock."""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Literal

CHUNK_S = 0.2
PLAYOUT_DELAY_S = 3.0
KEYFRAME_INTERVAL_CHUNKS = 5
LAYER_KBPS = (300, 700, 1400, 2600, 4500)
REFERENCE_HOST = "reference"
PUBLISHER_HOST = "publisher"

Role = Literal["publisher", "origin", "viewer"]
Client = Literal["native", "chromium", "firefox"]
NatKind = Literal["open", "cone", "symmetric"]


@dataclass(frozen=True)
class HostState:
    """The conditions that the harness imposes on one host. A rate of None is unlimited.

    `delay_ms` and `loss` apply to the packets that the host sends.
    """

    role: Role
    uplink_kbps: int | None = None
    downlink_kbps: int | None = None
    is_relay: bool = True
    is_running: bool = False
    partition_side: int = 0
    is_feed_blocked: bool = False
    client: Client = "native"
    nat: NatKind = "open"
    delay_ms: int = 0
    loss: float = 0.0


def has_path(first: HostState, second: HostState) -> bool:
    """The publisher reaches all sides of a partition, except an origin with `is_feed_blocked`."""
    if "publisher" in (first.role, second.role):
        return not (first.is_feed_blocked or second.is_feed_blocked)
    return first.partition_side == second.partition_side


@dataclass(frozen=True)
class Phase:
    """The state of all hosts from `start_s` until the next phase."""

    start_s: float
    description: str
    hosts: dict[str, HostState]


@dataclass(frozen=True)
class Line:
    """One line of `GET /chunks`, with the SHA-256 digest and first 8 bytes of each layer.

    A browser's event has only the digests, so its `prefixes` are None.
    """

    arrival_s: float
    chunk: int
    digests: list[str]
    prefixes: list[str] | None
    base_received_ms: int | None
    skip: str | None


@dataclass
class Playback:
    """The response of one viewer process. `exit_code` is None if the harness killed it."""

    host: str
    start_s: float
    end_s: float = 0.0
    exit_code: int | None = None
    is_response_complete: bool = False
    page_load_s: float | None = None
    lines: list[Line] = field(default_factory=list)
    malformed_lines: list[str] = field(default_factory=list)


@dataclass
class Record:
    """A whole audit. The last phase is the steady period, which lasts until `end_s`."""

    phases: list[Phase] = field(default_factory=list)
    playbacks: list[Playback] = field(default_factory=list)
    payload_seeds: list[int] = field(default_factory=list)
    end_s: float = 0.0
    origin_share: float = 0.0
    max_harness_lateness_s: float = 0.0


def write_record(record: Record, path: Path) -> None:
    path.write_text(json.dumps(asdict(record)))


def read_record(path: Path) -> Record:
    fields = json.loads(path.read_text())
    for phase in fields["phases"]:
        phase["hosts"] = {name: HostState(**state) for name, state in phase["hosts"].items()}
    for playback in fields["playbacks"]:
        playback["lines"] = [Line(**line) for line in playback["lines"]]
    fields["phases"] = [Phase(**phase) for phase in fields["phases"]]
    fields["playbacks"] = [Playback(**playback) for playback in fields["playbacks"]]
    return Record(**fields)

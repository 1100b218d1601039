"""Checks a record against the four promises. README.md states each rule."""

import statistics
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

from .fair_share import compute_fair_layer_counts
from .record import (
    CHUNK_S,
    KEYFRAME_INTERVAL_CHUNKS,
    LAYER_KBPS,
    PLAYOUT_DELAY_S,
    REFERENCE_HOST,
    Line,
    Playback,
    Record,
)

MIN_DOWNLINK_KBPS = 400
MAX_LINE_DELAY_S = 0.3
MAX_BASE_GAP_S = 3.0
MAX_SKIP_COUNT = 15
SKIP_WINDOW_CHUNKS = 50
JOIN_ALLOWANCE_S = 5.0
CONVERGENCE_S = 30.0
MAX_LOW_QUALITY_SHARE = 0.05
MAX_FINAL_SILENCE_S = 2.0
MAX_CLOCK_ERROR_S = 0.25
WORD_MASK = 2**64 - 1


@dataclass(frozen=True)
class Violation:
    promise: int
    host: str
    time_s: float
    description: str


def compute_splitmix64(index: int) -> int:
    value = (index + 1) * 0x9E3779B97F4A7C15 & WORD_MASK
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & WORD_MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & WORD_MASK
    return value ^ value >> 31


def compute_payload_prefix(seed: int, chunk: int, layer: int) -> str:
    """Returns the first word of a synthetic payload, as docs/stream-format.md defines it."""
    key = compute_splitmix64(compute_splitmix64(seed) ^ (chunk << 8 | layer))
    return compute_splitmix64(key).to_bytes(8, "little").hex()


class Checker:
    def __init__(self, record: Record) -> None:
        self.record = record
        self._fair_layer_counts = [compute_fair_layer_counts(p.hosts) for p in record.phases]
        self._reference = next(p for p in record.playbacks if p.host == REFERENCE_HOST)
        self._stream_start_s = -PLAYOUT_DELAY_S + statistics.median(
            line.arrival_s - line.chunk * CHUNK_S for line in self._reference.lines
        )
        # The reference comes last, so its digest wins wherever it played the layer. A browser's
        # digests cannot be checked against the payload, so only native viewers count.
        self._digests = {
            (line.chunk, layer): digest
            for playback in [*record.playbacks, self._reference]
            for line in playback.lines
            if line.prefixes
            for layer, digest in enumerate(line.digests)
        }
        # Where no native viewer played a layer, the browsers must still agree on it.
        self._browser_digests = {
            (line.chunk, layer): digest
            for playback in record.playbacks
            for line in playback.lines
            if not line.prefixes
            for layer, digest in enumerate(line.digests)
        }

    def find_violations(self) -> list[Violation]:
        return [v for playback in self.record.playbacks for v in self.check_playback(playback)]

    def check_playback(self, playback: Playback) -> Iterator[Violation]:
        yield from self._check_bytes(playback)
        yield from self._check_sequence(playback)
        yield from self._check_base(playback)
        yield from self._check_quality(playback)

    def summarize_record(self) -> list[str]:
        playbacks = self.record.playbacks
        lines = [line for playback in playbacks for line in playback.lines]
        skip_counts = Counter(line.skip for line in lines if line.skip)
        gaps = sorted((gap_s, t, p.host) for p in playbacks for t, gap_s in self._list_base_gaps(p))
        gap_s, gap_start_s, gap_host = gaps[-1]
        intervals = [(p, *bounds) for p in playbacks for bounds in self._list_live_intervals(p)]
        missed = [flag for interval in intervals for _, flag in self._list_skip_flags(*interval)]
        deficits = Counter(d for p in playbacks for d in self._list_layer_deficits(p))
        deficit_shares = {d: f"{n / deficits.total():.1%}" for d, n in sorted(deficits.items())}
        unverified_count = sum(
            (line.chunk, layer) not in self._digests
            for line in lines
            for layer in range(len(line.digests))
        )
        return [
            f"{len(playbacks)} viewer processes, {len(lines)} lines,"
            f" {sum(len(line.digests) for line in lines)} layers, of which no native viewer"
            f" played {unverified_count}; skips {dict(skip_counts)}",
            f"origin share {self.record.origin_share:.3f};"
            f" worst harness scheduling delay {self.record.max_harness_lateness_s:.3f} s",
            f"longest base gap {gap_s:.2f} s, at {gap_host} from"
            f" {gap_start_s - self.record.phases[0].start_s:.1f} s;"
            f" {sum(missed)} of {len(missed)} chunks skipped or late on a live path",
            f"steady chunks by layers below the fair layer: {deficit_shares}",
        ]

    def get_publication_s(self, chunk: int) -> float:
        return self._stream_start_s + chunk * CHUNK_S

    def _list_due_chunks(self, start_s: float, end_s: float) -> range:
        first_due_s = self._stream_start_s + PLAYOUT_DELAY_S
        return range(
            int((start_s - first_due_s) / CHUNK_S) + 1, int((end_s - first_due_s) / CHUNK_S)
        )

    def _count_timely_layers(self, playback: Playback) -> dict[int, int]:
        max_delay_s = PLAYOUT_DELAY_S + MAX_LINE_DELAY_S
        return {
            line.chunk: len(line.digests)
            for line in playback.lines
            if line.arrival_s <= self.get_publication_s(line.chunk) + max_delay_s
        }

    def _check_bytes(self, playback: Playback) -> Iterator[Violation]:
        for line in playback.lines:
            for layer, digest in enumerate(line.digests):
                prefix = line.prefixes[layer] if line.prefixes else None
                is_end_marker = not prefix and line is playback.lines[-1]
                seeds = self.record.payload_seeds
                key = (line.chunk, layer)
                if digest != (self._digests.get(key) or self._browser_digests[key]):
                    problem = "differs between viewers"
                elif (
                    prefix is not None
                    and not is_end_marker
                    and all(
                        prefix != compute_payload_prefix(seed, line.chunk, layer) for seed in seeds
                    )
                ):
                    problem = "is not the publisher's payload for that chunk and layer"
                else:
                    continue
                description = f"layer {layer} of chunk {line.chunk} {problem}"
                yield Violation(1, playback.host, line.arrival_s, description)

    def _check_sequence(self, playback: Playback) -> Iterator[Violation]:
        host, lines = playback.host, playback.lines
        for text in playback.malformed_lines:
            yield Violation(1, host, playback.start_s, f"malformed line {text}")
        for previous, line in pairwise(lines):
            if line.chunk != previous.chunk + 1:
                promise = 1 if line.chunk <= previous.chunk else 2
                description = f"chunk {line.chunk} follows chunk {previous.chunk}"
                yield Violation(promise, host, line.arrival_s, description)
        for line in lines:
            if bool(line.digests) == bool(line.skip) or len(line.digests) > len(LAYER_KBPS):
                description = f"chunk {line.chunk}: {len(line.digests)} layers, skip {line.skip}"
                yield Violation(2, host, line.arrival_s, description)
        if lines and playback.end_s - lines[-1].arrival_s > MAX_FINAL_SILENCE_S:
            description = f"no line for the last {playback.end_s - lines[-1].arrival_s:.1f} s"
            yield Violation(2, host, playback.end_s, description)
        if playback.exit_code is not None and (
            playback.exit_code or not playback.is_response_complete
        ):
            description = (
                f"exit code {playback.exit_code},"
                f" final HTTP chunk received: {playback.is_response_complete}"
            )
            yield Violation(2, host, playback.end_s, description)
        last_chunk = self._reference.lines[-1].chunk
        if lines and playback.end_s > self.record.end_s and lines[-1].chunk < last_chunk:
            description = f"ends at chunk {lines[-1].chunk}, the reference at {last_chunk}"
            yield Violation(2, host, playback.end_s, description)

    def _list_live_intervals(self, playback: Playback) -> list[tuple[float, float]]:
        """Returns the intervals in which promise 3 applies to this process."""
        phases = self.record.phases
        ends_s = [phase.start_s for phase in phases[1:]] + [self.record.end_s]
        intervals: list[tuple[float, float]] = []
        for phase, end_s, counts in zip(phases, ends_s, self._fair_layer_counts, strict=True):
            downlink_kbps = phase.hosts[playback.host].downlink_kbps or MIN_DOWNLINK_KBPS
            if counts.get(playback.host, 0) and downlink_kbps >= MIN_DOWNLINK_KBPS:
                is_adjacent = intervals and intervals[-1][1] == phase.start_s
                intervals.append((intervals.pop()[0] if is_adjacent else phase.start_s, end_s))
        # A response can end after the next process has started, so `playback.end_s` is no bound.
        starts_s = (p.start_s for p in self.record.playbacks if p.host == playback.host)
        restart_s = min((t for t in starts_s if t > playback.start_s), default=self.record.end_s)
        return [bounds for bounds in intervals if playback.start_s <= bounds[0] < restart_s]

    def _get_base_received_s(self, line: Line) -> float | None:
        if line.base_received_ms is None:
            return None
        return self._stream_start_s + line.base_received_ms / 1000

    def _list_base_gaps(self, playback: Playback) -> Iterator[tuple[float, float]]:
        """Yields the start and length of each interval without a base-layer arrival."""
        arrivals_s = sorted(filter(None, map(self._get_base_received_s, playback.lines)))
        for start_s, end_s in self._list_live_intervals(playback):
            # A process that stops never reports the chunks that it received but did not play.
            if self._is_stopped_at(playback.host, end_s):
                end_s -= PLAYOUT_DELAY_S
            times_s = [start_s, *(t for t in arrivals_s if start_s < t < end_s), end_s]
            yield from ((first_s, second_s - first_s) for first_s, second_s in pairwise(times_s))

    def _is_stopped_at(self, host: str, time_s: float) -> bool:
        return any(p.start_s == time_s and not p.hosts[host].is_running for p in self.record.phases)

    def _list_skip_flags(
        self, playback: Playback, start_s: float, end_s: float
    ) -> list[tuple[int, bool]]:
        layer_counts = self._count_timely_layers(playback)
        chunks = self._list_due_chunks(start_s + JOIN_ALLOWANCE_S, end_s)
        return [(chunk, not layer_counts.get(chunk)) for chunk in chunks]

    def _check_base(self, playback: Playback) -> Iterator[Violation]:
        for start_s, gap_s in self._list_base_gaps(playback):
            if gap_s > MAX_BASE_GAP_S:
                yield Violation(3, playback.host, start_s, f"no base layer for {gap_s:.2f} s")
        for start_s, end_s in self._list_live_intervals(playback):
            skipped = [c for c, flag in self._list_skip_flags(playback, start_s, end_s) if flag]
            for first, last in zip(skipped, skipped[MAX_SKIP_COUNT:], strict=False):
                if last - first < SKIP_WINDOW_CHUNKS:
                    description = f"over {MAX_SKIP_COUNT} skips in chunks {first} to {last}"
                    due_s = self.get_publication_s(first) + PLAYOUT_DELAY_S
                    yield Violation(3, playback.host, due_s, description)
                    break
        for line in playback.lines:
            received_s = self._get_base_received_s(line)
            earliest_s = self.get_publication_s(line.chunk) - MAX_CLOCK_ERROR_S
            if received_s and not earliest_s <= received_s <= line.arrival_s + MAX_CLOCK_ERROR_S:
                description = (
                    f"chunk {line.chunk}: impossible base_received_ms {line.base_received_ms}"
                )
                yield Violation(3, playback.host, line.arrival_s, description)

    def _list_layer_deficits(self, playback: Playback) -> Iterator[int]:
        """Yields, per scored steady chunk, the fair layer count less the decodable layer count."""
        start_s = self.record.phases[-1].start_s + CONVERGENCE_S
        if playback.end_s < self.record.phases[-1].start_s:
            return
        layer_counts = self._count_timely_layers(playback)
        for chunk in self._list_due_chunks(start_s, self.record.end_s):
            keyframe = chunk - chunk % KEYFRAME_INTERVAL_CHUNKS
            decodable_count = min(layer_counts.get(c, 0) for c in range(keyframe, chunk + 1))
            yield self._fair_layer_counts[-1][playback.host] - decodable_count

    def _check_quality(self, playback: Playback) -> Iterator[Violation]:
        deficits = list(self._list_layer_deficits(playback))
        low_count = sum(deficit > 1 for deficit in deficits)
        if low_count > MAX_LOW_QUALITY_SHARE * len(deficits):
            description = (
                f"{low_count} of {len(deficits)} steady chunks are over one layer below the fair"
                f" layer count {self._fair_layer_counts[-1][playback.host]}"
            )
            yield Violation(4, playback.host, self.record.end_s, description)

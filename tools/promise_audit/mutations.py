"""Tests the checker: each mutation of a real record must add a violation of its promise."""

from collections.abc import Callable
from dataclasses import replace

from .checker import Checker
from .record import Line, Record

# 15 s before the end, which is inside the scored part of the steady period.
TARGET_INDEX = -75

Mutation = Callable[[list[Line]], list[Line]]


def replace_first(lines: list[Line], line: Line) -> list[Line]:
    return [line, *lines[1:]]


def keep_layers(line: Line, layers: slice) -> Line:
    return replace(
        line, digests=line.digests[layers], prefixes=line.prefixes and line.prefixes[layers]
    )


def change_digest(lines: list[Line]) -> list[Line]:
    return replace_first(lines, replace(lines[0], digests=["0" * 64, *lines[0].digests[1:]]))


def remove_base_layer(lines: list[Line]) -> list[Line]:
    return replace_first(lines, keep_layers(lines[0], slice(1, None)))


def fill_with_next_chunk(lines: list[Line]) -> list[Line]:
    return replace_first(lines, replace(lines[1], chunk=lines[0].chunk))


def remove_skip_reason(lines: list[Line]) -> list[Line]:
    return replace_first(lines, replace(keep_layers(lines[0], slice(0)), base_received_ms=None))


def skip_sixteen_chunks(lines: list[Line]) -> list[Line]:
    skips = [Line(line.arrival_s, line.chunk, [], [], None, "late") for line in lines[:16]]
    return skips + lines[16:]


def delay_sixteen_lines(lines: list[Line]) -> list[Line]:
    return [replace(line, arrival_s=lines[18].arrival_s) for line in lines[:16]] + lines[16:]


def delay_base_arrivals(lines: list[Line]) -> list[Line]:
    received_ms = lines[16].base_received_ms
    return [replace(line, base_received_ms=received_ms) for line in lines[:16]] + lines[16:]


MUTATIONS: list[tuple[str, int, Mutation]] = [
    ("changed bytes", 1, change_digest),
    ("missing base layer", 1, remove_base_layer),
    ("gap filled with another chunk", 1, fill_with_next_chunk),
    ("repeated chunk", 1, lambda lines: [lines[0], *lines]),
    ("swapped chunks", 1, lambda lines: [lines[1], lines[0], *lines[2:]]),
    ("omitted chunk", 2, lambda lines: lines[1:]),
    ("neither layers nor skip", 2, remove_skip_reason),
    ("omitted last chunk", 2, lambda lines: lines[:-1]),
    ("3.2 s of skips", 3, skip_sixteen_chunks),
    ("3.2 s of late lines", 3, delay_sixteen_lines),
    ("3.4 s between base arrivals", 3, delay_base_arrivals),
    ("base layer only", 4, lambda lines: [keep_layers(line, slice(1)) for line in lines]),
]


def find_undetected_mutations(record: Record) -> list[str]:
    """Mutates the end of the best capped viewer's playback, and returns what the checker missed."""
    hosts = record.phases[-1].hosts
    target = max(
        (p for p in record.playbacks if p.end_s > record.end_s and hosts[p.host].downlink_kbps),
        key=lambda playback: sum(len(line.digests) for line in playback.lines[TARGET_INDEX:]),
    )
    others = [playback for playback in record.playbacks if playback is not target]
    known_violations = set(Checker(replace(record, playbacks=[target, *others])).find_violations())
    undetected = []
    for name, promise, mutate_lines in MUTATIONS:
        lines = target.lines[:TARGET_INDEX] + mutate_lines(target.lines[TARGET_INDEX:])
        mutant = replace(target, lines=lines)
        checker = Checker(replace(record, playbacks=[mutant, *others]))
        violations = set(checker.check_playback(mutant)) - known_violations
        if all(violation.promise != promise for violation in violations):
            undetected.append(name)
    return undetected

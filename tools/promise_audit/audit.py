"""Runs one schedule in new namespaces, and prints the verdicts."""

import argparse
import os
import random
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from .broadcast import Broadcast
from .checker import Checker
from .mutations import MUTATIONS, find_undetected_mutations
from .record import HostState, Record, read_record, write_record

MAX_PRINTED_VIOLATIONS = 20
# The kernel removes the namespaces and kills their processes when this process exits.
UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]


def add_run_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--binary", type=Path, default=Path("target/release/tollbridge"))
    parser.add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)


def enter_namespaces(parser: argparse.ArgumentParser, arguments: argparse.Namespace) -> None:
    """Restarts the program in new namespaces, unless it runs in them."""
    if not arguments.binary.is_file():
        parser.error(f"--binary: {arguments.binary} is not a file; run `make build`")
    if not arguments.is_isolated:
        command = [*UNSHARE_COMMAND, sys.executable, *sys.orig_argv[1:], "--is-isolated"]
        os.execvp("unshare", command)


def create_broadcast(binary: Path, hosts: dict[str, HostState]) -> Broadcast:
    Path("runs").mkdir(exist_ok=True)
    output_directory = Path(tempfile.mkdtemp(prefix="promise-audit-", dir="runs")).resolve()
    print(f"the logs go to {output_directory}")
    return Broadcast(binary.resolve(), output_directory, hosts)


def print_verdicts(record: Record) -> bool:
    """Returns whether all promises hold and the checker detects all mutations."""
    checker = Checker(record)
    violations = checker.find_violations()
    print(*checker.summarize_record(), sep="\n")
    for promise in range(1, 5):
        matches = sorted((v for v in violations if v.promise == promise), key=lambda v: v.time_s)
        print(f"promise {promise}:", f"BROKEN, {len(matches)} violations" if matches else "kept")
        for violation in matches[:MAX_PRINTED_VIOLATIONS]:
            elapsed_s = violation.time_s - record.phases[0].start_s
            print(f"{elapsed_s:8.1f} s  {violation.host}: {violation.description}")
    undetected = find_undetected_mutations(record)
    print(
        f"checker test: {len(MUTATIONS) - len(undetected)} of {len(MUTATIONS)} mutations detected"
    )
    for name in undetected:
        print(f"  undetected: {name}")
    return not violations and not undetected


def run_audit(
    module_name: str,
    build_hosts: Callable[[random.Random], dict[str, HostState]],
    run_schedule: Callable[[Broadcast, random.Random], None],
) -> int:
    """Runs the command line of `module_name`, and returns its exit status."""
    parser = argparse.ArgumentParser(
        prog=f"python3 -m {module_name}",
        description="Runs a broadcast with faults in network namespaces, and checks the promises.",
    )
    add_run_arguments(parser)
    parser.add_argument("--seed", type=int, default=1, help="of the link rates and selections")
    parser.add_argument("--record", type=Path, help="check this record.json, and run nothing")
    arguments = parser.parse_args()
    if arguments.record:
        if not arguments.record.is_file():
            parser.error(f"--record: {arguments.record} is not a file")
        record = read_record(arguments.record)
    else:
        enter_namespaces(parser, arguments)
        rng = random.Random(arguments.seed)
        broadcast = create_broadcast(arguments.binary, build_hosts(rng))
        run_schedule(broadcast, rng)
        record = broadcast.record
        write_record(record, broadcast.directory / "record.json")
    return 0 if print_verdicts(record) else 1

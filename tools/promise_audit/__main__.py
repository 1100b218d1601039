"""The command line: `sudo python3 -m tools.promise_audit`."""

import argparse
import os
import random
import sys
import tempfile
from pathlib import Path

from .broadcast import Broadcast
from .checker import Checker
from .mutations import MUTATIONS, find_undetected_mutations
from .record import Record, read_record, write_record
from .schedule import build_hosts, run_schedule

MAX_PRINTED_VIOLATIONS = 20
# The kernel removes the namespaces and kills their processes when this process exits.
UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m tools.promise_audit",
        description="Runs a broadcast with faults in network namespaces, and checks the promises.",
    )
    parser.add_argument("--binary", type=Path, default=Path("target/release/tollbridge"))
    parser.add_argument("--seed", type=int, default=1, help="of the link rates and selections")
    parser.add_argument("--record", type=Path, help="check this record.json, and run nothing")
    parser.add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.record and not arguments.record.is_file():
        parser.error(f"--record: {arguments.record} is not a file")
    if not arguments.record and not arguments.binary.is_file():
        parser.error(f"--binary: {arguments.binary} is not a file; run `make build`")
    return arguments


def record_broadcast(binary: Path, seed: int) -> Record:
    Path("runs").mkdir(exist_ok=True)
    output_directory = Path(tempfile.mkdtemp(prefix="promise-audit-", dir="runs")).resolve()
    print(f"seed {seed}; the logs and record.json go to {output_directory}")
    rng = random.Random(seed)
    broadcast = Broadcast(binary.resolve(), output_directory, build_hosts(rng))
    run_schedule(broadcast, rng)
    write_record(broadcast.record, output_directory / "record.json")
    return broadcast.record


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


def run_audit() -> int:
    arguments = parse_arguments()
    if arguments.record:
        record = read_record(arguments.record)
    elif arguments.is_isolated:
        record = record_broadcast(arguments.binary, arguments.seed)
    else:
        os.execvp(
            "unshare", [*UNSHARE_COMMAND, sys.executable, *sys.orig_argv[1:], "--is-isolated"]
        )
    return 0 if print_verdicts(record) else 1


if __name__ == "__main__":
    sys.exit(run_audit())

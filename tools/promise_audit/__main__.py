"""The command line: `sudo python3 -m tools.promise_audit`."""

import sys

from .audit import run_audit
from .schedule import build_hosts, run_schedule

if __name__ == "__main__":
    sys.exit(run_audit("tools.promise_audit", build_hosts, run_schedule))

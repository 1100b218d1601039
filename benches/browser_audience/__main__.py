"""The command line: `sudo python3 -m benches.browser_audience`."""

import sys

from tools.promise_audit.audit import run_audit

from .schedule import build_hosts, run_schedule

if __name__ == "__main__":
    sys.exit(run_audit("benches.browser_audience", build_hosts, run_schedule))

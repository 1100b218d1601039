# `check` passed a run that lacked a host

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** a directory left from an earlier run, or a copy of another host, counted as the missing host.
- **Cause:** the reader only counted directories, and `run.json` had nothing that differs between runs.
- **Fix:** `run.json` has `start_unix_ms`. A peer or host index in two directories is refused, in older records too.
- **Cost:** a new optional field. A stale host among records that all predate it stays undetected.
- **Test:** `copy_of_a_host_or_one_of_an_earlier_run_does_not_replace_a_missing_one`.

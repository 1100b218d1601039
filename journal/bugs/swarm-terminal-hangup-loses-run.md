# A closed terminal discarded a swarm's records

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** death by SIGHUP, or a panic at the next line of progress; no file.
- **Cause:** SIGHUP had no handler, and `eprintln!` panics on EIO.
- **Fix:** SIGHUP ends the run as SIGTERM does, unless `nohup` has made it ignored. Failed writes of messages are ignored.
- **Cost:** none.
- **Test:** `hangup_ends_the_run_with_its_records_unless_it_is_ignored`, `unwritable_standard_error_does_not_stop_the_run`.

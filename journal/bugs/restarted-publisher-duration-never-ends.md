# A restarted publisher's `--duration` ended nothing

Found by a tester, which is a model, on real processes (`restarted_publisher_duration_never_ends.py`).

**Symptom.** The only publisher, restarted without a feed, exited as a standby. The fix for a standby's `--duration`
caused it.

**Cause.** It took the epoch of its previous process for another publisher's.

**Fix.** A publisher that has not signed is a standby only if another one runs, or signed beside it.

**Cost.** A standby that starts after the main publisher has failed, and whose source ends before that returns, ends the
broadcast.

**Test.** `source_of_the_only_publisher_ends_the_broadcast_after_a_restart_without_a_feed`.

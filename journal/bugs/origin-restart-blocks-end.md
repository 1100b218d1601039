# Every publisher refused the end

Found by a tester, which is a model, on real processes (`origin_restart_blocks_end.py`).

**Symptom.** After a publisher and an origin had restarted in an outage, `POST /end` got 409 everywhere. The fix for a
standby's `--duration` caused it.

**Cause.** An origin that followed no epoch named any other publisher as the one that had signed last.

**Fix.** Answers tell that publisher from any other.

**Cost.** The wire format changes.

**Test.** `restarted_origin_does_not_make_every_publisher_refuse_the_end`.

# A standby that had reached no origin outlived the end

Found by a tester, which is a model, on real processes (`unconnected_standby_outlives_end.py`).

**Symptom.** It went live after every origin had rebooted, or with a wall clock that was 2 minutes fast. The fixes for
reboots and paused origins caused it.

**Cause.** Only the age applies to it. A reboot loses that, and a fast wall clock raises it.

**Fix.** After a reboot, a publisher stops if its wall clock dates the end between its start and its first answer, with
10 s of tolerance. Open for the fast wall clock: it gives the same evidence as a paused origin, where the other verdict
stops a live match.

**Cost.** A publisher that waits over 10 s for its first origin, and whose wall clock is slow by about the time since
the end, exits.

**Test.** `unconnected_standby_ends_after_every_origin_reboots`; `unconnected_standby_with_a_fast_wall_clock_ends` is
expected to fail.

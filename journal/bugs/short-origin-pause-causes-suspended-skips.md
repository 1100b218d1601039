# A short pause of an origin's virtual machine made viewers skip

Found by a tester, which is a model, on real processes.

**Symptom.** After pauses of 0.6 s, running viewers skipped chunks that they held, as `suspended`: 39 times in eight pauses, with ten viewers and one origin.

**Cause.** The resumed origin answered pings before the publisher had corrected its clock. Viewers ignored that only above 1 s, so they stepped back. The next step forward made chunks overdue.

**Fix.** While chunks arrive, a step back of over 200 ms also waits for 2 s.

A first version measured the step from the viewer's lower bound, and left 2 skips in that run. The answer to a ping that has waited during the pause is only just below
that bound, but the middle of its interval is far below. The step is now measured between the estimates, and the run has no skip.

**Cost.** If the publisher's clock really steps back by under 1 s, viewers play that much early for 2 s.

**Test.** `reading_that_has_missed_a_short_pause_counts_only_after_2_s`.

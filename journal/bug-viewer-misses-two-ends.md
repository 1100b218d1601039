# A viewer that misses two ends stops at the second

Found by a tester, which is a model, on real processes (`viewer_misses_two_ends.py`).

**Symptom.** It reported skips for unpublished chunks, and played the last seconds of the next broadcast.

**Cause.** Nodes keep only the latest end of a timeline.

**Fix.** Open, and not attempted.

**Cost.** None.

**Test.** `viewer_that_is_suspended_across_two_ends_stops_at_the_first` is expected to fail.

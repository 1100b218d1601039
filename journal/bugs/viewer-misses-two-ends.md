# A viewer that misses two ends stops at the second

Found by a tester, which is a model, on real processes (`viewer_misses_two_ends.py`).

**Symptom.** It reported skips for unpublished chunks, and played the last seconds of the next broadcast.

**Cause.** Nodes keep only the latest end of a timeline.

**Fix.** Nodes keep two earlier ends. An end names the previous one, so a viewer whose end is older still can tell, and stops at once.
The earlier ends also identify a second end of an old broadcast, which used to replace the latest end.

**Cost.** Up to about 130 bytes more in each pong, status and answer from the fourth broadcast on. After four missed ends, a viewer omits its last skips.

**Test.** `viewer_that_is_suspended_across_two_ends_stops_at_the_first`, `viewer_whose_end_the_origins_have_discarded_reports_no_chunk_after_it`,
`second_end_of_an_earlier_broadcast_does_not_replace_the_next_end`.

# A sleeping page missed the end

Found by a tester, which is a model, on real processes (`end_missed_after_system_sleep.mjs`).

**Symptom.** A page that slept across the end played the next broadcast.

**Cause.** `performance.now()` stops during sleep, so the page's uptime was below the age of the end.

**Fix.** A viewer keeps the stream time of its start. If the last chunk is far ahead of its clock, it ends at once. See
[broadcast-identity.md](../broadcast-identity.md).

**Cost.** The wire format changes.

**Test.** `viewer_whose_clock_stops_during_sleep_ends_without_the_next_broadcast`.

# A second copy of an end stopped the next broadcast

Found by a tester, which is a model, on real processes (`last_chunk_ends_next_broadcast.py`).

**Symptom.** An origin returned from an outage just before the last chunk, and a publisher that had started after the
202 exited.

**Cause.** The origin ignored the status with the end because its echo was old, and made a new end, dated at the last
chunk.

**Fix.** Only publishers make ends. An origin takes an end from a status of any age, because its stream time does not
depend on the delay.

**Cost.** A last chunk whose publisher dies before any of its statuses arrives ends the viewers, but not the standbys.
Such an end was never confirmed.

**Test.** `origin_that_returns_for_the_last_chunk_does_not_end_the_next_broadcast`, and `check_only_ends_stop`, which is
strict for publishers again.

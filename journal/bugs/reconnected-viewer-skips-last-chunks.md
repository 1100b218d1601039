# A reconnected viewer skipped chunks that origins held

Found by a tester, which is a model, on real processes (`reconnected_viewer_skips_last_chunks.py`).

**Symptom.** With a playout delay of 10 s, it skipped the last eight chunks.

**Cause.** An advertised lag above 5.1 s was encoded as "unavailable".

**Fix.** The lag saturates one unit below that code.

**Cost.** None.

**Test.** `stripe_that_has_stalled_for_seconds_is_still_offered`.

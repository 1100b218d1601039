# An origin without its file admits old revoked tokens while a long list arrives

Found by a tester, which is a model, on real processes. 5b53e60 has it too.

- **Symptom:** An origin that restarts without its file, 60 ms from a server with 40,000 revocations, serves an early revoked token for about 30 s.
- **Cause:** The transfer carries 80 revocations per round trip, and the origin waits at most 2 s for it.
- **Fix:** Open. Waiting for the whole transfer cost every valid viewer 29 s. The transfer needs a window of several updates.
- **Test:** `origin_has_40_000_revocations_after_2_s_of_60_ms_round_trips`, which is expected to fail.

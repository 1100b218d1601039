# A clock step locks the holder out

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** After an origin's clock stepped back by an hour, each restart of a viewer was displaced by its own earlier run.
- **Cause:** Claims are ordered by wall clocks, and the recorded claim stays in the future.
- **Fix:** A holder's time in an origin's future serves as a logical clock: a device that has just started is recorded 1 ms after it. Lowering recorded claims to the local clock was rejected, because one slow origin would then reorder every token's claims.
- **Cost:** None.
- **Test:** `latest_device_holds_the_token_after_a_clock_steps_back_or_with_clock_skew`.

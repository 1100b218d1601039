# A clock step locks the holder out

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** After an origin's clock stepped back by an hour, each restart of a viewer was displaced by its own earlier run.
- **Cause:** Claims are ordered by wall clocks, and the recorded claim stays in the future.
- **Fix:** Open. Lowering recorded claims to the local clock was rejected without a trial: one slow origin would then reorder every token's claims. The order needs a logical counter.
- **Test:** `latest_device_holds_the_token_after_a_clock_steps_back_or_with_clock_skew`, which is expected to fail.

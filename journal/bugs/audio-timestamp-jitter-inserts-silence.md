# Audio timestamp jitter caused dropouts

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** 40 ms of jitter gave 62 dropouts in 20 s, and 0.4 % of drift one every 6 s.
- **Cause:** A frame was placed by its timestamp once that was 25 ms from the end of its predecessor.
- **Fix:** The tolerance grows with the measured jitter, and the mean error is resampled away at up to 0.7 %. A fixed
  larger tolerance was rejected, because it would take real loss for jitter.
- **Cost:** A few dropouts while the jitter is first measured.
- **Test:** `sound_is_contiguous_and_in_sync_despite_timestamp_jitter_and_drift`

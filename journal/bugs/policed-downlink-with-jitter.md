# Jitter or a short queue hid a policer

Found by a tester, which is a model, on real processes at 0fb011e.

- **Symptom:** Behind a policer with 30 to 60 ms of jitter, or a token bucket with a queue of 30 ms, 16 to 18 of 24 viewers kept skipping.
- **Cause:** The fix for [steady dips](steady-dips.md) discarded a policer's sample at any loss behind 25 ms of delay, so no cap was set.
- **Fix:** Only 100 ms of delay discards a sample again. Pacing already handles the short queues that the rule was for: `lossy-narrow-downlinks`
  has 3 violators on eight seeds without it, and 5 with it.
- **Tried:** Keeping the rule until a chunk is incomplete. The first overload then still cost chunks on five seeds of eight.
- **Test:** `viewer_behind_a_token_bucket_with_a_short_queue_skips_nothing`.

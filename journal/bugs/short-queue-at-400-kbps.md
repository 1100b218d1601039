# Viewers skip at 400 kbit/s behind a short queue

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** Behind a queue of 80 ms, 2 of 8 viewers kept skipping.
- **Cause:** A base segment leaves as one burst that exceeds the queue, so most need repairs, and some of those are late.
- **Fix:** A viewer that loses 15 of 100 blocks asks its suppliers to [pace them](../../docs/protocol.md#pacing-for-a-short-queue).
  Pacing every slow viewer at the estimate, and at least 1.2 times the base layer's rate, still failed 7 of 8 seeds.
- **Test:** `viewer_at_400_kbps_behind_a_short_queue_skips_nothing` failed on all eight seeds, and passes.
- **Remaining:** In one run of real processes, one of 8 viewers skipped 1 of 180 chunks, against up to 19 before. That skip is untraced.
  Of 72 simulated viewers, some skip one or two chunks in 25 s on 8 of 16 seeds, and none behind a queue of 1.5 s.
  `no_viewer_of_many_at_400_kbps_skips_behind_a_queue_of_80_ms` is expected to fail.
- **Cost:** A new message, and more lag for a paced viewer.

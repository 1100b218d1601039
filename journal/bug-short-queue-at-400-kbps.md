# Viewers skip at 400 kbit/s behind a short queue

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** Behind a queue of 80 ms, 2 of 8 viewers kept skipping.
- **Cause:** A base segment leaves as one burst that exceeds the queue, so most need repairs, and some of those are late.
- **Fix:** Open, and not attempted. The sender would have to pace each child's blocks.
- **Test:** `viewer_at_400_kbps_behind_a_short_queue_skips_nothing`, which is expected to fail.

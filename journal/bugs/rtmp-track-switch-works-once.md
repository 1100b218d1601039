# A change to a higher RTMP track id worked once

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** With ids 0, 1, 0 and 1 in turn, the last never played.
- **Cause:** The fix for concurrent tracks counted a track as concurrent with itself.
- **Fix:** It excludes that track.
- **Cost:** None.
- **Test:** `tracks_that_are_sent_in_turn_replace_each_other_every_time`

# A stall omitted the backlog of a late track without a skip

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** With the sound sent 1.5 s late, a stall of 1.1 s omitted 0.9 s of it.
- **Cause:** A backlog was recognized only when the read position had passed both tracks.
- **Fix:** The first packet of each track after a stall is checked too.
- **Cost:** Such a stall now causes a skip.
- **Test:** `backlog_of_a_late_track_is_played_or_follows_an_underrun`

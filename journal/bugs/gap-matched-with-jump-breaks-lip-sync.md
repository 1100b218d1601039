# A jump was matched with a gap of the other track

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** An audio jump of 2.5 s after a video pause of 2 s left the sound late.
- **Cause:** The new matching of steps compared their sizes, even where elapsed time explained one.
- **Fix:** It compares only the excess over the elapsed time.
- **Cost:** None.
- **Test:** `jump_of_one_track_is_removed_after_a_gap_of_the_other`

# A pause of late sound cut pictures

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** With the sound sent 1.5 s late, its pause omitted 1 s of pictures, and its return held one for 1.2 s.
- **Cause:** The clock of the feed stepped to the remaining track when the paused one left the arrival window.
- **Fix:** The remaining track keeps its last distance from the clock.
- **Cost:** The delay stays until the next stall if the late track never returns.
- **Test:** `pause_of_late_sound_neither_omits_nor_repeats_a_picture`

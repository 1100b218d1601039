# A wrong first timestamp broke lip sync

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** A first packet that was 1.5 s late left the tracks 1.5 s apart.
- **Cause:** An outlier was recognized only by its predecessor, so the second packet counted as a jump.
- **Fix:** A first packet far after the second is forgotten, and the track takes the offset of the other.
- **Cost:** The packets of the other track before that second packet can be lost.
- **Test:** `one_wrong_timestamp_keeps_lip_sync_even_in_the_first_packet`

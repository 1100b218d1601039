# An appended track shifted `--audio-track`

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** Track 3 played as track 2 once track 1 had left the PMT and another was appended.
- **Cause:** Removed tracks kept their numbers only until any addition.
- **Fix:** They keep them unless a new track takes their place, or one change both removes and adds PIDs.
- **Cost:** None.
- **Test:** `removed_track_keeps_its_number_when_another_is_appended`

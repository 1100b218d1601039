# A trimmed MP4 file lost its first seconds

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** HEVC with an edit list between two keyframes lost 4.5 s, and a short file was refused.
- **Cause:** libavcodec discards the frames before the edit, including the keyframe for which the ingest waited.
- **Fix:** A keyframe packet before the edit ends that wait.
- **Cost:** None.
- **Test:** `edit_list_between_keyframes_loses_no_picture`

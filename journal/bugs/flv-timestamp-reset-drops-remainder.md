# A file ended where its timestamps restarted

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** Half of an FLV recording was omitted, with exit status 0.
- **Cause:** Only containers that libavformat marks as discontinuous had a timeline.
- **Fix:** The others, except MP4, get one that splices steps back and keeps pauses.
- **Cost:** After a splice, a restarted ingest process reads the file from its start.
- **Test:** `timestamp_restart_of_a_recording_is_spliced`

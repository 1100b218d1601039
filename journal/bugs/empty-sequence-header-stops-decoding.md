# An empty sequence header stopped a track

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** One AAC or AVC header without a configuration ended that track for the rest of the RTMP connection.
- **Cause:** It replaced the valid configuration.
- **Fix:** It is ignored.
- **Cost:** None.
- **Test:** `empty_sequence_header_keeps_the_configuration`

# A named pipe as the source hung

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** The writer ended with a broken pipe, and the publisher waited.
- **Cause:** The check of the path opened and closed it.
- **Fix:** Only the ingest process opens a pipe.
- **Cost:** None.
- **Test:** `transport_stream_in_a_named_pipe_plays`

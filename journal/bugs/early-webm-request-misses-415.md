# An early `/live.webm` request hung on a stream without video

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** 200 and an empty body that never ended.
- **Cause:** the payload's version was checked only before the response began.
- **Fix:** the response ends at a chunk of another version, and the next request gets 415. Delaying the status would time out
  players that wait for the start.
- **Cost:** none.
- **Test:** `video_response_that_precedes_a_synthetic_stream_ends_at_its_first_chunk`.

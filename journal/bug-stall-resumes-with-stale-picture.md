# A stall resumes with a stale picture

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** After the skips of a 3 s stall, one chunk repeats a picture from within the backlog, and up to 2 s are
  then omitted without a further skip.
- **Cause:** Reading resumes by the arrival of packets, before the decoder has reached the read position.
- **Fix:** Open, and not attempted. A wait for the decoder must not stop a feed with sparse pictures.
- **Cost:** None.
- **Test:** `underrun_lasts_until_the_backlog_is_decoded`, which is expected to fail

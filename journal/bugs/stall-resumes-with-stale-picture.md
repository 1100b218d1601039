# A stall resumes with a stale picture

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** After the skips of a 3 s stall, one chunk repeats a picture from within the backlog, and up to 2 s are
  then omitted without a further skip.
- **Cause:** Reading resumes by the arrival of packets, before the decoder has reached the read position.
- **Fix:** The underrun lasts while the last picture is before the read position, later video has arrived, and the decoder gains at least
  0.1 s per chunk on real time. A first draft measured the gain against the target position. That fails for a long backlog, because the
  demultiplexer is at most 64 packets ahead of the decoder, so the target moves with it.
- **Result:** A stall of 3 s in 1080p50 RTMP, twice on real processes: 10 skipped chunks and two unmarked cuts before, and 13 and none after.
- **Cost:** The skip is longer by the time that decoding takes, and by one chunk for sparse pictures. A decoder below 1.5 times real
  time is not waited for, so that the sound continues, and its pictures are late until it has caught up.
- **Test:** `underrun_lasts_until_the_backlog_is_decoded`, `underrun_waits_only_for_a_decoder_that_reduces_its_delay`

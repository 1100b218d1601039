# A backlog was cut without a skip

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** After a stall of 3 s, 1.2 s of received media were omitted twice between consecutive chunks.
- **Cause:** The jitter buffer moved its position forward and returned the next chunk as contiguous. It also omitted the
  start of the backlog after a stall of about 1 s, and pictures that overflowed the queue just before the end.
- **Fix:** Each omission is an underrun, which viewers get as a skip. A backlog that is at most two chunks too late is
  played instead. Playing every backlog was rejected: it keeps the stall as delay, and 1080p50 takes 150 MiB per second.
- **Cost:** One skipped chunk and a keyframe per omission. A stall of 1 to 1.2 s can now cause a skip.
- **Test:** `backlog_after_a_stall_is_played_or_follows_an_underrun`,
  `backlog_that_overflows_at_the_end_follows_an_underrun`

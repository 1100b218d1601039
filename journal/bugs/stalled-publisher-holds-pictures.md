# A stalled publisher held pictures that it could never play

- **Found by:** a developer, which is a model, by measuring memory.
- **Symptom:** Up to 3.6 s of decoded pictures waited, at 150 MiB per second of 1080p50.
- **Cause:** Only a read discarded pictures, although a reader that is 0.6 s behind skips them.
- **Fix:** Each new picture discards those that any read would skip, allowing 0.8 s for a late read. The next read is an underrun.
  With the default jitter buffer, 1.6 s remain.
- **Rejected:** A fixed limit of 0.8 s, which the first test demanded. Video may be sent 2 s before its sound,
  and must wait for it. Keeping it compressed would make the decoder's lateness, which sets the buffer, unmeasurable.
- **Wrong guess:** This entry also said that bursts of 2 s play whole. A tester, which is a model, measured about 40 % of skipped chunks, before
  and after the fix. Each pause between them exceeds the stall timeout of 1.2 s, and the jitter buffer holds at most 0.6 s.
- **Cost:** None.
- **Test:** `stalled_reader_holds_only_pictures_that_it_could_play_and_resumes_after_an_underrun`

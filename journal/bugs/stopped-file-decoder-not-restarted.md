# The hung decoder of a file was not restarted

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** After SIGSTOP to the ingest process, the broadcast stalled indefinitely.
- **Cause:** Only a live feed had a timeout.
- **Fix:** A process that reports nothing for 3 s of underrun is restarted. The time doubles while no process makes
  progress.
- **Cost:** None.
- **Test:** `file_continues_after_its_decoder_hangs`

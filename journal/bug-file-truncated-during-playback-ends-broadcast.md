# A file that was truncated while it played could end the broadcast

- **Found by:** a tester, which is a model, in one of two runs on real processes with a standby.
- **Symptom:** The publisher took the new end of an MPEG-TS file for the end of the match, so the standby did not take over.
- **Cause:** Such a file states no duration, and counted as truncated only if the reading stopped within a packet. MPEG-PS had the same gap.
- **Fix:** A file is also truncated if it ends before the length that it had when it was opened.
- **Cost:** A file in another container than MPEG-TS that shrinks in its last seconds counts as truncated, even if all of it was read.
  A file that was cut between packets before it was opened still looks whole.
- **Test:** `file_that_is_truncated_between_packets_while_it_plays_fails`

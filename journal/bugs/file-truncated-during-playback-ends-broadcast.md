# A file that was truncated while it played could end the broadcast

- **Found by:** a tester, which is a model, in one of two runs on real processes with a standby.
- **Symptom:** The publisher took the new end of an MPEG-TS file for the end of the match, so the standby did not take over.
- **Cause:** Such a file states no duration, and counted as truncated only if the reading stopped within a packet. MPEG-PS had the same gap.
- **Fix:** A file is also truncated if it ends before the length that it had when it was opened.
- **Second fault,** found by a tester, which is a model: the broadcast still ended in two cases. Outside MPEG-TS, the length was read after the
  decoding, seconds after the reading had ended, when a file that `cp` overwrote had regrown. A restarted ingest process took the short length as the initial one.
- **Second fix:** The offset at which the reading ends is compared, at once, with the length at the start of the pass. The publisher keeps that
  length for each new ingest process, while the path has the same inode.
- **Cost:** A file in another container than MPEG-TS that is overwritten in place fails if a read meets its temporary end, as in MPEG-TS.
  A file that was cut between packets before it was opened still looks whole, as does a shorter file that a restarted ingest process finds under the same name.
- **Tests:** `file_that_is_truncated_between_packets_while_it_plays_fails`, `file_that_has_regrown_after_its_reading_ended_fails`,
  `file_that_has_shrunk_fails_after_its_decoder_is_killed`

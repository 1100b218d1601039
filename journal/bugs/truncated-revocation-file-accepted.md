# A truncated revocation file was accepted

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** A copy that was cut at 0 or 4,096 bytes opened with 0 or 241 of 300 revocations.
- **Cause:** The reader accepted an empty file and a last line without a line break, although the product writes neither.
- **Fix:** Both stop the start with the path and the line. A cut exactly after a line break looks like an older backup, and only another server's list repairs it.
- **Cost:** A file that an editor has saved without its last line break is refused.
- **Test:** `truncated_file_stops_the_start`.

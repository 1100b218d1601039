# A confirmed limit was saved to a file that no restart read

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** A viewer on port 0 that started before its predecessor had exited lost `relay: false` at its restart.
- **Cause:** Its first save skipped every existing lock file, while a start takes the first that is not locked.
- **Fix:** Both take the first unlocked file. A late selection keeps the limits and the count that the file has.
- **Cost:** None.
- **Test:** `viewer_that_overlaps_its_predecessor_saves_to_the_file_that_a_restart_reads`.

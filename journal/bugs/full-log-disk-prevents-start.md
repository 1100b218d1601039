# A node could not start while its log's disk was full

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** An origin with both outputs on a full disk panicked at its restart.
- **Cause:** The failed write of the URL was fatal, and the report of that error panicked.
- **Fix:** A node only logs that failure, and its errors go through the log's queue.
- **Cost:** None.
- **Test:** `node_runs_with_a_full_disk_behind_both_outputs`.

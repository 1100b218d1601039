# 200 for a revocation that the file lacked

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** After an older backup was restored beside a running origin, a repeated revocation got 200 and was not written.
- **Cause:** The store compared only counts in memory.
- **Fix:** It also compares the file's inode, size and change time, and completes a file that has changed, with or without a request. At first that discarded a backup that was still being copied, so the store keeps reading the file that it has replaced.
- **Cost:** None.
- **Test:** `file_that_is_restored_damaged_or_deleted_is_completed_again`.

# A slow restore loses revocations

Found by a tester, which is a model, on real processes at ef10c69.

- **Symptom:** `tar` extracted a backup of 100 revocations slowly, beside a running server. 50 of them were lost.
- **Cause:** A save replaces the file while the copy still writes to it. The server kept one such file open, and took a new inode for
  another server's save, which must not displace a copy. So only the first restore to a new inode was followed.
- **Fix:** The server keeps open every file that it replaces and did not write itself, up to 32, and drops the least recently changed.
- **Cost:** Up to 32 descriptors, and their files' disk space.
- **Test:** `each_backup_that_is_still_being_extracted_to_a_new_inode_applies`.

# A lock file of another owner prevents every save of the revocations

Found by a tester, which is a model, on real processes at ef10c69. 5b53e60 has no lock file.

- **Symptom:** After a restore whose `chown` missed the hidden lock file, each revocation got 500, with the path of the wrong file.
- **Cause:** The lock file was opened for writing, which `flock` needs only on NFS.
- **Fix:** Read access suffices, and an error names the lock file.
- **Test:** `unwritable_lock_file_does_not_prevent_a_save`.

# Two publishers on one host overwrote each other's revocations

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** Each answered 200 to one revocation, and after a restart only one was left. A backup that was restored beside a running origin was overwritten likewise.
- **Cause:** Publishers share a session key and so a file name. Each replaced the file with its own list.
- **Fix:** A save takes the file's lock, reads the file, and gives the union to both the file and the ledger. A lock on the directory let one paused origin block the others' files. A file per process was rejected: a restarted publisher has no identity by which to find its own.
- **Cost:** One `stat` twice a second.
- **Test:** `publishers_on_one_host_keep_and_apply_each_others_revocations`.

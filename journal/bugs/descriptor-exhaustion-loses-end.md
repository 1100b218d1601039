# Anonymous connections took every descriptor

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** With a hard limit of 4,096 files, 4,250 WebSockets blocked `/health`, and the end file could not be written.
- **Cause:** The connection limit ignored `RLIMIT_NOFILE`.
- **Fix:** Public connections leave 512 descriptors free.
- **Cost:** Fewer public connections under a low limit, with a warning.
- **Test:** `public_connections_leave_descriptors_for_requests_and_state_files`.

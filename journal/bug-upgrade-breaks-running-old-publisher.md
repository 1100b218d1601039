# Installing 0.2.0 under a running 0.1.0 publisher stops its ingest

Found by a tester, which is a model, on real processes at ef10c69.

- **Symptom:** After the executables were replaced, the next encoder connection left the publisher `stalled`.
- **Cause:** 0.1.0 starts `tollbridge-ingest` by its path. Only from 0.2.0 on does a server keep its own version open.
- **Fix:** None is possible in the running program, and the new `tollbridge-ingest` keeps no old protocol. The upgrade step now says to stop 0.1.0 first.
- **Test:** None, since it needs the old program.

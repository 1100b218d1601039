# Installing 0.2.0 under a running 0.1.0 publisher stops its ingest

Found by a tester, which is a model, on real processes at ef10c69.

- **Symptom:** After the executables were replaced, the next encoder connection left the publisher `stalled`.
- **Cause:** 0.1.0 starts `tollbridge-ingest` by its path. Only from 0.2.0 on does a server keep its own version open.
- **Fix:** None is possible in the running program, and the new `tollbridge-ingest` keeps no old protocol. The package's `preinst`
  refuses the upgrade while a process runs the installed executable of a version before 0.2.0, and says how to stop it. With dpkg in a private root
  and an origin of 5b53e60, the upgrade failed with both files unchanged, and succeeded after the origin's exit.
- **Cost:** That one upgrade needs the stop that its upgrade step asks for, also of viewers. Nothing guards executables that are copied by hand.
- **Test:** `package_refuses_only_an_upgrade_from_a_running_0_1_0`.

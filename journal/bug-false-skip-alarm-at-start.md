# The start of a broadcast raised a critical alarm

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** "Viewers skip 100.0 % of the chunks" for 3 to 8 s, while no viewer skipped.
- **Cause:** a viewer that had played nothing for 10 s reported the most skips, also before a broadcast.
- **Fix:** those 10 s count from the end of the phase `waiting`.
- **Cost:** none: a viewer that cannot start during a broadcast still reports skips.
- **Tests:** `viewer_that_waits_for_the_broadcast_reports_no_skip`.

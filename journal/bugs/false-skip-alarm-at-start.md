# The start of a broadcast raised a critical alarm

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** "Viewers skip 100.0 % of the chunks" for 3 to 8 s, while no viewer skipped.
- **Cause:** a viewer that had played nothing for 10 s reported the most skips, also before a broadcast.
- **Fix:** those 10 s count from the end of the phase `waiting`.
- **Cost:** none: a viewer that cannot start during a broadcast still reports skips.
- **Tests:** `viewer_that_waits_for_the_broadcast_reports_no_skip`.
- **Second fault,** found by a tester, which is a model: with a playout delay of 10 s, those 10 s ended just before the first chunk was due,
  and the alarm returned in 3 of 7 runs.
- **Second fix:** the time is also at least 7 s more than the playout delay, which changes nothing at the default of 3 s.
- **Test:** `viewer_reports_its_first_chunk_as_missing_only_well_after_the_playout_delay`.

# The simulator's capacity prediction is optimistic

- **Found by** a developer, which is a model, by comparing runs.
- **Symptom:** no violator in the simulator, against 8 and 507 of 40,000 real processes. A small run understates the origins'
  load.
- **Cause:** that prediction had no delay episodes, viewers take no CPU time, and rescaling keeps 10 Mbit/s per origin by
  default.
- **Fix:** open; none was tried. Removing the floor would change the workload of every rescaled fault test.
- **Cost:** none.
- **Test:** `default_rescaling_keeps_the_load_of_the_origins`, which is expected to fail, covers the floor only.

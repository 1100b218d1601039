# A restored backup lost a confirmed end

Found by a tester, which is a model, on real processes (`restored_backup_loses_end.py`).

**Symptom.** The state directories of running origins were restored. After their next restart, a standby that had been cut off went live.

**Cause.** An origin wrote the file only when its ends changed.

**Fix.** The writing thread reads the file twice a second and at the exit, and writes it again if it lacks an end.

**Cost.** Those reads, once the origin has an end.

**Test.** `file_that_has_lost_an_end_is_written_again_while_running_and_at_the_exit`.

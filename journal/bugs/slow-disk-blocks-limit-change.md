# A limit did not apply while the disk was slow

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** `PATCH /limits` got an empty 408, and the viewer kept relaying.
- **Cause:** The change waited for the store's lock, which a save held across `fsync`. A failed save was also not retried.
- **Fix:** The change applies first. The answer has `save_error` after 4 s, and the save is retried each second and at the exit.
- **Cost:** None.
- **Test:** `limits_apply_and_the_viewer_exits_while_a_write_hangs`, `limit_whose_save_has_failed_is_saved_by_the_exit`.

# A relay sent 25 MB on a quota of 20

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** a relay with eight children sent media at its full rate for 2 s after its quota.
- **Cause:** the handover began at the quota.
- **Fix:** the budget is at most the remainder over 2 s. Children beyond it are asked to move, and are revoked at twice that rate.
  A first version revoked them only when the remainder lasted 200 ms, and still sent 24 MB: one burst used the rest, and a whole
  handover followed.
- **Cost:** a child has about 1 s to move in place of 2. Control traffic continues after the quota.
- **Tests:** `handover_ends_within_the_upload_quota`.

# Removing the quota lost its count

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** The count fell from 10 MB to 353 bytes over a clean restart.
- **Cause:** Nothing was saved once the quota was absent.
- **Fix:** A run keeps saving the count of a quota that it has removed.
- **Cost:** None.
- **Test:** `count_of_a_removed_quota_survives_the_exit`.

# Equal counts falsely confirmed replication

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** Two origins with one different revocation each had equal `tokens` in `/status`.
- **Cause:** Sets were compared by size.
- **Fix:** `/status` has `revoked_checksum`, and origins exchange revocations directly.
- **Cost:** One more field.
- **Test:** `status_differs_between_different_revocations_of_equal_count`.

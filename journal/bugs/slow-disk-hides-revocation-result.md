# An empty 408 for a revocation that applied

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** With 3 s for each `fsync`, `POST /tokens/revoke` got 408 although the token was revoked.
- **Cause:** The request timeout cancelled the handler while it waited for the disk.
- **Fix:** The handler waits 4 s and then answers the documented 500. The write continues.
- **Cost:** A save that takes 4 to 5 s gets 500 in place of 200.
- **Test:** `write_that_hangs_gives_500_is_completed_later_and_does_not_prevent_the_exit`.

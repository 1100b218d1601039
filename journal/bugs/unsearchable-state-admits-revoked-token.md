# An unsearchable state directory admitted revoked tokens

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** After a restore with the wrong owner, the origin started with no revocations, and a revoked token played.
- **Cause:** `Path::exists` is false for every error, so EACCES counted as a missing file. `publisher.state` had the same test.
- **Fix:** `files::is_absent` decides for every state file. Only "not found" is absence, and a path below a dangling link is not.
- **Cost:** The start fails where it used to succeed wrongly.
- **Test:** `state_directory_that_cannot_be_searched_stops_the_start`.

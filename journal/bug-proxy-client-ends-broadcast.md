# A proxy's client can end the match

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** Behind a local proxy that adds no forwarding header, a remote client got 202 for `POST /end` and 200 for a revocation.
- **Cause:** Changes are authorized by the absence of a proxy's headers.
- **Fix:** Open, and not attempted. It needs a secret that only the service's user can read, which changes every documented command.
- **Test:** `change_of_a_server_needs_a_credential`, which is expected to fail.

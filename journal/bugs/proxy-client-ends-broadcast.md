# A proxy's client can end the match

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** Behind a local proxy that adds no forwarding header, a remote client got 202 for `POST /end` and 200 for a revocation.
- **Cause:** Changes are authorized by the absence of a proxy's headers.
- **Fix:** A change of an origin or a publisher needs a bearer token, which is a labelled SHA-256 digest of the server's secret key.
  `tollbridge credential` prints it. A random secret in the state directory was rejected: a full or lost disk would then prevent an end.
  The client's user ID was rejected too, since `ssh -L` runs as the operator.
- **Cost:** Every documented `curl` command for these requests changes.
- **Test:** `change_of_a_server_needs_a_credential`.

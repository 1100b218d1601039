# Directory names decided the verdict on an interrupted swarm

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** after SIGTERM at one host, promises 2 and 3 were broken, or 1 and 2 if its directory sorted first.
- **Cause:** the merged run took the first directory's duration, and the killed peers had no exit in the timeline.
- **Fix:** the run lasts as long as the publisher's host, and the peers of a host that ended earlier stop then. Cutting the
  run at the first interruption would hide later violations, and a refusal would make stored runs unreadable.
- **Cost:** none.
- **Test:** `interrupted_host_breaks_no_promise_and_hides_no_earlier_violation`.

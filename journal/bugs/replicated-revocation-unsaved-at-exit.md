# SIGTERM discarded replicated revocations

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** Origins that were stopped within 0.5 s of reporting a revocation admitted the token after their restart.
- **Cause:** The save ran only on a timer, and the ledger was dropped with the node.
- **Fix:** The node hands its final list to the store, and the exit waits for the last save.
- **Cost:** An exit waits up to 4 s for a slow disk.
- **Test:** `exit_saves_a_replicated_revocation`.

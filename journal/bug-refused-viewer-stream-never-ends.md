# `/chunks` never ends at a refused viewer

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** A revoked, displaced or expired viewer reports `disconnected` skips beyond the broadcast's last chunk.
- **Cause:** Its playout continues, and it has no session over which to learn the end.
- **Fix:** Open, and not attempted.
- **Test:** `chunks_of_a_revoked_viewer_end_with_the_broadcast`, which is expected to fail.

# `/chunks` never ends at a refused viewer

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** A revoked, displaced or expired viewer reports `disconnected` skips beyond the broadcast's last chunk.
- **Cause:** Its playout continues, and it has no session over which to learn the end.
- **Fix:** The streaming responses end at the first skip after the refusal, as after a drain. The process still serves its page.
- **Cost:** A client must reconnect if the origins accept an expired token again, as after a correction of their clocks.
- **Test:** `chunks_of_a_revoked_viewer_end_with_the_broadcast`.
- **Incomplete at first:** A tester (a model) started a viewer with a revoked token. It never skips, so its response stayed open. The responses now
  also end at a refusal before the first chunk. Test: `chunks_of_a_viewer_that_starts_with_a_revoked_token_end`.

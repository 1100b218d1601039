# The documented content security policy blocked the peer

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** Firefox did not play, and Chromium used HLS.
- **Cause:** The manual omitted WebAssembly, the Worker and the WebSocket, and only a mock peer was tested with it. WebAssembly
  needs its own keyword, so no change of the player can meet that policy.
- **Fix:** The manual has the whole policy, and a test reads it from there.
- **Cost:** None.
- **Test:** "the documented content security policy allows the peer" in `web/peer/test/start.test.js`.

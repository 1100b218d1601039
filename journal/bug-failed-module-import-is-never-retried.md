# Firefox never repeats a failed module request

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** After one 502 for hls.js or a static import of `peer/source.js`, the player does not start until a reload.
- **Cause:** Firefox caches the failure by URL. The player's retry changes only the URL of `peer/source.js`.
- **Fix:** Open, and none was tried. A query does not reach static imports, so the peer needs a bundle or a path for each attempt.
- **Test:** "Firefox repeats a failed module request" in `web/player/test/hls-recovery.test.js`, expected to fail. It covers hls.js.

# One failed request stopped the player

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** After one 502, Firefox said that it cannot play the stream, and Chromium that playback had stopped.
- **Cause:** The peer was tried once, and its start did not wait for the Worker.
- **Fix:** The start waits for the Worker. It is retried once, and then for as long as HLS cannot be played or reached.
- **Cost:** The fallback to HLS takes 2 s longer.
- **Test:** "a failed request for ... is repeated" in `web/peer/test/start.test.js`.

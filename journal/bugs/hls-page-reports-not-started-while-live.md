# An HLS page said "Not started" during the match

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** It did so at a full or restarted origin.
- **Cause:** The page took every 503 and 404 for that, and a restarted origin said it too.
- **Fix:** The origin names the cause, and the page shows it.
- **Cost:** None.
- **Test:** "on HLS, the notice names the cause of a 503" in `web/player/test/element.test.js`.

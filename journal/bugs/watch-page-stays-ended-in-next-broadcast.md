# A page said "Ended" during the next broadcast

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** It offered no way to join.
- **Cause:** An end stops every running viewer, and the text did not say so.
- **Fix:** The text tells the fan to reload. The page does not join by itself, since a viewer must not play past its end.
- **Cost:** None.
- **Test:** "the end tells how to watch the next broadcast" in `web/peer/test/start.test.js`.

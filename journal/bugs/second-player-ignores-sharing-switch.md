# A second player reverted the sharing choice

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** It kept sharing, and closing its notice saved "on".
- **Cause:** Each player had its own copy of the choice, and `storage` does not fire in the writing document.
- **Fix:** `sharing-choice.js` has the only copy, also if storage fails. Closing a notice saves nothing over a choice.
- **Cost:** None.
- **Test:** "two players of a page share one choice" in `web/player/test/element.test.js`.

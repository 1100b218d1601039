# A new ticket link was ignored

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** A tab that showed `/watch` kept its old token.
- **Cause:** A link that differs only in its fragment does not reload the page.
- **Fix:** The page handles `hashchange`.
- **Cost:** None.
- **Test:** "a link with another token in its fragment applies" in `web/peer/test/start.test.js`.

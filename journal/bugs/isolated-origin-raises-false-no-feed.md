# One isolated origin fired the stream-wide alert `no_feed`

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** a critical alert, while two of three origins had every chunk.
- **Cause:** the rule took the maximum over servers, and an origin without a publisher knows only itself.
- **Fix:** the rule drops `no_feed` while a scraped origin is live. The isolated origin's banner says that it does not know
  the others.
- **Cost:** none. That origin still warns that the publisher is down or unreachable, which is true there.
- **Test:** `alerts.test.yml`.

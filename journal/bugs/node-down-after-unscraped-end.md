# A false alert after an end that no scrape saw

Found by a tester, which is a model, on real processes at ef10c69.

- **Symptom:** `TollbridgeNodeDown` fired for the publisher if every origin restarted between an end and the next scrape.
- **Cause:** A metric of 0 or 1 could not tell that end from an earlier one.
- **Fix:** The metric is the end's number, and the rule compares it with the number while the stream was last live.
- **Test:** "An end that no scrape saw suppresses the alert after the origins restart" in `packaging/prometheus/alerts.test.yml`.

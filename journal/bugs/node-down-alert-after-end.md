# A critical alert fired after the origins restarted between broadcasts

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** `TollbridgeNodeDown` for the publisher, which had exited with 0.
- **Cause:** the rule needed the phase `ended`, and a restarted origin is `joining`.
- **Fix:** origins export `tollbridge_end_known`. It suppresses the alert unless a node waits for or carries a broadcast, or
  has `no_feed`. A tester then showed that any earlier end suppressed it, so the rule also needs `ended` to be later than `live`.
- **Cost:** one metric, which [`tollbridge_end_number`](node-down-after-unscraped-end.md) has since replaced.
- **Test:** `restarted_origin_exports_that_it_knows_an_end`, `alerts.test.yml`.

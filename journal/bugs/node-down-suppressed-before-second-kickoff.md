# No alert for a dead origin before a second kick-off

Found by a tester, which is a model, on real processes at ef10c69.

- **Symptom:** After an end, the next publisher and one origin died, and `TollbridgeNodeDown` did not fire.
- **Cause:** Only a running publisher ended the suppression after an end.
- **Fix:** `publisher_down` ends it too.
- **Test:** "A dead publisher of the next broadcast ends the suppression" in `packaging/prometheus/alerts.test.yml`.

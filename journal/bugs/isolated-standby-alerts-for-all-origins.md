# An isolated standby raises an alert for every origin

Found by a tester, which is a model, on real processes at ef10c69.

- **Symptom:** Prometheus reported `origin_down` for each healthy origin.
- **Cause:** The rule forwarded the alarms of a publisher that reached no origin.
- **Fix:** Those alarms count only if no other publisher reaches an origin.
- **Test:** "An isolated standby reports no running origin as down" in `packaging/prometheus/alerts.test.yml`.

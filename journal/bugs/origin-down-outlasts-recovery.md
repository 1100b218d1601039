# Alarms are wrong after an origin restarts

Found by a tester, which is a model, on real processes.

- **Symptom:** Without a publisher, `origin_down` outlasts the origin's return. A restarted origin also omits a publisher that is down.
- **Cause:** Only publishers forward reports, and only current ones. The first effect came with the fix in `origin-incident-ends-while-origin-is-down.md`.
- **Fix:** Origins also send their reports to each other, and every server passes on the last report of a publisher that is down. That report has the
  number of the previous end, so it raises no alarm in a later broadcast.
- **Cost:** Two datagrams a second between each two origins. An origin that only the other origins reach is `origin_fault` at them, not `origin_down`.
- **Test:** `origin_that_returns_without_a_publisher_clears_its_alarm`, `restarted_origin_learns_that_a_publisher_is_down`.

# Alarms are wrong after an origin restarts

Found by a tester, which is a model, on real processes.

- **Symptom:** Without a publisher, `origin_down` outlasts the origin's return. A restarted origin also omits a publisher that is down.
- **Cause:** Only publishers forward reports, and only current ones. The first effect came with the fix in `bug-origin-incident-ends-while-origin-is-down.md`.
- **Fix:** Open. That fix stays, because its bug hid a fault. Reports over the sessions between origins are untried.
- **Test:** `origin_that_returns_without_a_publisher_clears_its_alarm`, `restarted_origin_learns_that_a_publisher_is_down`, expected to fail.

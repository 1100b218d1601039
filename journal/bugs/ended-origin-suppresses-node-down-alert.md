# One ended origin suppressed `TollbridgeNodeDown` for all nodes

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** no alert for a crashed origin while another had missed the start of the broadcast.
- **Cause:** any node's phase `ended` suppressed the rule. In `/overview`, it also outranked `stalled`, and so hid `no_feed`.
- **Fix:** the rule is suppressed only while no node waits for or carries a broadcast, and `stalled` outranks `ended`.
- **Cost:** none.
- **Test:** `alerts.test.yml`, `origin_that_is_still_ended_does_not_suppress_no_feed`.

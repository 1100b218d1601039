# An origin's incident ended while it was down

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** the alarm cleared when the only publisher died too.
- **Cause:** without a forwarder, `down` became `unknown`, which has no alarm.
- **Fix:** a server stays `down` until it reports or the broadcast ends.
- **Cost:** while no publisher runs, the other origins could not learn of its recovery, until [a later fix](origin-down-outlasts-recovery.md).
- **Test:** `origin_stays_down_without_a_publisher_until_the_end`.

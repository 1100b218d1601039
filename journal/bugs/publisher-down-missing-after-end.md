# No `publisher_down` before a second broadcast

- **Found by** two testers, which are models, on real processes.
- **Symptom:** a standby that crashed between two broadcasts vanished without an alarm. After a short interval, the previous
  publishers raised one instead.
- **Cause:** an origin removed every silent publisher for as long as its own phase was `ended`.
- **Fix:** the decision is per publisher: it has reported `ended`, or it started before the end and stopped with it. A node
  ignores publishers whose last report precedes its own start.
- **Cost:** none.
- **Test:** `publisher_that_crashes_before_a_second_broadcast_is_down`,
  `next_broadcast_is_no_takeover_and_does_not_miss_the_previous_publishers`.

# A feed slower than real time was healthy

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** At 60 % of real time, 39 % of the sound was silence, and no standby took over.
- **Cause:** Each fault needed 2 or 3 s without a picture or a sample, and each dropout was shorter.
- **Fix:** The monitor sums what the published chunks lacked over 10 s. It leaves out the longest dropout, so that a
  feed is healthy directly after one outage.
- **Cost:** Two outages within 10 s fail `/health` until the first is 10 s old.
- **Test:** `feed_is_damaged_while_it_arrives_slower_than_real_time`, `feed_is_damaged_while_a_track_has_recurring_gaps`

# The audience count was too high after an origin's crash

- **Found by** a developer, which is a model, in the dashboard's test.
- **Symptom:** 26 for 20 viewers, for a few seconds.
- **Cause:** the dead origin's share lasts 3.5 s, and its viewers report to another origin sooner. Shares are sums without
  identities.
- **Fix:** while an origin has not answered the last total, the publisher repeats that total in place of a higher one, at most twice.
  A shorter lifetime would drop a whole share after one lost datagram.
- **Cost:** after a lost datagram, the figures of a growing audience lag by up to 2 s more.
- **Not changed:** a crashed viewer counts for up to 13 s, since its silence equals two lost reports. The counts by transport add up the
  origins' reports, which last 2.5 s.
- **Test:** `viewers_of_a_dead_origin_count_once`.

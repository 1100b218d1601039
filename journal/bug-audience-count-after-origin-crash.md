# The audience count is too high after an origin's crash

- **Found by** a developer, which is a model, in the dashboard's test.
- **Symptom:** 26 for 20 viewers, for a few seconds.
- **Cause:** the dead origin's share lasts 3.5 s, and its viewers report to another origin sooner. Shares are sums without
  identities.
- **Fix:** open; none was tried. A shorter lifetime would drop a whole share after one lost datagram.
- **Cost:** none.
- **Test:** `viewers_of_a_dead_origin_count_once`, which is expected to fail.

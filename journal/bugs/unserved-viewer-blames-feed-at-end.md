# At the end, a viewer without a picture blamed the feed

Found by a tester, which is a model, on real processes at 0fb011e.

- **Symptom:** For up to 3 s it reported `waiting`, and skipped published chunks as `no_feed`.
- **Cause:** An origin's feed is stalled after the end, and only a played chunk showed that the viewer had joined a broadcast.
- **Fix:** An end without an outage before it is no reason for a skip, and a viewer that has skipped is `stalled`.
- **Test:** `viewer_that_only_skips_does_not_wait_or_blame_the_feed_at_the_end`.

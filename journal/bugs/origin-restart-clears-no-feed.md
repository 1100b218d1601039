# Restarting the origins cleared `no_feed`

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** after a publisher's crash and a restart of all origins, `/overview` was `waiting` without an alarm.
- **Cause:** only an origin that had held a chunk could be `stalled`.
- **Fix:** the stream is also stalled if a publisher is, or if the audience skips most chunks.
- **Regression:** the first version raised `no_feed` when an origin started after its viewers, which reported 50 skips for
  their wait. An unreachable viewer now reports none: `viewer_that_has_never_reached_an_origin_reports_no_skips`.
- **Cost:** none. Without a publisher or a viewer, restarted origins still wait.
- **Test:** `restarted_origins_learn_of_a_lost_feed_from_publishers_or_viewers`.

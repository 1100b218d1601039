# The last running origin refused HLS during a feed outage

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** With the other origin down, a publisher restart caused 13 s of 503, and ffmpeg exited.
- **Cause:** [An earlier fix](feedless-origin-blanks-cdn.md) took unanswered probes for a partition of this origin. Its exception for
  two origins left the bug in streams with three or more.
- **Fix:** Origins also probe during the feed. Unanswered probes show a partition only if answers arrived until the feed was lost.
- **Cost:** One probe per second to each other origin. If the publisher and all of several other origins fail within about 3 s, the last
  origin cannot distinguish that from its own partition, and answers 503.
- **Test:** `last_running_origin_lists_gaps_during_a_feed_outage`, `silent_origins_isolate_only_if_they_may_have_the_feed`.

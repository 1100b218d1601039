# An origin answered 200 with a worse playlist than another's

- **Found by** a tester (a model), on real processes behind nginx.
- **Symptoms:** The CDN did not fail over, and served:
  - five gaps after its first origin had been paused for 10 s;
  - the rehearsal's ended playlist during the match, which that origin did not receive;
  - a truncated ending, once an origin without the feed learned of the end;
  - only gaps, if two origins were partitioned together, or one lost the other origins before the publisher.
- **Cause:** An origin inferred from probes during its outage whether the others had the feed. A paused origin sent none, an ended one
  ignored them, and one answer without a feed stood for all origins.
- **Fix:** The pongs between origins describe the newest segments. An origin answers 503 if another has more of them, or if it has gaps
  and cannot account for every origin that the publisher last reached. The publisher's count distinguishes origins that have crashed from
  origins behind a partition, in either order of the faults. The probes are gone.
- **Rejected without a trial:** 503 for any segment that another origin has, since two origins with different gaps would both refuse.
  A majority in place of all origins, since the larger side of a partition would list gaps indefinitely.
- **Cost:** one byte in a viewer's pong. If the publisher and two origins fail at once, the others answer 503 until their four newest
  segments have no gap or a new publisher reports. One of only two origins that loses all UDP is [another bug](partitioned-origin-of-two-lists-gaps.md).
- **Tests:** `origin_with_more_gaps_is_isolated_until_they_have_passed`, `origin_with_the_fewest_gaps_serves`,
  `ended_playlist_yields_to_a_longer_one_and_to_the_next_broadcast`, `silent_origins_isolate_only_if_they_may_have_the_feed`,
  `resumed_origin_waits_for_the_others`, `outage_of_one_segment_isolates_no_origin`.

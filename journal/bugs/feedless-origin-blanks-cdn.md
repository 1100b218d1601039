# One origin without the feed blanked the CDN

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** The CDN's first origin answered 200 with a playlist of gaps, so the CDN never failed over. It also missed the end.
- **Cause:** No response depended on the feed.
- **Fix:** An origin without chunks probes the others, and answers 503 after about 3.5 s unless they lack the feed too. A 503 in
  every outage was rejected without a trial, since players stop at errors and wait through gaps. The 503 lasts until the four
  newest segments have no gap, because a CDN returns at once. The missed end is [another
  bug](origin-partitioned-during-end.md).
- **Wrong at first:** any silence of the others counted as a partition. `web/hls/test/hls.test.js`, which kills the publisher and one of
  two origins, then got no playlist. Silence now counts only from two or more origins.
- **Cost:** a player that knows only this origin gets 503 in place of gaps. One of only two origins that loses all UDP cannot tell
  that from the failure of the rest, and listed gaps until [a later fix](partitioned-origin-of-two-lists-gaps.md).
- **Test:** `origin_without_the_feed_refuses_playlists_unless_all_origins_lack_it`,
  `origin_with_more_gaps_is_isolated_until_they_have_passed`. [A later fix](resumed-origin-lists-gaps.md) replaced the probes.

# A recovered origin turned the CDN's listed segments into gaps

- **Found by** a tester (a model), on real processes behind nginx.
- **Symptom:** After 30 s without the feed, the first origin served again, and 14 listed segments became gaps. A paused player jumped over 42 s.
- **Cause:** Its 503 ended as soon as its four newest segments were complete.
- **Fix:** An isolated origin stays so while another has as many of those four and more of the whole playlist. An origin without uplink for HLS
  reports no playlist, so that the longer wait cannot make both refuse.
- **Cost:** A player that knows only this origin gets 503 for 90 s after an outage, not 8 s. A restarted origin still lists only its own segments.
- **Tests:** `origin_with_more_gaps_is_isolated_until_they_have_passed`, which now covers the whole playlist, and `recovered_origin_serves_if_the_other_has_a_newer_gap`.

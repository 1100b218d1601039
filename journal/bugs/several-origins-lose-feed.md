# Viewers stayed at origins without the feed

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** with five to seven of ten origins cut off from the publisher, base gaps reached 21 s, and first pictures took up to
  29 s. Three testers found it independently.
- **Cause:** only a handshake and a ping showed whether an origin has the feed. A viewer took the second stalled origin for proof
  of a publisher outage, and kept each further one for 2 to 6 s.
- **Fix:** a probe's answer has a feed flag. A viewer at a stalled origin probes all others, and dials one that has the feed. The
  order steps over adjacent origins. After that alone, a join still took 3.8 s in the simulator, because it chose its first chunk
  from a stalled origin's answer; it now waits for one with the feed. With eight origins cut off, the simulated gaps fell from 20
  s to at most 1.8 s.
- **Second fix:** when the feed returned to only a few origins after a general outage, 2.5 probes a second took up to 4 s to find
  one of ten, and a browser tried one origin in 4 s. An origin without the feed now pings the others once per chunk, and tells
  its viewers their states. Viewers probe an origin with the feed at once, and omit those without it. On whole peers in virtual
  time, the base layer returns within 1.2 s.
- **Cost:** 5 bytes per origin in a pong during a stall. An origin that the others cannot reach gets up to twice as many probes
  as before, and any other fewer.
- **Failed attempt:** 5 probes a second found an unreported origin within 3 s, but exceeded the bound of `dial_rate_is_bounded`.
- **Open:** origins that the primary one cannot reach. A native viewer needs 2 s, plus 200 ms for each. A browser does not search
  them beyond 4 s: each probe holds a connection, so every browser of a waiting audience would hold one to each such origin.
- **Tests:** `five_origins_that_lose_the_feed_cost_no_skip`, `eight_origins_that_lose_the_feed_cost_no_skip`,
  `only_origin_with_the_feed_becomes_primary`, `base_layer_returns_within_1200_ms_when_the_feed_returns_at_one_of_ten`,
  `feed_that_the_primary_origin_reports_is_found_within_3_s`, `feed_at_one_of_two_unreported_origins_is_found_within_3_s`, and for the
  open part `feed_that_returns_at_one_origin_is_found_within_3_s` and `feed_that_returns_at_one_origin_is_found_within_3_s_by_a_browser`.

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
- **Cost:** during an outage or before the start, a viewer sends 2.5 probes a second, after one round of all origins. When the
  feed returns to only a few origins after a general outage, that rate takes up to 4 s to find one of ten. A browser's probe costs
  a connection, so it searches for 4 s and then changes origins about every 4 s, as before.
- **Tests:** `five_origins_that_lose_the_feed_cost_no_skip`, `eight_origins_that_lose_the_feed_cost_no_skip`,
  `only_origin_with_the_feed_becomes_primary`.

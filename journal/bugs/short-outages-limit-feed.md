# A series of short outages limits the feed

Found by a tester, which is a model, on real processes. 5b53e60 does not have it.

- **Symptom:** After two to four outages of 0.3 s, 0.15 s apart, viewers played two or three layers for 3 to 7 s.
- **Cause:** Two consecutive windows lose half of their blocks, so [the limit on a lossy path](slow-path-to-one-origin.md) applies for 3 s.
  Without that limit, the test's eight seeds lose no layer.
- **Fix:** An origin behind a slow path keeps sending reports and requests. After a silence of 180 ms, its loss sets no limit for 0.8 s. That does not apply in a
  lasting shortage, whose few blocks cause few reports: a sole origin behind a 20 ms queue then skipped 9 chunks in 24 runs. It now skips 1 in 80, with and without the fix.
- **Result:** With four outages and two origins, 16 runs have no reduced chunk, against 260. One origin, or six outages, leave about 100, as without any limit,
  since pacing starts.
- **Failed attempt:** A first limit of 0.4 s in place of 3 s left 115 reduced chunks, and cost that sole origin 32 skips in 40 runs.
- **One direction:** Such outages cause no silence at the publisher, and its reports are too sparse to show them. The origin now measures the 180 ms
  between its blocks instead, and says so in a spare bit of its answer. With four outages and two or three origins, 16 runs have no reduced chunk,
  against 286. On real processes, none of three runs lost two layers, against one of three.
- **Open:** With one origin, or six outages, pacing starts in up to three runs of eight.
- **Tests:** `series_of_short_outages_costs_no_layer`, `series_of_short_outages_in_one_direction_costs_no_layer`, and
  `series_of_six_short_outages_to_a_sole_origin_costs_no_layer`, which is expected to fail.

## Short collapses

A tester, which is a model, found on real processes that this change had a cost. Four collapses of the uplink to 1 Mbit/s for 0.8 s each, behind a
queue of 1.5 s, cost up to three layers for seconds in three of three runs. Blocks keep arriving in such a collapse, so the origin reports no outage.

- **Fix:** The silence at the publisher counts again, beside the origin's report. Four of four runs then kept every layer.
- **Test:** `loss_sets_no_limit_while_the_packets_of_the_origin_pause`. Whole peers in virtual time did not show the bug.

# A series of short outages limits the feed

Found by a tester, which is a model, on real processes. 5b53e60 does not have it.

- **Symptom:** After two to four outages of 0.3 s, 0.15 s apart, viewers played two or three layers for 3 to 7 s.
- **Cause:** Two consecutive windows lose half of their blocks, so [the limit on a lossy path](bug-slow-path-to-one-origin.md) applies for 3 s.
  Without that limit, the test's eight seeds lose no layer.
- **Fix:** Open, and not attempted. The limit stays, because the fault that it fixed cost the base layer.
- **Test:** `series_of_short_outages_costs_no_layer`, which is expected to fail.

# Random loss on a long route throttles the feed

Found by a tester, which is a model, on real processes at ef10c69, with one origin. 5b53e60 passed that case.

- **Symptom:** With 10 % loss and a round trip of 200 ms between the publisher and the origins, all viewers lost one or two layers.
- **Cause:** Two chunks whose repairs took over 1 s started pacing, and the same loss lowered the uplink estimate.
- **Fix:** Open. 5ed16d3 started pacing only once the origins requested a third of the feed again, or lacked a layer for 3 s. That delayed
  pacing after a collapse to 1,300 kbit/s (70 skips in 32 new runs, against 1), so it was removed. Exempting a missing base layer is untried.
- **Test:** `random_loss_on_a_long_route_costs_no_layer`.

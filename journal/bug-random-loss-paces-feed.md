# Random loss on a long route throttles the feed

Found by a tester, which is a model, on real processes at ef10c69, with one origin. 5b53e60 passed that case.

- **Symptom:** With 10 % loss and a round trip of 200 ms between the publisher and the origins, all viewers lost one or two layers.
- **Cause:** Two chunks whose repairs took over 1 s started pacing, and the same loss lowered the uplink estimate.
- **Fix:** Missing layers start pacing only if the origins request over a third of the pushed bytes again, or lack a layer for 3 s.
  The repairs of an overflow add to it, and soon pass that share.
- **Limit:** At 15 % loss with three origins, three of four simulated runs still lose a layer.
- **Test:** `random_loss_on_a_long_route_costs_no_layer`.

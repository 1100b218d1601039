# Random loss on a long route throttled the feed

Found by a tester, which is a model, on real processes at ef10c69, with one origin. 5b53e60 passed that case.

- **Symptom:** With 10 % loss and a round trip of 200 ms between the publisher and the origins, all viewers lost one or two layers.
- **Cause:** Two chunks whose repairs took over 1 s started pacing, and the same loss lowered the uplink estimate. The repairs were late
  because an origin backed off from its only supplier after each lost request.
- **Fix:** Each answer has the bytes that have arrived, which gives the loss and the delivered rate of each path. A missing layer with a loss of
  2 to 25 % starts no pacing. Each status resets the origin's backoff.
- **Cost:** About 5 bytes in each answer, and up to five rounds of requests a second in an overflow.
- **Test:** `random_loss_on_a_long_route_costs_no_layer`.

Reduced chunks in runs of 60 s on whole peers in virtual time:

| Version | Runs | One origin, 10 % | Three, 10 % | Three, 20 % |
|---|---|---|---|---|
| Before | 24 | 3,151 | 1,503 | 5,938 |
| Measured loss, but pacing after 3 s without a layer | 24 | 0 | 84 | 5,084 |
| No such pacing while the loss is random | 24 | 0 | 35 | 4 |
| And no lasting backoff, on new seeds | 32 | 0 | 0 | 0 |

On real processes behind a lossy proxy, a viewer played all layers of 160 of 350 chunks before, and of all 350 in both runs since.

**Failed attempts.** 5ed16d3 started pacing only once the origins requested a third of the feed again. That delayed pacing after a collapse to
1,300 kbit/s (70 skips in 32 runs, against 1). Requiring 3 s of shortage on a path without loss too made pacing end and restart at once, and
the top layer returned late after a route change.

# Loss at some viewers removed an origin's budget for the others

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** With 15 % of loss at seven of ten viewers, the other three played one to three layers.
- **Cause:** Each window with loss lowered the uplink estimate, although no lower rate reduced the loss.
- **Fix:** Loss that remains at 0.75 of the delivered rate becomes background loss, and only twice as much counts as an overflow.
- **Tried:** With lossy downlinks of 50 Mbit/s in the simulator, one of eight seeds still had dips to three layers. They are not traced.
- **Cost:** The others still play three layers for about 5 s at the onset, and the budget stays near the load.
- **Test:** `random_loss_at_most_viewers_leaves_the_origin_budget_for_the_others`.

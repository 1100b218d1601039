# With one origin, a slow publisher uplink stopped the picture

Found by a tester, which is a model, on real processes. 5b53e60 has it less often, without layer trials.

- **Symptom:** The publisher sent 7 Mbit/s into 1 Mbit/s, and the viewer skipped for over 60 s.
- **Cause:** An overflow needed loss on two paths, and a full queue's constant delay confirms any estimate.
- **Fix:** Loss at a sole origin counts as an overflow. That alone left 6 of 8 runs failing, so a recent lack of the base layer at that
  origin also limits the estimate to two layers. Waiting 3 s for that limit left a queue of 20 ms with 40 % skips; it now has under 1 %.
- **Layer trials** cost up to 4 s of picture. An origin with one sender reports every queue as its own downlink's, so the estimate rose
  without bound. The publisher now takes those delays as exact, and a failed trial restores the estimate from before it.
- That left one or two skips in 29 of 160 runs. A trial now fails at a queue of 100 ms or an overflow, if less than its layers' rate arrives. With
  [the limit on a lossy path](slow-path-to-one-origin.md), 288 new runs had none.
- **Cost:** None with several origins.
- **Test:** `base_layer_returns_on_a_slow_uplink_to_a_sole_origin`, and `layer_trials_to_a_sole_origin_cost_no_chunk`.

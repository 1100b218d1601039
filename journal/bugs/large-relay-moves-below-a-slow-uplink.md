# A relay with 270 descendants moved below an uplink of 67 kbit/s

Found by a developer (a model) in the simulator, in the shortage test.

- **Symptom:** In about one run of ten, only 0.2 to 0.4 viewers per slot played without a skip.
- **Cause:** In a shortage the origins' price is high. A viewer whose uplink had dropped its padding trains estimated megabits, and asked no price.
  The largest relay moved its base layer there, and its whole subtree had a gap of 1.5 s, with no spare uplink to catch up.
- **Fix:** A viewer with base children [moves only to less than its own lag](crossing-bids-form-a-loop.md) for a price. The worst of 12 new seeds rose from 0.17 to 0.82.
- **Tried:** Applying the rule from eight descendants on (worst 0.73), and sending media while answers are overdue (no gain).
- **Cost:** A relay can keep a base slot at an origin that a cheaper relay could have given it.
- **Remains:** The false estimate, on uplinks below the product's range. `nearly_all_viewers_that_fit_play_steadily` is still expected to fail.
- **Test:** `base_layer_moves_only_to_a_similar_lag_soon_after_a_forced_move`.

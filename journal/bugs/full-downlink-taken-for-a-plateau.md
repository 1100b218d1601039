# A viewer at 400 kbit/s took its own queue for a plateau

Found by a developer (a model) in the simulator at 0fb011e, when `slow-steady-downlinks` failed on four seeds.

- **Symptom:** On downlinks of 400 to 440 kbit/s, viewers skipped 1 % of the chunks, against 0.09 % at ef10c69.
- **Causes:** One packet and its jitter made a gap of 35 ms, which began a [plateau](delay-variation.md). A keyframe's queue drains so slowly
  there that it seemed constant. Its overflow also started [pacing](short-queue-at-400-kbps.md), and so did blocks that an episode had only delayed.
- **Fix:** A plateau begins with a stall of 70 ms. A queue of 120 ms ended pacing, and suspended its detection for 30 s, which was [later narrowed](delay-spike-disables-pacing.md).
- **Tests:** `own_queue_of_a_full_downlink_costs_under_one_chunk_in_1000`, `deep_queue_ends_pacing_and_suspends_the_detection`.

| Variant | Skip ratio on `full-minimum-downlinks` | Steady efficiency on `long-delay-episodes` |
|---|---|---|
| Before | 0.0105 | 0.903 |
| No plateaus | 0.0021 | |
| No pacing | 0.0082 | 0.982 |
| No plateaus on a link that is over 70 % full, and the rule for pacing | 0.0003 | 0.937 |
| **The fix** | 0.0002 | 0.972 |

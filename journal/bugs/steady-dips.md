# Single viewers dip by two layers without a fault

Found by a developer (a model). All figures are from the simulator. The bug is less frequent, and still open.

## Causes and fixes

| Cause | Fix |
|---|---|
| A parent dropped the pushes for a child that was silent for 500 ms, and the child noticed only at `0.7 H`. | The parent sends them once the child is heard again. |
| On a long path, two lost packets counted as a stalled uplink, which stops acknowledgements and relaying. | Such a path gets up to 300 ms more. |
| One lost request stopped the answer clock, and with it all repairs. | Repairs and hedges ignore it while media flows. Small repairs are hedged, and holes go to fast holders. |
| Slow relays delayed keyframes by several times the prediction. | Lower layers are overdue at `0.6 H`. |
| Bursts overflowed a 50 ms queue, which passed for a policer and capped the viewer for 12 s. | [Pacing](short-queue-at-400-kbps.md). |
| A layer that overloaded the downlink was tried again within 6 s. | The wait is 8 to 60 s, unless the estimate keeps headroom. |

| Seeds 201 to 208, not used before | Violators of promise 4 | Quality |
|---|---|---|
| `lossy-narrow-downlinks` | 80 → 10 | 0.796 → 0.865 |
| `downlinks-near-a-layer-rate` | 28 → 2 | 0.697 → 0.761 |
| `distant-narrow-downlinks` | 44 → 5 | 0.763 → 0.787 |
| `short-playout-delay` | 12 → 4 | 0.884 → 0.872 |

The tests of those four scenarios are still expected to fail. `stopped_answer_clock_delays_no_repair_while_media_flows` and the tests in
`trial_backoff.rs` and `overflow_detector.rs` cover three mechanisms. The withheld pushes and the stall have no test of their own.

## Cost

- Eight generated audiences of 200 lost 0.004 to 0.007 of quality in two nearly final variants.
- `search --minimum-links --first-seed 731001 --count 48` fails 4 schedules, against 3.
- Three tests changed their verdict on their fixed seeds, and those failures are untraced. The failing new seeds were:

| Test | New seeds | Before | After |
|---|---|---|---|
| `crash_keeps_promise_3_on_400_kbps_downlinks` | 12 | 2 | 1 |
| `two_viewers_that_share_a_deep_queue_skip_nothing` | 24 | 1 | 2 |
| `slow_viewer_skips_nothing_after_its_first_picture` | 24 | 0 | 0 |

## Variants

These count violators on six or eight development seeds. Similar variants differed by a factor of two.

| Variant | With it | Without it |
|---|---|---|
| **Withheld pushes**, distant | 3 | 14 |
| **A later stall** (300 ms on every path), distant | 0 | 3 |
| **The wait between trials**, lossy | 4 | 23 |
| Pacing for every viewer, distant and 2 s | 72 and 55 | 19 and 2 |
| Hedging the top layer, distant | 19 | 10 |
| No backlog for a new layer while a lower one is incomplete, three scenarios | 6 | 9 |

The first version of the wait kept advertising the layer as unmet demand, and parent changes rose from 3 to 13 a minute.

Two parts were undone:

- A hop of six segment times, in place of two, made children leave a relay that had lowered its limit, and failed three handover tests.
  Without it, three of the scenarios above have 15 violators on eight seeds, against 11, which is within the noise.
- A loss behind 25 ms of delay counted as no policer's. That [hid policers](policed-downlink-with-jitter.md).

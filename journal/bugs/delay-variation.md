# Varying delay costs layers

Found by a tester (a model), on real processes at 5b53e60. Figures are from the simulator. P3 and P4 count violators.

- **Symptom:** With 100 to 400 ms of added delay for about 1 s in every 3 s, nearly every viewer broke promise 4, at an efficiency of 0.3.
- **Causes:** The tolerance of episodes ended after 700 ms, and each false overload cleared the history that enables it. The uplink
  filter believed single samples. A peer with two late answers dropped its control packets. A lost push was requested at an age of over 2 s.
- **Fix:** [Plateaus](../../docs/link-measurement.md#episodes-of-delay). The tolerance also applies before control packets are dropped.
- **Result:** On 24 new seeds, efficiency 0.32 to 0.92 and P4 382 to 1, against ef10c69. That includes other changes of the core.
- **Tests:** `varying_delay_costs_under_5_percent_of_the_steady_rate`, `recurring_plateaus_are_no_own_queue_until_their_history_expires`.

| Step, on `long-delay-episodes` | Efficiency | P4 per run of 16 viewers |
|---|---|---|
| None | 0.29 | 15.8 |
| The own queue is at most the busy period | 0.58 | 11.3 |
| Single samples count as a burst's offset | 0.70 | 8.6 |
| An envelope of 2 s in the uplink | 0.78 | 6.6 |
| Control packets keep leaving | 0.87 | 0.3 |

Requests on a sequence gap later took P4 from 7 to 1 in 48 runs, which is near the noise.

## What failed

| Attempt | Result |
|---|---|
| The busy period wherever stalls recur | `cellular-links`, six seeds: P3 18 to 63, and 13 times the skips. A fading link stalls too. |
| An idle threshold without jitter | It hid real queues on 4G links: P4 1 to 7 with short episodes. |
| The 2 s envelope wherever stalls recur | About 0.02 of efficiency with short episodes and scarce uplink. |
| Three equal minima as a plateau | On for 19 % of the time on `cellular-links`. |
| Plateaus despite a failed trial | Two viewers on one link took each other's bursts for plateaus, and skipped. |
| Yielding at 300 ms under a cap | P4 0 to 8 in eight runs. |
| Longer timeouts, a tolerance of 900 ms, other overdue ages, less admission | No gain beyond the noise, or a loss. |

## Open

- About one run in ten has a violator. In most traced cases, a segment was lost at a lag near 2 s, and a request took up to 1 s.
- A collapse to 400 kbit/s during episodes still breaks promise 3 (below).

## A collapse during episodes

The fix above made this more frequent, as its developer, which is a model, measured.

- **Causes:** Episodes at the parent and its ancestors leave gaps of 0.9 s in the base layer, and a collapse that starts in one has no margin. With all layers in flight, the
  pause takes up to 0.8 s to stop the inflow. Afterwards the viewer kept one or two requests in flight, so its link idled in each episode, and 14 % of spare rate never made up for that.
- **Fix:** A second base subscription on idle uplink, and a longer pipeline of requests after the collapse.
- **Result:** On 18 new seeds of `collapse-during-delay-episodes`, violators fell from 58 to 32 and skips from 9.9 to 5.1 %. ef10c69 has 47 and 8.0 %, at half the efficiency.
- **Cost:** 0.014 of efficiency on `long-delay-episodes`, with equal P4, and 8 % more origin traffic in the collapse scenario.
- **Test:** `collapse_with_varying_delay_costs_under_7_percent_of_the_chunks`. `promise_3_holds_after_a_collapse_with_varying_delay` is still expected to fail:
  0.55 s of detection, 0.7 s for the pause and 1.7 s in the queue leave nothing.

| 16 development seeds | P3 in the collapse | P4 on `long-delay-episodes` |
|---|---|---|
| None | 45 | 6 |
| The pipeline | 41 | 6 |
| That, and a request after 350 ms without a base segment | 37 | 2, and a fifth more parent changes |
| That pipeline, and a second subscription at a viewer | 34 | 5 |
| **That pipeline, and one at a supplier with 40 % to spare** | 23 | 4 |

A second subscription on any spare uplink took the origins' reserve for requests: P4 rose from 7 to 55 in 24 runs. The pipeline for every collapse doubled the skips of `dsl-collapses`.
Requests at 50 % of the rate during the gap gave more gaps. Clearing the history of plateaus at an overload gave three times the P4.

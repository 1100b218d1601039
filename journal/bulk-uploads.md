# An uplink that another flow shares

These changes are commit `1d0470f`, which the next one took out. [A later fix](bugs/parent-crash-during-upload.md) restored the second subscription and the credit in another form. Figures are from the simulator unless stated. P3 counts the violators of promise 3, and skips are per million chunks.

## Problem

[Cross traffic](cross-traffic.md) attributed two thirds of the violators with `--real-links` to queues that no protocol survives, from the timeline's
mean rates. To test that, I sampled the emulator's queues each second. The amplifiers are audiences 1 to 18 with `--real-links` at 100 viewers:
40 % have a flow from 15 to 40 s, and 5 % crash at 28 s.

- **For downloads the claim holds.** 31 of 33 violators had a queue of 2.8 s or more.
- **For uploads it does not.** Pushes never pass that queue. The answer clock postponed each repair by the queue's length, so a repair took
  twice that. It also hid a silent parent for 4 s, and a second subscription avoids the bid after a failure altogether.

## Steps

| Alone, nine audiences | P3 | Skips | Efficiency |
|---|---|---|---|
| None | 13 | 6,274 | 0.668 |
| **Uplink lag does not excuse a silent parent** | 9 | 5,155 | 0.662 |
| **Nor does it postpone repairs** | 7 | 3,343 | 0.659 |
| **Credit and acknowledgements behind a standing queue** | 12 | 6,478 | 0.675 |
| A late base bid gets its whole backlog | 9 | 5,366 | 0.664 |
| Base credit returns during an uplink lag | 11 | 5,929 | 0.658 |
| No voluntary move while the clock is stopped | 13 | 6,203 | 0.659 |

The fall in P3 was noise, as 36 runs showed:

| 18 audiences, two seeds each | P3 | Skips | Efficiency |
|---|---|---|---|
| None | 38 | 6,697 | 0.629 |
| The first four changes | 41 | 5,316 | 0.643 |
| And a second base subscription at the largest supplier, after 2 s and from a lag of 1.2 s | 26 | 3,172 | 0.623 |
| The same at once, from 700 ms | 13 | 2,682 | 0.611 |
| At the cheapest supplier of six slots or more | 15 | 2,800 | 0.617 |
| **At half the value, without the backlog, and no uplink lag below 700 ms** | 24 | 3,150 | 0.623 |

The last row gives up some of the gain for two fault tests. At the full value, second subscriptions took the slots of a shortage: 0.74 viewers played per
slot on the worst seed, against 0.92. Short lags also occur on downlinks of 400 kbit/s. The duplicates use up the efficiency that the credit gains.

## A TCP upload behind 40 ms of queue

[Earlier detectors](varying-uplinks.md) could not tell that queue from the pacer's. An idle probe can. Real runs are the last case of
`benches/kernel-shaper`, several at once on a busy host. Plain audiences have 150 viewers for 60 s.

| Change | Share that TCP keeps, % | Plain efficiency against none |
|---|---|---|
| None | 75, 77, 77, 83, 83, 83, 86 | |
| Idle probes after a hold of the enhancements; base children kept the backlog | 74, 77 | |
| After a drain of all layers | 76, 97, 97 | −0.002, 6 audiences |
| Reports that the receiver's downlink or a new baseline may explain are ignored | 87 to 98 in 12 runs, two below 90 | |
| And a delay of 5 to 10 ms does not end the queue | 86 to 97 in 6 runs | −0.007, 12 audiences |
| **Without that, and drains only while delays exceed their predictions** | 89.5, 92, 92, 94, 95, 96, 96, 97, 97 | 0.000, 24 audiences |

The benchmark's server has no delay. The simulator's flow has 30 ms, and its queue falls to about 10 ms after a loss, which restarts the detection.
With the fourth row, relays of 5 Mbit/s still granted 0.8 to 2.1 Mbit/s beside it, and with the fifth 0.5 to 1.3.

## Whole audiences

`evaluate --count 6 --viewers 200 --no-origin-floor`, before and after all of these changes. Only the fall in skips exceeds the noise.

| Seeds | Efficiency | P3 | Skips |
|---|---|---|---|
| 1 to 6, `--real-links` | 0.819, 0.821 | 15, 9 | 1,404, 861 |
| 6101 to 6106, new, `--real-links` | 0.873, 0.870 | 6, 10 | 1,397, 1,039 |
| 6101 to 6106, plain | 0.943, 0.942 | 0, 0 | 31, 14 |

Links of 400 kbit/s may have lost something, which was not traced. `search --first-seed 101 --count 200 --minimum-links` fails 12 schedules
against 5, and `slow_viewer_skips_nothing_after_its_first_picture` fails 24 of seeds 1 to 96 against 16.

## Why it is not in the core

On top of the [corrected queue readings](false-queue-evidence.md), the loss at 400 kbit/s was gone: 18 of 300 collapse runs failed, against 22.
But `narrow-downlinks` then broke promise 4 on two of its eight seeds, and `--near-base` promise 3 on one. Without these changes, neither did.
That may be chance, and was not traced. The shorter backoff of [Recorded LTE](recorded-lte.md) is the first suspect.

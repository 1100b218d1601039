# Layers that viewers dropped without need

All figures are from the simulator. A *dip* is a viewer that plays two layers below its fair layer in any chunk, from 20 s into a
steady period. P4 counts the violators of promise 4.

## Problem

Generated audiences had about one violator in 48,000 viewers, and [earlier amplifiers](full-downlinks.md) gave too few dips to rank
variants. `scenarios/narrow-downlinks.toml` gives about four a run, in 20 core-seconds. The workloads are:

| Name | Change to that scenario |
|---|---|
| Default | None |
| Short | A playout delay of 2 s, and 30 % of cable |
| Long | 150 ms in the core, keyframes of twice the mean each second, and 30 % of cable |

Nearly all who dip have a downlink below 1.3 times the rate of their fair layer. They mostly play one layer below it, so one missing
segment breaks the promise.

## Wrong guess: keyframes overflow the downlink

Without large keyframes, dips fell from 28 to 3 in Default and from 59 to 4 in Short, and generated audiences gained 0.008. So I let each
child state its downlink and its rate. Every parent computed the same queue from them, and held a segment until its turn.

| Eight seeds | Dips: Default, Short, Long | Quality in Default |
|---|---|---|
| No change | 28, 59, 150 | 0.859 |
| Paced pushes | 50, 75, 128 | 0.848 |
| That, and no backlog for a new layer above 0.6 of the downlink | 25, 55, 116 | 0.850 |
| The top layer is pulled, not pushed, above 0.6 of the downlink | 59, 90, 207 | 0.817 |

Keyframes do their harm in the relays' uplinks, where each hop delays them by up to 600 ms. Pacing adds to that lag.

## Causes

I then logged every drop, and the requests for each segment that missed its playout.

- **A drop caused 15 of 18 dips in Default.** A chunk counted as lost at `0.7 H`, the very age at which the top layer's overdue
  segments are first requested. The viewer dropped a layer whose segments would have arrived.
- **A second drop followed within 3 s,** on chunks that had shared the downlink with the layer that was already gone.
- **Requests stopped 300 to 500 ms before playout,** since the round trip included a queue that had drained by then.
- **The missing stripes lagged by 0.5 to 0.6 `H`,** which leaves time for one request.

| Eight seeds, alone | Dips: Default, Short, Long | P4 in all three |
|---|---|---|
| No change | 28, 59, 150 | 38 |
| **Lost at `0.9 H`** | 5, 49, 100 | 5 |
| **No second drop on old chunks** | 20, 62, 100 | 22 |
| **A hole is requested however late the answer seems** | 36, 58, 128 | 46 |
| A repair ignores the stopped answer clock | 28, 63, 133 | 50 |
| The top layer is hedged too | 8, 60, 178 | 56 |

The third row shows nothing while drops dominate. On top of the other changes and on 24 seeds, it took Default from 38 dips to 15, and Short from
184 to 145. The fourth row, with repairs that pass a closed window, added nothing to that.

| On top of the first four, with those repairs | Dips | Quality in Default | Overhead in Long |
|---|---|---|---|
| Nothing | 9, 44, 80 | 0.862 | 0.246 |
| Every segment is overdue 0.1 to 0.15 `H` earlier, and lower layers pass the window | 28, 73, 318 | 0.836 | 0.350 |
| **A hedged segment is overdue at `0.7 H`, like any other** | 6, 35, 88 | 0.869 | 0.219 |
| Lateness costs from `0.25 H`, and half as much again | 2, 19, 45 | 0.850 | 0.223 |
| No new child above a lag of `0.42 H` | 9, 39, 111 | 0.861 | 0.246 |
| Twice the predicted delay of a hop | 9, 27, 58 | 0.852 | 0.237 |

Earlier requests feed on themselves: the duplicates load the relays, and more segments are late. The lateness cost of the fourth row took 0.004
from generated audiences, so it starts at `0.3 H` with its old weight.

The base layer keeps its rules. With the late requests and the open window there too, 24 generated audiences of 250 had 13 violators of promise 3 against none.

## Result

| Seeds 31 to 54 | Dips | P4 | Quality |
|---|---|---|---|
| Default, before and after | 88, 22 | 32, 0 | 0.854, 0.864 |
| Short, before and after | 225, 153 | 43, 12 | 0.836, 0.844 |

Generated audiences, `herd`, `scarce` and `matchday` changed by at most 0.002.

At `b398a4e`, which also has the [tolerance of delay episodes](delay-variation.md), with `evaluate --viewers 1000`:

| Seeds | Option | Quality, mean / worst | Violators of promise 3 / 4 | The same at `d20312e` |
|---|---|---|---|---|
| 9501 to 9548, new | None | 0.947 / 0.888 | 0 / 0 | Not run |
| 9301 to 9324 | `--distant` | 0.935 / 0.821 | 1 / 4 | 0.931 / 0.813; 2 / 8 |
| 9301 to 9324 | `--playout-delay-ms 2000` | 0.932 / 0.866 | 1 / 1 | 0.930 / 0.867; 0 / 2 |
| 9301 to 9324 | `--real-links` | 0.862 / 0.676 | 292 / 0 | 0.860 / 0.677; 539 / 1, on 48 seeds |

The new seeds may simply lack an audience as poor as the worst of 9301 to 9348. `search --first-seed 110001 --count 3000` fails 3 schedules, one
of them by a loop on an enhancement stripe (110516). With `--minimum-links`, 25 of 500 from 120001 fail. Neither count has moved.

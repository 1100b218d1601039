# Six prototypes on the second core

Figures are from the simulator, unless they say "real processes". P3 and P4 count the violators of those promises.
Quality is `quality_efficiency`.

## Problem

At `d4570e1` the core failed in unrelated ways: on long paths, under link collapse, on cellular links, with stranded
uplink, with barely enough uplink for the base layer, and with rare dips of two layers. Each group was traced and patched
on its own. `24ab026` adopts the first five patches together. The sixth conflicted with them, and was reworked in
[Full downlinks](full-downlinks.md) and [Idle uplink](idle-uplink.md).

| Patch, alone | Workload | Before | After |
|---|---|---|---|
| Long paths | `matchday` at 150 ms, 8 × 1,000 viewers: quality; P4 | 0.685; 1,846 | 0.993; 3 |
| Link collapse | Failures of 500 minimum-links schedules | 193 | 22 |
| Cellular | Recorded traces, real processes: mean; worst share of the reference | 0.68; 0.20 | 0.96; 0.82 |
| Allocation | Generated, 16 × 1,000: quality | 0.928 | 0.950 |
| Near base | `--near-base`, 24 × 1,000: P3 | 423 | 33 |
| Last violators, on top of the first, second and fourth | Scenarios that make them frequent: P4 | 109 | 13 |

## Long paths

A report timed out after a fixed 220 ms. At 150 ms of core delay, strong relays therefore had no budget in 80 % of their ticks.

| Change | Workload | Before | After |
|---|---|---|---|
| The timeout follows the round trip | `matchday` at 150 ms, 400 viewers: quality; P4 | 0.711; 643 | 0.991; 2 |
| Every stripe's parent is judged for lateness, on top of that | Playout delay of 1.5 s: P4 | 19 | 11 |
| A chunk older than the keyframe mask may be a keyframe, with both | Playout delay of 10 s: first picture, p95 | 5.25 s | 1.92 s |

Forwarding blocks before verification would save only 16 ms a hop; the upload queue costs 124. No variant kept the
promises at 1.5 s. Backfilling enhancements at 10 s lowered quality from 0.891 to 0.871.

## Link collapse

Credit outlived a collapse by 850 ms, and timeouts ignored the viewer's own queues, so repeated requests refilled them.

| Violators | Minimum links, 160 schedules | `uplink-collapse` | `downlink-double-fault` |
|---|---|---|---|
| None | 86 | 2 | 24 |
| Answer clock alone (120 schedules, 60 before) | 51 | not run | not run |
| Dated credit alone | 43 | 2 | 16 |
| Queueing counts as a supplier's silence, alone | 103 | 0 | 28 |
| Answer clock and a pulled base layer | 62 | 41 | 2 |
| **All, with only essential messages on a stalled uplink** | 5 | 1 | 1 |

The guess that the answer clock would suffice was wrong. Without the limit on control traffic, a viewer waits behind its
own messages. The patch made `partition-stale-offers` worse, from 3 violators to 6 ([Partition recovery](partition-recovery.md)).

## Cellular links

Each cut of the downlink limit dropped layers that the playout delay would have saved. The patch pauses them, and the
limit only gates upgrades, which removed the plausibility check, probation and the reversal of cuts.

| Share of the reference | 8 relays | Origin only |
|---|---|---|
| None | 0.73 | 0.64 |
| Only the origin's rule for fewer than three children, and padding while uncertain | 0.73 | 0.73 |
| All, but dropping in place of pausing | 0.79 | 0.79 |
| All, but samples kept for 4 s in place of 1.2 | 0.88 | 0.89 |
| All, without the origin's rule | 0.97 | 0.79 |
| **All** | 0.98 | 0.97 |

Reservations and keyframe waits were expected to matter, and cost 0.02. Keeping paused layers longer reached 1.02, with 25
switches a minute on marginal links. A queue threshold in place of the overload detector lost 0.03 to 0.04. Skips on UMTS did not improve.

## Allocation

| Alone, 16 × 400 viewers, from 0.906 | Quality | Moves a minute |
|---|---|---|
| A leaf pulls from the remainders of whole stripes | +0.010 | +0.4 |
| All values rise by 1,500, above the margin of a move | +0.008 | +1.6 |
| Demand for a stripe that a relay lacks raises its price | −0.002; +0.005 with the other two | −0.2; +0.9 |

Stale advertisements and slow discovery were wrongly suspected: three times as many advertisements gave −0.003, and three
times as many queries +0.005. Smaller stripes gave −0.005. The goal of 0.97 was missed.

## Near the base rate

| 24 × 1,000 viewers | Quality | P3 | P4 |
|---|---|---|---|
| None | 0.802 | 423 | 184 |
| Refused viewers pull from uplink below one stripe | 0.804 | 188 | 169 |
| A full uplink queue restarts the estimate from the delivered rate | 0.801 | 320 | 112 |
| A report's echo of the sender's prediction is no evidence | 0.801 | 448 | 192 |
| An earlier change of origin, and skipping a lost backlog | 0.802 | 354 | 160 |
| **All** | 0.802 | 33 | 98 |
| All, with two base stripes | 0.847 | 5 | 26 |

The third change is for the kick-off: alone, it raised the first 14 s of `home-networks` at 40,000 viewers from 0.852 to 0.984, on one seed.
Two base stripes were the only design that raised quality. They were rejected, because they change the stream format and raised P3
under downlink collapse from 18 to 34.

## Together

One fault appeared only in the combination. A neighbour stayed unresponsive until it answered a later packet, while the cellular
patch tolerates standing queues, so viewers left working parents: 15.3 steady moves a minute in `marginal-downlinks`. Any packet now
ends that state, which gives 4.0.

| | `d4570e1` | `24ab026` |
|---|---|---|
| Generated, 24 × 1,000: quality; skips per million; P4 | 0.9222; 41; 1 | 0.9434; 13; 2 |
| The same: moves; steady moves a minute | 11.2; 1.1 | 14.9; 2.2 |
| Failures of 200 minimum-links schedules | 73 | 8 |
| `--near-base`, 12 × 1,000: P3; P4 | 101; 14 | 1; 2 |

The cost is a third more parent changes. Five fault tests failed, four on a precondition ([Tests with margin](tests-with-margin.md)).

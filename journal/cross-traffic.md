# A downlink that another flow shares

Figures are from the simulator unless stated. P3 counts the violators of promise 3, and skips are per million chunks.

## Problem

`--real-links` broke promise 3 in nearly every run. In seeds 1 to 16 at 400 viewers, 123 of 160 violators had a bulk download.
Behind `tc tbf`, a real viewer with 50 Mbit/s played all five layers in 17 to 74 % of the chunks of a download.

The viewer took the download's queue for its own overload. It paused layers, which did not shorten the queue. Every packet
had waited, so the estimate fell to the received rate, which the pause had just lowered. At the base layer's rate it
declared a collapse, withdrew base credit, and pulled through a window of 10 kB per round trip of a second.

The link model matches the scenario format: real packets in the drop-tail queue, and half of the downlink in the timeline.

## Detection

| Idea | Result |
|---|---|
| The queue outlasts a pause | Not built: a collapse to 400 kbit/s drains as slowly, and the answer takes seconds. |
| Packet pairs are faster than the received rate | Not built: cellular links deliver in bursts. |
| **A gap at the queue's entry reappears at its exit** | Chosen. A queue of one's own packets closes every gap. The gaps of a cellular link are independent of the entry's, so they cancel. |

| Measured share while the queue exceeds 100 ms | p1 | p50 | p99 |
|---|---|---|---|
| Marginal downlinks, no other flow | −0.05 | −0.02 | 0.05 |
| Cellular traces, no other flow | −0.08 | −0.01 | 0.11 |
| Downlink collapses | −0.03 | 0 | 0.10 |
| 20 to 60 Mbit/s with a download | 0.03 | 0.51 | 0.80 |

## Steps

The amplifiers have 100 viewers. Half have a download for 22 s: on DSL of 1.5 to 6 Mbit/s behind 110 kB, or on traces behind 400 kB.

| Six seeds | DSL: P3 / skips / quality | Cellular |
|---|---|---|
| None | 7 / 4,275 / 0.954 | 73 / 30,951 / 0.831 |
| Another flow's queue pauses nothing, and the window stays open until it drains | 0 / 641 / 0.989 | 15 / 9,414 / 0.925 |
| The same, and upgrades stop at a measured share | 0 / 102 / 0.990 | 18 / 8,796 / 0.922 |

At 50 Mbit/s, 30 of 108 viewers still lost a layer. Each cause was traced:

| Change | Viewers of 108 that lose a layer |
|---|---|
| Reports attribute the delay to the downlink, alone | 15 |
| A gap between waiting packets is no idle sample, alone. New paths had hidden the queue. | 11 |
| Both, and a sender's overestimated delay does not end the queue | 1 |

- The rule on idle samples replaced the comparison of a path's age with the queue's, with equal results. It needs two
  waiting paths: with one, a neighbour with false stamps kept new paths from refuting it.
- Adding the queue to timeouts took skips at 1.2 to 2.4 Mbit/s from 3,451 to 2,736.
- A capacity of half the earlier estimate lets a fast viewer fetch what it paused before the detection. Seeds of 16 with a lost
  layer fell from 3 to 1.
- A viewer at 150 ms pulled its base layer for a minute, with skips. A pushed block had counted as a round trip of 29 ms, which
  set its window. Such samples now count as the minimum.

## What failed

| Attempt | Result |
|---|---|
| Never withdrawing base credit | Cellular skips fell from 7,300 to 4,600, but those of `downlink-collapse` rose from 500 to 10,000. Credit stays only beside another flow. |
| A capacity of at least the subscribed rate over the free share | Each upgrade raised it. A link of 1.6 Mbit/s reached five layers and skipped 17 chunks. |
| Counting packets that had not waited | False detections on traces: skips rose from 362 to 1,004. |
| Opening the whole window at once | Skips on slow links tripled. |
| Entry gaps from the latest entry so far | One path with a high baseline erased the gaps of all others. |
| Discounting a standing delay in feedback and timeouts, for a bulk *upload* | A cable viewer beside an upload plays mostly the base layer, since its parents get stale feedback. Its amplifier rose from 0.78 to 0.94, but minimum-link failures from 3 to 5 or 9 of 120. Waiting 2 s first gave 0.90 at no such cost, and nothing on generated audiences (0.869 and 0.870). Not kept. |

## What remains

Seeds 2 to 7, 9, 10 and 12 at 400 viewers; three further runs did not finish. The second column includes the changes of
the base layer's recovery. A queue counts as too long if a download's needs over 2.4 s to drain for at least eight chunks,
or an upload's over 2.2 s. That is estimated from the timeline's means, not from packets.

| Violators of promise 3 | Before | After |
|---|---|---|
| Download, DSL | 4 | 0 |
| Download, cellular | 55 | 8 |
| Download, cellular, queue too long | 20 | 12 |
| Upload, queue too long | 25 | 16 |
| Other uploads | 0 | 3 |
| Cellular, no other flow | 0 | 4 |
| **All** | 104 | 43 |

Eight of the nine runs break a gate either way, the mean efficiency stays at 0.866, and promise 4 has 0 and 2 violators.
An upload's long queue is fatal only once the base parent is lost, and why those parents were lost was not traced.

Episodes of delay at the receiver resemble another flow. With one of 40 to 250 ms every 3 s at every viewer, and one of 20 to 120 ms every 5 s
on every path, quality was 0.979 against 0.995 without them. No chunk was skipped, and 5 of 300 viewers dipped by two layers.

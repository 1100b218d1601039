# The base layer behind a collapsed link, and at a full origin

All figures are from the simulator. "Gaps" are the counts above 2.2, 2.6 and 3 s. A count varies by about its square root, and
by more in a partition, where one seed yields several.

## Problem

Promise 3 failed in 16 of 240 minimum-link schedules, in `partition-stale-offers`, and for single viewers of generated audiences.
I traced 14 gaps of those schedules packet by packet, with the true queues. The kinds overlap.

| Gaps | Kind |
|---|---|
| 8 | The only two base requests were dropped, declined or sent to a stalled holder, and no other followed until the queues had drained. |
| 7 | The collapse began at least 0.4 s into another gap. |
| 3 | The viewer's address changed too. |
| 2 | Base pushes entered the full queue, and none arrived whole. |
| 1 | The relay refilled its uplink with media as soon as one answer had arrived. |

In three of the five traces with a record of the inflow, the control packets of former children took 100 to 300 kbit/s.
On generated audiences, every gap above 2.2 s was a DSL downlink at 400 kbit/s. `scenarios/dsl-collapses.toml` has about 1,000
such collapses a run. Crashes, pauses and rebinds (8 runs) and random partitions (20 runs) of 300 viewers had no such gap.

## Requests behind a full queue

A request's answer is dropped with the rest of the overflow, and the answer clock rightly keeps it from timing out. So the
queue's 1.5 s held no attempt. The window for the base layer now grows with the answer lag.

| `dsl-collapses`, 4 runs | Gaps | Skips per million |
|---|---|---|
| Before: 10 kB, newest chunk first | 236, 21, 0 | 5,559 |
| From 0, at 50 % of the layer's rate, newest first | 168, 10, 1 | 18,315 |
| The same in order | 181, 7, 0 | 6,606 |
| The same at 80 % | 163, 5, 0 | 17,299 |
| **The same at 30 %** | 180, 5, 0 | 2,244 |
| At 50 %, and the base credit stays | 117, 8, 1 | 45,039 |

A link with 17 % to spare cannot make up for segments out of order, so a faster retry only trades gaps for skips.

| Added alone to that window | `dsl-collapses`, 3 runs | `correlated-uplink-drop`, 4 runs | Kept |
|---|---|---|---|
| Nothing | 131, 6, 0 | 48, 4, 0 | |
| An origin counts as just heard while the answer clock is stopped | 127, 0, 0 | 40, 3, 0 | As "an origin first" |
| The same after 1.2 s of any gap, whatever its debt | 124, 6, 0 | 20, 0, 0 | No: it loads the origins of a partition |
| An unanswered request counts against its holder | 138, 6, 0 | 28, 1, 0 | No |
| No media leaves while the base layer is silent | 144, 5, 0 | 27, 2, 0 | No |
| No supplier whose packets are 400 ms late | 127, 5, 0 | 38, 7, 1 | No |
| A stalled parent gets `0.2 H`, not `0.35 H` | 140, 9, 1 | 32, 2, 0 | No |

With an origin first and the shared debt below, `correlated-uplink-drop` has about one gap above 2.2 s a run, against eight. The
third and fourth rules then added nothing. Asking an origin first outside a gap raised the bids after a publisher's outage by half.
Earlier requests for an overdue push (`BASE_WAIT_SHARE` of 0.08, and no longer wait for a stalled parent) took `dsl-collapses` from
137, 4, 0 to 133, 0, 0, but moved up to 3.1 viewers per direct child of a crashed relay, where 2 are allowed.

## Pushes that nobody can stop

After a change of port, a viewer cannot reach its old parent, which pushed the base layer for 4.8 s into the same downlink. I
suspended the base credit of a child that was silent for 1.2 s. Of 320 minimum-link schedules, 11 failed
before and 10 after; those with too many skips fell from about three to one. The uplink-collapse scenarios did not change, and
`--real-links` had 45 violators against 42 (5 runs of 200).

That rule is reverted, though the later sections were measured with it. A parent cannot tell such a child from one whose uplink
alone has an outage. The recorded trace `att-lte-driving-2016` has one of 4.1 s. The skips below are those of a real viewer behind
its first 36 s, with eight relays; the other columns are simulated.

| The base layer of a silent child | Skips in each run | `partition-stale-offers`, 8 seeds: skips per million, longest gap | `--minimum-links`, 160 schedules from 2000 |
|---|---|---|---|
| Is suspended | 6, 7, 9, 11, 14, 16 | 1,194, 2.66 s | 3 fail |
| Is suspended at any debt of the parent | 0, 0, 0, 0, 0, 15 | | |
| Is suspended above a debt of 200 ms | 0, 0, 0, 0, 14, 15 | 1,073, 2.57 s | |
| **Keeps flowing** | 0, 0, 0, 14, 14, 15 | 1,157, 2.79 s | 3 fail |

Ten more runs of the last row had 14 skips once, 2 once, and otherwise none. So the debt rules gain nothing measurable, and the test of an
origin that is cut off from its children passes on 16 of 16 seeds without them.

The runs with 14 or 15 skips have another cause, which I traced in one. The viewer withdraws its own base credit when its receive window
closes. That bid left just before the outage, and the bid that restored the credit arrived 4 s later. A withdrawal that expires at the
parent is untried.

## An origin that advertised a budget of 0

Eight overdue reports stop admission. An origin that was cut off from its children kept asking them, so the silence returned 250 ms
after each answer of the one viewer on its side. It now asks only neighbours that still send. The test of that case failed on 2 of 24
new seeds before, and on none of 36 after.

Without the second round of probes, it failed on 2 of 120 seeds, in each case without an origin, so that round is needed. It
is now part of every urgent search, which removes the state `Isolated`. Without `RELAYED_BASE_VALUE`, 984 viewers skipped behind a
small origin on one of three seeds, so that stays. Giving it to all base pushes doubled the skips in a partition.

## A full origin in a partition

The first viewers to arrive took the whole debt limit for their backlogs. That debt then lowered the budget by a quarter, so the
later ones got neither a segment nor a slot, and looked for another origin at one probe per 400 ms.

| `partition-stale-offers`, with all changes above | Runs | Gaps |
|---|---|---|
| Before any change | 24 | 32, 2, 0 |
| Two base segments at a time above a debt of `0.2 H` | 12 | 15, 4, 3 |
| That, and debt does not lower the budget of an origin with only base children | 15 | 8, 1, 1 |
| That without the budget, and an urgent search replaces an origin that supplies nothing | 19 | 18, 5, 1 |
| The budget and the search, without the first | 24 | 22, 5, 1 |
| All three | 24 | 6, 0, 0 |
| All three, on new seeds | 15 | 8, 4, 1 |
| **All three, with the budget as described below** | 21 | 9, 1, 0 |

The first row was lucky: other variants without these three had 1 to 4 violators in 16 runs. A budget that ignores debt altogether let a
lasting shortage serve only 0.64 and 0.70 viewers per slot on 2 of 32 seeds, so it now ignores debt only below the shedding threshold.
The first of those seeds then passed and the second did not; without this rule, the lowest of 32 was 0.83.
Sharing from a debt of `0.08 H` delayed the first picture by about 0.1 s. A lower debt limit for the base layer gave more gaps, and
up to twenty times the skips.

## The chunk before a new subscription

Behind a small origin, 3 of 25 seeds skipped one chunk, for up to 1,286 viewers: the last one that the orphans had to request
before their new pushes began. Its answer waited behind the leaves' answers for older chunks. Without the shared debt or the
whole budget, 2 of 16 and 3 of 20 seeds failed likewise, and a higher debt limit for large relays changed nothing. Answers for a
subtree of 16 or more now get `RELAYED_BASE_VALUE` as the pushes do. None of the 25 seeds fails then, nor with a threshold of 4.

## Confirmation on new seeds

At `db934f6`:

| Workload | Result |
|---|---|
| `search --minimum-links`, 560 schedules from 2000 | 17 fail, or 3 %. The first measurements above had 4 to 7 %, on other seeds. Of the 18 gaps above 3 s, 14 are of fibre viewers. |
| `search`, 2,680 schedules from 2000 | 2 fail. In 3910, enhancements kept arriving for 1.4 s after a downlink collapsed. In 2463, no origin runs on the viewer's side of a partition, yet it counts as eligible. |
| `partition-stale-offers`, 15 runs | Gaps: 10, 3, 0 |
| `correlated-uplink-drop`, 7 runs | Gaps: 9, 2, 0, against 92, 17, 0 in 12 runs before |
| The four collapse and double-fault scenarios, 7 runs of 400 | Gaps: 120, 9, 0 |

## What remains

**Minimum links.** None of this lowered the failures of 320 schedules measurably: 12 before, and 10 to 11 after. Most
are large relays, whose request leaves their uplink after 1.7 s and then meets what is left of the downlink's queue
([arithmetic](../docs/promises.md#the-time-that-a-collapse-takes)). Only an earlier end of the inflow moved them.

| Alone | Gaps | Why it is not kept |
|---|---|---|
| Enhancement credit of 400 ms, not 500 | 250, 49, 9 against 337, 86, 12 | One lost acknowledgement suspends a child: a tenth more parent changes. |
| No backlog of base pushes to a silent child | No change | |
| No acknowledgement to a silent parent | No change | |
| Repairs count toward a closed window, and the first request waits 300 ms | 330, 89, 19 | |

Former children sent about 20 kB/s of requests, bids and renewals to a collapsed relay, which added 0.4 s.
[Collapsed relays](collapsed-relays.md) continues with that. Deferring pushes at 350 ms in place of dropping them is untried.

**40,000 viewers.** Before these changes, a partition of 38 % with two origins had one gap above 2.2 s, and a partition of 6 % had
two, one of 3.35 s. With the changes up to the suspended base credit, the latter had six, the longest 2.97 s. I traced none of them.

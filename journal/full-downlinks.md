# Lower layers on a full downlink

All figures are from the simulator. P4 counts the violators of promise 4.

## Problem

A viewer whose downlink barely holds its layers keeps a queue, which drops packets of all layers alike and leaves no room
for their repair. It then dips by two layers or more. Such viewers are rare, so the runs use a scenario that makes marginal downlinks frequent.

## The queue

Two faults sustained it. The receive window followed the smoothed round trip, so a queue widened the window that caused it. And a
path that opened behind a queue had that queue in its baseline, so its packets looked punctual and hid it.

| 16 runs of 300 viewers | Dips |
|---|---|
| None | 59 |
| A path counts only once a packet of it has found the link idle, alone | 15 |
| The window follows the minimum round trip, alone | 20 |
| A shorter window, alone | 19 |
| **All three** | 5 to 8 |

## Which layer gives way

A prototype dropped the top layer when a lower one was late, which with an earlier change of origin took P4 from 13 to 0 on its own seeds. That patch cost 0.018 of
quality at a playout delay of 2 s. Since layers can now be paused, the top layer can also *yield*: it keeps its subscriptions, and gets neither
credit nor requests while a lower layer is late.

| 28 runs | P4 | Quality |
|---|---|---|
| None | 67 | |
| The window, the idle samples, and the earlier change of the primary origin | 9 | 0.968 |
| **The same, and yielding `0.6 H` before playout** | 1 | 0.960 |
| Yielding at `0.5 H` | 5 | |
| Dropping the top layer in place of yielding | 3 | 0.955 |

The choice pays 0.008 of quality in this scenario for promise 4.

## What failed

- Yielding all layers above the late one was worse than yielding the top one.
- Upgrading only to 0.90 of the estimate looked sufficient on one audience, where it took P4 from 7 to 0. In the prototype's
  scenario it left 11 of 13.

## Later attempts on rare dips

None was kept. The amplifiers have 150 viewers, four fifths of them on marginal downlinks with 1.2 % of loss in bursts, at a playout delay of 2 s or at 100 to 160 ms
of delay. Each cell counts the viewers that dip two layers below their best, in those two. In the two traced dips, a lower layer's whole segment was
lost, and its one late request met the queue of a paused top layer's requests.

| Change | 8 seeds | 12 new seeds |
|---|---|---|
| None | 24 / 36 | 40 / 30 |
| No second drop within 1.5 s | 30 / 43 | |
| No backlog for a layer above 0.8 of the downlink | 18 / 14 | 32 / 57, against 36 / 53 on those seeds |
| A lower layer is requested after half the wait | 15 / 22 | 23 / 21 |
| The same, with trials every 60 s | | 23 / 18 |
| The same, with the window bounded by the rate that pushes leave | | 11 / 15 |

Hedged requests then took over the earlier request. On top of them, the bounded window gave 14 / 20 against at least 7 / 26, and three
minimum-link failures in 60 schedules against none in 50.

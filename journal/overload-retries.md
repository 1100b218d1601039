# A million viewers at ten origins

Figures are from the simulator unless a section says otherwise. A cell with two values has two seeds.

## Problem
At 100,000 viewers an origin's event loop has 10 µs for each viewer and second. A ping every 2 s takes 3.2 of them, the tick 1.5, and
a query with its introductions 28. A viewer that lacks a layer queried every 1.5 s, so the loop saturated and stayed so:

1. Sessions waited, so the origin refused newcomers, which probed every 400 ms.
2. It cut its budget to a tenth, although media was not the load. Viewers then lacked more layers, and queried more.
3. The kernel dropped the feed's datagrams with the others.

Over 40 % of the viewers never played, and reported nothing, since they had no clock.

Shedding at the origin cannot end this. Reading a datagram costs half as much as answering a ping, and each missing answer causes a retry.

## Workloads
All have `matchday`'s classes with NATs, 10 kbit/s of origin uplink and `cpu_factor` 0.00001 for each viewer, and a steady period from the last join.

| Name | Audience |
|---|---|
| One origin | 1,000 viewers join in 25 s. |
| Three origins | 1,500 viewers join in 25 s. Each dials two origins, so the rush is twice as costly. |
| Kick-off | 1,000 viewers wait 15 s for the first chunk, at a fifth of that load. |

## The throttle
Each pong carries a factor that a PI controller sets to hold the loop at 80 %. [Sessions](../docs/sessions.md#the-throttle) lists what it lengthens.
Messages for the base layer get its square root. With a factor of 1 nothing changes.

| One origin, seeds 11 and 12 | Never play, of 1,000 | `steady_efficiency` | `no_picture_ratio` | Saturated seconds, of 80 |
|---|---|---|---|---|
| Nothing | 425, 407 | 0.05, 0.07 | 0.48, 0.43 | 79, 79 |
| Only the budget's rule | 532, 387 | 0.37, 0.51 | 0.60, 0.49 | 79, 79 |
| Only queries throttled | 0, 0 | 0.07, 0.14 | 0.21, 0.06 | 73, 54 |
| **Everything** | 0, 0 | 1.00, 1.00 | 0.001, 0.001 | 8, 10 |
| Without that of queries | 257, 217 | 0.23, 0.41 | 0.35, 0.33 | 79, 79 |
| Without that of padding | 0, 0 | 0.73, 0.77 | 0.06, 0.04 | 42, 37 |
| Without that of pings | 0, 0 | 0.87, 1.00 | 0.001, 0.000 | 21, 22 |
| Without that of dial-backs | 0, 0 | 1.00, 1.00 | 0.001, 0.001 | 12, 18 |
| Without the budget's rule | The same records as with everything: no overload lasts 300 ms | | | |

The dial-backs' throttle was removed for that row, and restored for three origins: there `no_picture_ratio` is 0.011 and 0.010 with it, and 0.034 and 0.022 without.

### What failed
- **Throttling every query alike.** With 10 s between base queries, a newcomer whose first offers failed had no neighbour, and sent padding, bids and
  requests to the origin meanwhile: 80 never played, and the efficiency was 0.05. The least interval for the base layer is now at most 1.4 s.
- **Padding was the largest item,** a third of the datagrams in a rush, which the first profile had not shown. Sending it to neighbours instead
  was worse than omitting it: `no_picture_ratio` 0.036 and 0.044 against 0.025 and 0.021, on three origins. Omitting it only before a viewer has a parent gave 0.049 and 0.037.
- **A longer interval for other queries.** At the greatest factor, 95 s gave a `steady_efficiency` of 0.62, 47 s gave 0.91, and 24 s 0.98.
- **A greatest factor of 16** left the loop saturated for longer, with 0.63 and 0.80.
- **An integral controller alone.** A gain of 1.2 doublings a second was too slow for a rush, with `no_picture_ratio` 0.023. At 2.4 that was 0.009,
  but a model with the viewers' delay of 4 s oscillated between loads of 0.17 and 1.2. The proportional term removes that.
- **A new message that the throttle did not cover.** Relays began to announce each opened stripe to all neighbours, their origin included. The whole audience
  opens a stripe within seconds, so the loop saturated again for 20 s: `quality_efficiency` 0.30, against 0.57 without them. Any message that every viewer sends
  to its origin needs the factor.
- **Refusing joins from a load of 92 %,** before sessions wait, stretched the rush from 25 to 40 s, with 0.19. Newcomers' relays are the supply.

## The budget's rule
The budget falls only if sending takes a quarter of the busy time, or children send half of the viewers' packets. At kick-off the old rule cut it to a tenth:
38 % had the top layer after 30 s. With the rule and the throttle, 73 % have it after 26 s. The first pictures are no earlier, since they wait for an overlay.

The first version counted only sending. With a base layer of 100 kbit/s an origin has 8,000 children, whose acknowledgements and renewals
filled the loop, and nothing relieved it: `no_picture_ratio` 0.41, against 0.14 to 0.25 with the old rule. Counting their packets gave 0.32 to 0.36. The budget also falls
while the throttle is exhausted, since refused joins keep sessions from waiting: 0.15 to 0.29.

## Retries
| Viewer | Attempts a second, before | Now | At each of ten origins, for 1,000,000 viewers |
|---|---|---|---|
| Refused by every origin | 2.5 | 0.4 | 43,000 a second, a fifth of the loop |
| Has lost its origin, with a factor of 16 | 2.5 | 0.8 | 83,000 a second |
| Joins, and no origin answers for 15 s | 2.5 | 0.6 | 62,000 a second |

These rates are computed, and unit tests bound them. A loop reads 500,000 datagrams a second. Retry times reach 16 s in place of 2 s. One retry time for
each origin would not bound the sum, so a third refusal also delays the attempts at the others. Stopping them altogether failed an existing test:
nine busy origins would keep a viewer from an idle one for 16 s.

## Skips without a clock
| Option | Why not |
|---|---|
| Skips without a chunk number | It breaks every client of `/chunks`, and the viewer cannot know that a broadcast runs. |
| Number them from 0, and renumber later | Every later chunk would differ from its signed number. |
| Report them after the admission | The player learns nothing while it waits. |
| **The refusal carries the stream time** | Chosen. |

The time replaces the cookie in a probe's answer, which a refused viewer does not use, so that answer keeps its size. It lags by one transit
time, so no chunk is reported early, and the authentic clock continues the numbers. Only the echoed nonce protects it, so it never sets the stream clock.
A viewer that no origin has ever answered still reports only its phase.

## The feed's receive buffer
[Origin overload](origin-overload.md) rejected a second socket, because a shared port would let a second origin start. The main socket now gets
`SO_REUSEPORT` only after its own bind, so a second origin's bind still fails. The two sockets' datagrams are merged by their kernel timestamps:
reading the feed first would advance the peer's time, and the viewers' packets would seem late.

## Fixed bounds
A session's slot has 19 bits of its index in place of 16, which leaves 11 random ones, and an origin holds 500,000. A ledger holds 2,000,000 tokens.
Both tables grow on demand.

The first full-size run panicked: the child table's key still had 16 bits for the session. No rescaled run could show that.

## Result
The first four rows include the origins' reserved seeds, which came later than the table above.

| Workload | Never play | `steady_efficiency` | `no_picture_ratio` | Violators of promise 3 |
|---|---|---|---|---|
| One origin, new seeds 31 and 32 | 0, 0 | 0.999, 0.997 | 0.000, 0.001 | 0, 0 |
| Three origins, new seed 31 | 0 | 1.00 | 0.005 | 51 of 1,500 |
| One origin, seed 840001, 70 s without a steady period | 0 | `quality_efficiency` 0.76 | 0.000 | 0 |
| Full size: 100,000 viewers join in 25 s, and the run ends at 40 s | 0 | Not reached; `quality_efficiency` 0.13 | 0.001 | 115 |
| One origin, seeds 21 to 24, before the reserved seeds | 0 | 0.97 to 1.00 | Up to 0.009 | 0 to 1 |

At full size the origin admitted every viewer as it came, with a first picture after 3.0 s at p95. Its loop was saturated for 4 s and ended at 78 %.
That run is mostly its rush, in which nearly everyone has only the base layer. The steady quality at full size is not measured.

### Real processes
One run each unless stated, on four cores of a busy AMD EPYC virtual machine, over loopback.

| Load | Result |
|---|---|
| Three senders flood an origin that runs for a quarter of the time, for 15 s; two runs of each version | The kernel drops 9 to 10 million datagrams. Before, the publisher was `live` in 6 of 60 samples. Now it is in all 60, and the feed's socket drops none. |
| 900 viewers join in 3 s at an origin whose loop has nice 14 beside a busy process | 58 report skips before they have a clock. All then play, under the signed numbers and without a gap. |
| 12,000 viewers wait for a broadcast, with nice 5 | All have a session after 15 s. The factor overshoots to 64 once, and from 35 s it is 1 to 1.4 at a load of 0.77 to 0.81. |

The viewers of the last two rows are real peers on sockets of their own, in one process. They have no comparison with the earlier version.

## Remaining limits
- Pings and ticks still take 3 µs for each viewer and second, so one loop holds about 250,000 viewers.
- A rush that exceeds the loop delays its newcomers by seconds, which breaks promise 3 for them.
- Servers replicate 26 token claims in a round trip, which lags a rush of 4,000 joins a second. The model of the CPU omits token checks.

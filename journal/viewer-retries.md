# What a viewer without a picture costs the origins

All figures are from the simulator.

## Problem

A viewer without a picture retried at fixed rates, so an overloaded origin got the most work when it could do the least.

| Per viewer | Before | Limit now |
|---|---|---|
| Handshakes, while no origin answers | 2.8 a second | A dial needs the answer to a stateless probe. Six at once, then one in 4 s. |
| Queries to origins | 2.5 a second | Twelve at once, then one in 1.5 s. |
| Requests to an overloaded origin | 25 a second | A backoff per neighbour of 50 to 800 ms, from the second failure. |

[Origin overload](origin-overload.md) has the origin's side.

## Effect of each

| Change | Gain | Cost |
|---|---|---|
| Request backoff | Bounds the requests. | None: quality is unchanged. |
| Probing before a dial | The minimum-links search fails 8 of 300 schedules, against 17. | Violators of promise 3 in a partition rose from between 0 and 2 to 5. |

[Origin overload](origin-overload.md#an-origin-at-a-quarter-of-the-speed) measures each limit at a saturated origin. The dialer was kept for its bound on handshakes, and its cost led to
[Partition recovery](partition-recovery.md). A probe adds a round trip before the dial, which is the likely cause.

Two faults followed from the dialer. The answer of the origin that was due for replacement ended the search for another. And after a
suspend and a change of address, a viewer kept dead sessions for 5 s; the answer to a probe now replaces a silent session.

## Demand during an outage

While the base layer is silent, a viewer bids for no enhancement, but it still advertised its unmet demand for one. Prices therefore
rose throughout a publisher's outage, and viewers moved when it ended.

| In a publisher's outage | Bids per subscription |
|---|---|
| Demand is advertised | 0.2 to 0.39 |
| **Only demand for the base layer is** | At most 0.19, with at most 7 moves of a base parent |

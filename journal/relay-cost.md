# A relay's cost per child

## Problem

On 40,000 real processes, every origin's thread saturated within 3 s. At 3,200 children a new bid took 360 µs: each
grant searched all children for the least valuable, several times, and each release scanned the whole upload queue. A
slower origin had a longer queue, which slowed it further. Each declined request then cost a packet with an
advertisement, 42,000 a second, and those displaced the media whose absence had caused the requests.

## Indexes

| Scan | Replacement |
|---|---|
| The least valuable children, and each stripe's seed | Ordered sets in `allocation/child_table.rs` |
| Renewal and release | A map by stripe and session. Most renewals change no other index. |
| Subtree sizes and the pushed rate | Sums per stripe, and a set of the credits that start later |
| Cancelling transfers | A list per receiver, and a timer on its oldest chunk |
| Silence, heartbeats, the expiry of subscriptions and sessions | `SessionTimers`: one deadline per session, which is checked and then rescheduled, so a packet never touches the heap |

The old code found a bid's victims by removing children and restoring them, because a removal can move the seed. That is
unnecessary: every other candidate of a stripe ranks below its seed, so one pass in order gives the same answer.

`relay_cost 100 1000 10000`, before and after in turn, three times each, on a machine with a load of 45 on 32 cores.
Medians, with the worst run in brackets:

| µs | 100 | 1,000 | 10,000 |
|---|---|---|---|
| New bid, before | 2.5 (2.5) | 15 (15) | 121 (122) |
| New bid, after | 2.1 (2.1) | 2.5 (3.0) | 7.5 (7.8) |
| Timers per session and second, before | 2.0 (2.4) | 1.0 (1.1) | 1.6 (2.0) |
| Timers per session and second, after | 2.0 (2.6) | 1.2 (2.2) | 3.0 (3.2) |
| All work per session and second, before | 12 (13) | 16 (17) | 63 (69) |
| All work per session and second, after | 12 (14) | 10 (14) | 28 (28) |

The time is not flat at 10,000, but the instructions are: 86,000, 72,000 and 71,000 per session and second. An
acknowledgement, which uses no index, slows by the same factor of three, so the cause is memory latency. The scripted
children share the cache with the origin. The benchmark's origin keeps up, so its queue is short, and the old scans of
the queue hardly show. The old code did worse in overload than this table suggests.

**The deadline queues gain nothing.** A healthy child is still due every 200 to 500 ms, and a heap operation with its
cache miss costs more than several passes over a dense vector. The tick doubled at 10,000, to 3 % of a core. The gain
is in the messages. The queues stay, because the tick's work now depends only on what is due.

A first version sampled the connections from a dense list in the order of their arrival. A query at 10,000 sessions took
20 µs against 9, in one run each, so samples follow the slot order again, through an ordered set of the occupied slots.

A small relay pays little. In a simulation of 30 viewers under `dhat`, the indexes add about 4 kB per peer, the peak heap
is 6.56 against 6.63 MB, and memory reads rise by 1.5 %. One run of 300 viewers took 74.6 against 71.4 s and 60.5 against
56.9 MB, before idle receivers' lists were freed.

## Declines

| Option | Result |
|---|---|
| Delay each of an origin's declines by 300 ms | A prototype cut control packets from 42,000 to 2,700 a second. It delays every honest retry, still grows with the sessions, and leaves a viewer's uplink unprotected. |
| Pace the packets, with a burst of 200 ms | Quality 0.9543 against 0.9564, alone. Slow relays decline in bursts. |
| **Pace them, with a burst of 2 s** | At most 2,000 packets a second. A flood of 200 requests a second takes 35 kbit/s of a 1,000 kbit/s uplink instead of 88. |

## The backlog

The queue holds what the uplink sends in one horizon. A tighter bound would cap the standing debt, which is what lowers
the budget. The bound never applied on ten generated audiences, whose results were identical with it.

## Quality

Simulator, `evaluate --viewers 300`, mean `quality_efficiency`. The standard error of a paired difference is about 0.001.

| Change, alone | Seeds | Without | With |
|---|---|---|---|
| Indexes, timers and the split into components | 101–110 | 0.9562 | 0.9564 |
| One waiting transfer per segment and receiver | 101–110 | 0.9564 | 0.9562 |
| The bound on the backlog | 101–110 | 0.9564 | 0.9564 |
| [Debt per neighbour](neighbour-limits.md) | 201–210 | 0.9519 | 0.9512 |
| The last three, paced declines and recent offers together | 201–210 | 0.9519 | 0.9518 |

## The rise at 10,000 is the cache

One origin's bid still takes three to five times as long at 10,000 children as at 100. Two controls show that no algorithm causes it.

| Children of each origin | 100 | 1,000 | 10,000 |
|---|---|---|---|
| New bid with 10,000 children in all (`--equal-memory`), µs, three runs | 6.3, 6.7, 8.6 | 5.9, 6.7, 6.8 | 5.9, 6.0, 6.3 |
| One origin, million instructions per child over 30 s | 2.2 | 1.8 | 1.8 |
| One origin, misses per child in a simulated cache of 1 MiB (`callgrind`) | 83 | 3,500 | 9,400 |

A hundred origins with 100 children each are as slow as one with 10,000. Denser indexes were not tried: at 10,000 children all bids
take 2 % of a core.

## A viewer's scans

A viewer has at most 1,024 sessions, and visited all of them to advertise, to list suppliers in each round, and to choose a probe's
receiver. Advertisements now come from a deadline queue. Suppliers are the 128 neighbours that advertised last, with the parents,
sources, standbys and the primary origin; every neighbour advertises each 1.2 s, so the set rotates. A probe chooses among 128 sessions.

**This gains no measurable time.** With `relay_cost --viewer 1000`, the timers took 2.4, 3.1 and 3.8 µs per session and second before,
and 3.1, 3.3 and 3.4 after, on a busy machine. The children's heartbeats dominate, and the benchmark's viewer runs few rounds. What it buys is
a bound on each round. The efficiency changed by +0.0001 ± 0.0005 on 12 generated audiences of 400, and by +0.0006 ± 0.0006 in eight runs of
1,000 and 2,000 viewers. At `8c08fee`, the fault test with 400 kbit/s downlinks failed on two of eight seeds with the bound, and on none
without it. It fails through a leaf's slow join, on about one seed in six and in builds without the bound too, so that is probably chance.

Three scans remain, none of them in a relay's ordinary tick: the count of neighbours in a status, the start of a reachability test, and
the closing of sessions at a viewer that keeps only the base layer.

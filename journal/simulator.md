# The simulator's engine

## Problem

`matchday` at 40,000 viewers is about 2.7e9 packets. Ten minutes on 32 cores allow 7 µs per packet,
peer included. The records must not depend on the thread count, and runs of a few thousand viewers,
which tuning repeats all day, must be fast on a few threads.

A viewer holds about 100 kB (measured), so a core's share of the audience is far larger than its
1 MiB of L2 cache. The cost is cache misses, not instructions: how often a peer's state is loaded,
and whether the core waits for it.

## Design

**Conservative windows.** No packet crosses the network in less than two access delays and the core
delay: 4 ms, set by the origins. Within such a window the nodes are independent. Optimistic
execution was not built, since it needs a snapshot of every peer.

**Determinism comes from the node, not from the scheduler.** A node sorts its arrivals by time and
source, and its links have their own random generators. No global event order exists, so shards can
move between threads freely.

**Slow links run less often.** A node whose access delay is `d` above the smallest cannot affect
anyone for `d` longer. The downlink's fixed delay is applied before its queue, with which it
commutes, so the node also knows its input `d` further ahead. It is visited once in `4 ms + 2 d`
instead of every 4 ms: every 32 ms on a link of 15 ms. All nodes meet at each chunk and at each
ranked selection.

**Packets are pooled boxes.** The receiver's thread reuses a delivered packet for its next send,
while the lines are still in its cache. Per-window byte arenas were the first plan and were not
built: a packet can wait 1.5 s in a queue, so it would be copied out of the arena or pin it.

**A window ends when its shards are done.** Threads claim their own shards first and then steal.
There is no barrier that every thread must reach, so one that is descheduled between windows delays
nobody. One that is descheduled inside a shard still does.

**The link holds real queues.** Computing each departure when the packet is queued would be cheaper,
but wrong whenever the capacity changes while it waits, which is the case that the estimators must
handle.

## Measurements

AMD EPYC virtual cores under a load average of 60 to 80 on 32 cores, so the figures are CPU seconds
of variants that ran at the same time. The scenario is the `matchday` audience joining in 3 s, for 25 s.

1,500 viewers, one thread, 14.9 million packets, three runs. The three variants wrote identical records.

| Variant | CPU seconds | Against all on |
|---|---|---|
| All on | 30.3, 28.2, 29.6 | |
| Every node visited in every window | 39.4, 41.3, 41.8 | +39 % |
| No prefetching | 37.6, 36.6, 36.5 | +26 % |

The first version touched each arriving packet with ordinary loads, in the hope that the misses would
overlap. The profile still had 19 % in the two functions that read packets: the loads covered the
wrong cache line, a `SmallVec` put the length five lines from the header, and routing loaded each
packet again after its wait in the uplink queue. Now the header and an ordinary block share two
aligned lines, the queue entry carries the destination, and a node's state and packets are
prefetched while the node before it runs.

Allocators, at 2,000 viewers, one run each:

| Allocator | CPU seconds | Peak memory |
|---|---|---|
| glibc | 42.5 | 179 MiB |
| mimalloc 2.0.9, preloaded | 43.2 | 197 MiB |
| glibc on huge pages | 38.8 | 187 MiB |

mimalloc was expected to win and did not on one thread; it was not tried on many. The binary also
runs viewers, whose memory matters more, so it keeps the system allocator and small pages.

At 1,500 viewers, three threads took 14.7 s against 30.7 s for one, for 20 % more CPU, at a load
average of 40. At 40,000 viewers, 12 simulated seconds took 4.3 µs per packet and 4.0 GiB, at a load
average above 200. Computed from that, the whole scenario takes 6 minutes on 32 cores.

## What the tests found

The determinism test compares runs with a reference whose steps are shorter than the lookahead, so
that all nodes stay at the same time. It failed at first. A packet for a link that had not joined
yet was dropped or queued depending on whether the step had already created the node, and queuing it
consumed a random number. A node now drops whatever was sent before its first start.

The fault search first compared grants with `Status::budget_kbps`, and 33 of 40 schedules failed.
That budget only limits new grants; children are shed at a higher limit, so that an estimate's noise
does not move them. The search now checks the rule as the design states it: no lasting grant above
the measured uplink.

The first 1,000 schedules, at commit 67b7340, took 15 CPU minutes. None panicked, broke promise 1 or
2, or kept a loop. Two kept a grant above the measured uplink, and 36 broke promise 3. In 18 of those
the first affected viewer's own uplink had just been cut to 150 kbit/s or less, and in 9 its downlink
to 500 kbit/s or less.

# Collapsed relays, and colliding tags

All figures are from the simulator, on top of `74285ca`.

## Problem

`search --minimum-links --first-seed 2000 --count 400` failed 18 schedules. I traced 13 gaps with `--log-level trace`, which now
prints each packet with its link's true queue.

| Gaps | Kind |
|---|---|
| 8 | Both links of a fibre relay collapse. Up to 40 neighbours keep sending 10 to 30 kB/s of small packets into its 50 kB/s, for 1.5 s. |
| 4 | Base segments keep arriving that the viewer cannot use. Three follow a change of ports, probably the parent's, after which no release reaches it. |
| 1 | Nothing reaches the viewer in a partition, while two origins are paused. |

About half of the first kind's packets were acknowledgements and renewals. A timeout silenced a neighbour only until the relay's
next packet, and its uplink delivered old packets for 1.5 s.

## Options

The workload takes the links of those 18 schedules, and three times cuts the four busiest or largest relays to 400 kbit/s down and
200 up. Counts are the gaps above 2.6, 2.8 and 3 s.

| Change | 432 collapses | 1,296 others |
|---|---|---|
| None | 57, 31, 13 | 202, 97, 46 |
| 1. No acknowledgement to a parent with a late heartbeat, and slower renewals | 51, 22, 9 | |
| 1, and 2. a packet from before a timeout does not end it | 62, 24, 6 | |
| **1, 2, and 3. no periodic packet to an unresponsive neighbour** | | 149, 62, 23 |
| Those, and the relay closes its sessions 0.4 s later | 45, 18, 4 | 142, 64, 25 |
| 1 to 3, and no request to a parent with a late heartbeat | 54, 22, 7 | |

That halves the failures, and does not end them.

A second workload paused the largest relays, and cut 30 % of the downlinks 0.2 to 0.9 s later. I expected a retry timer for the base
layer to beat its growing window, which sends a burst and then nothing for over a second. It did not: 17 gaps above 2.8 s became 21, 13
and 11 in three variants, and those above 3 s stayed at one or two. None is kept.

## Colliding tags

The change flipped one seed of a fault test, in which a viewer stayed with an origin that had no feed. Its 208 other bids were all
refused. It shared its two-byte tag with a relay high in the tree, so each of that relay's descendants saw a loop. Among 40,000 viewers,
nearly half share a tag with another.

Three-byte tags would move the block boundaries. A viewer without children cannot be on a loop, so the check now applies only to one
with children, and a leaf below its own tag takes none.

## What else enters a collapsed downlink

On top of `e0f7f4a`, the same search failed 16 of 400 schedules. The workload below takes their links, and cuts 14 of 60 viewers to
400 kbit/s down and 200 up. A second fault follows from 0.5 s before that to 2 s after it. A run costs two core-seconds.

A trace by sender showed three kinds of useless inflow:

- **A parent whose address had changed** pushed the base layer for 4.8 s. The child's NAT dropped it behind the queue, and no release reached the parent.
- **A former parent had missed both the release and the close.** Its blocks then belonged to no session, so they prompted no further release.
- **Requests, bids and probes of 50 neighbours** took 40 to 80 % of the link. Each neighbour sent only about one packet per chunk.

| Change | Failing runs, violators: development set of 300 | Another 300 |
|---|---|---|
| None | 27, 36 | 41, 61 |
| 1. A viewer whose address changes closes its silent sessions, and 2. former parents' sessions stay | 25, 28 | |
| 3. Control packets back off from a silent neighbour, alone | | 32, 62 |
| **1 to 3** | 15, 19, with a window rule that is not kept | 22, 29 |
| Those, a window that stays closed while the queue grows, no uploads without the base layer, and an earlier search for origins | 12, 15 | 23, 33 |
| All those, and the newest chunk is requested every 400 ms | 8, 11 | 19, 31 |
| 1, 2, and base credit ends after 750 ms of silence | 19, 22 | |
| 1, 2, and a parent that suspends an enhancement sends one base segment: origins only, or all parents | 32, 36; 54, 70 | |

The second column shows that the rules after the third had fitted the development set. Requesting the newest chunk also raised the skips by 28 %.
Short base credit costs skips in a cellular uplink's outage ([Base recovery](base-recovery.md#pushes-that-nobody-can-stop)). I expected most
of the unrequested base segment, since it needs no uplink at the child. It found the queue still full, and kept it so.

Of the remaining gaps, a third follow a change of the viewer's own address, which voids the answers in its queue. In most others,
the collapse starts 0.5 s or more into another gap, or a partition takes the origin that the viewer has asked.

## Loops without a source

Two of 5,000 plain schedules had a loop that lasted over 3 s. No block flows around a loop, so its path advanced by one hop per renewal, or 700 ms.
A relay now passes a stalled stripe's new path on at once, and both schedules pass.

## The estimate after an uplink's collapse

Without a measured dispersion, the estimate restarted from an eighth. Behind a short queue, it then fell only by one overflow per second, and a low
estimate rises faster than that. `short_queue_does_not_overflow_persistently` failed on its one seed after an unrelated change, which prompted these runs.

| The case `fiber to 4 %`, 24 seeds | Time within 15 % of the true rate |
|---|---|
| No change, or a lower limit on one overflow's factor | 0.867 |
| An earlier verdict on heavy loss | 0.856 |
| **A restart from a sixteenth** | 0.898 |

The test's limit of 0.9 is about that mean, so it still has no margin.

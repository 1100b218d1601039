# Tests with margin

All figures are from the simulator.

## Problem

The fault tests ran one or two seeds, and some took their seed count from the core count. Two collapse tests
passed at `d4570e1` although four of their 16 runs on seeds 1 to 8 broke promise 3. At `24ab026`, five tests
failed, four of them because the tree that formed missed a precondition: 8 children for 10, or 1,270
descendants for 2,000.

## Decision

- Every fault test runs eight fixed seeds, one simulation per core, and prints each value beside its limit.
- A strict limit that the protocol misses on any seed keeps its test, which is ignored as an unmet gate. An
  enabled test of the same workload has a second limit, well clear of the measured values.
- Audiences bound their violators over all eight seeds, at 1 % for promise 4. The enabled tests used to drop
  that promise. The measured shares are 0 to 0.6 %.

Any change of the core draws new trees, so each rebase acts as eight new seeds. One violator in 500 viewers
then fails a test of 300 such viewers about every second time. More seeds make that worse; only a fix helps.

## Strict tests

Enabled again, without their looser twins, since [the fixes](moves-after-a-relay-failure.md): the publisher outage,
the layout change, both double faults, the partition, the shortage at 0.8, and the 1.5 s gap below a large relay.

The three handovers within 0.5 s and the origin with many children that loses its feed [followed](gapless-handover.md).
So did the slow viewer's [first picture](slow-join.md) within 4 s.

## What eight seeds found

| Finding | Frequency |
|---|---|
| At a playout delay of 10 s, a joiner played five chunks and skipped 35 to 40. Since fixed. | 43 to 83 of 200 viewers, every seed |
| The children of a draining relay bid at each other and form a loop, for a gap of up to 1.5 s. | 15 of 16 seeds |
| Children of an origin that alone loses its feed report `no_feed`, and skip up to 6 s. | 7 of 16 seeds |
| A viewer at 400 kbit/s waits up to 8.2 s for its first picture, against 4 s. | Every seed or nearly; 6 to 33 % of such viewers |
| A parent crashes as the uplink falls to 50 kbit/s: a gap of 3.7 s. | 1 of 24 runs |
| Promise 4 breaks in a regression scenario. | 1 to 3 of 8 seeds, in most that have a steady period |

The test of an origin without its feed had passed because that origin had one child, on all 16 seeds. A second
test puts a quarter of the viewers behind symmetric NATs, which gives it 11 to 18. The test of the end of a
broadcast listed only running viewers, and so had stopped checking the paused ones.

## Constructing 2,000 descendants

The inner relays move to the origin or to the outer relays, and take their subtrees along.

| Until the failure | Descendants, by seed | Runs that miss a precondition |
|---|---|---|
| Nothing | 1,346 to 2,849 | 2 of 8 |
| Their new bids offer 0, so the origin refuses them | 1,391 to 2,844: a relay at price 0 accepts | 2 of 8 |
| The outer relays drop their datagrams | 1,070 to 2,592 | 6 of 24 |
| Both, and they relay only once the origin opens | 1,282 to 2,745; one of them replaces the root | 5 of 24 |
| **Their new bids are lost while they have a parent** | 2,235 to 2,848 | 0 of 72 |

Lost bids leave timeouts and backoffs behind, so the failure is somewhat harder than a natural one. I blamed them
for runs in which 10 to 20 descendants per direct child move, but refused bids give the same.

## Constructing ten children

| Construction | Result |
|---|---|
| One origin of 600 kbit/s, and lost bids | 34 to 59 children: the relay is the root of the whole audience |
| The same with nine more origins later | Lost bids put the children in `no_capacity`, and they miss pushes |
| No lost bids, 14 children that never relay | 0 children on 1 of 16 seeds: the small origin gives the relay 1 s of lag |
| No small origin | 2 to 9 children on 2 of 24 seeds, where the relay's link is drawn from any class |
| **The early viewer with the largest uplink is the relay, and drops later viewers' datagrams** | 24 children on 16 of 16 seeds |

A gap of 0.5 s cannot tell a handover from an immediate `Revoke`: with 11 to 20 children, the revoked ones had
gaps of at most 0.5 s on seven of seven seeds. Two checks do. A child must keep the relay until its next grant,
sampled every 5 ms; and its base layer must continue for 1 s while it hears nobody else. Without a handover,
the first failed on 8 of 8 seeds.

## Other changes

- **`false_capacity`** only forged grants, which equals `withhold`. A rewrite of outgoing messages cannot make
  a peer admit children, so the hook now also carries a false budget. Such a relay grants 5 to 25 times its uplink.
- **Concordance** has the floor 0.9 for every pair of duals. The scores are 0.98 or more, and uninformative prices score 0.5.
- **A gap** is still measured from the start of the interval, so a viewer's lag counts in it. The miss of the 1.5 s
  target below a large relay is a lag of 1.15 s; the true gap was 0.75 s. Changing the measure would loosen the test.

## Cost

On a machine with every core busy: 20 to 30 core-minutes for the fault tests, 5 for the optimum, about 30 for the
generated audiences, 50 for the regression scenarios and 10 for the rest. The two regression scenarios of 1,000
viewers run at 200. Eight seeds of the nine named scenarios would add about 50, so they keep one each.

## The test of scan costs

`costs_that_grow_with_the_children_saturate_an_origin_that_flat_costs_do_not` ran one seed at a `cpu_factor` of 0.02, which is
where scan costs begin to saturate the loop. At `17b6b34`, seeds 1 to 8 gave 1, 8, 8, 4, 3, 5, 6 and 8 saturated seconds, against a
limit of 3, so seed 1 failed. It now runs eight seeds with the same limits at 0.015. That makes its claim about flat costs
harder to meet, and its claim about scan costs easier, so the median at 0.02 must also reach 3. At 0.015, seeds 1 to 24
give 8 or 9 saturated seconds with scan costs, and none with flat costs.

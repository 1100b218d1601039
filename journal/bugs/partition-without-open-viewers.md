# A partition leaves viewers behind symmetric NATs without the base layer

Known from earlier runs. A tester (a model) reproduced it on real processes at 5b53e60.

## Symptom

An origin of 4,000 kbit/s, which has 11 base slots, was cut off with ten viewers behind symmetric NATs and ten behind cone NATs.
In 4 of 5 runs, a viewer had a gap of 3.7 to 10.6 s. In `regressions/partition-stale-offers`, 3 of 18 simulated runs had a gap just over 3 s.

## Causes and fixes

Each cause was traced in the simulator, except the expiry, which is inferred from its timing.

| Cause | Fix |
|---|---|
| The new children's backlogs cause a debt of up to 1.2 s, but the origin shed base children from 0.9 s. Enhancement seeds and requests took the freed rate, so the debt stayed. | Only enhancements pay a debt below half the horizon. The last base slot may extend to the shedding limit. |
| Two relays behind cone NATs kept their slots, although one could serve the other. | A playing viewer behind a symmetric NAT outbids a subtree of up to 19, and is never the base seed. |
| A relay's value counted the descendants of children beyond the partition. | A silent base child counts as one peer. |
| The advertised lowest value made room for the largest stripe. That named a base child although an enhancement left room for a base stripe, so nobody bid. | It is capped at a value that base bids reach and enhancements do not. |
| A refusal by the only supplier delayed the next bid by 1 s. | 300 ms, for a base layer without a working parent. |
| A late child got no requested segment, and its pushes waited 1 s behind the others' backlogs. | A child's first base segment has the debt limit of a repair. |
| The origin's old session with a viewer expired between the response to that viewer's new handshake and its confirmation. The viewer used the discarded keys for 1.6 s. | A session with an unconfirmed handshake does not expire. |
| The origin offered cheap viewers on the far side before expensive ones on its own. | The query carries the time since the failure, and viewers that have been silent since rank last. |
| The origin learned of a viewer's recovery with its next ping, up to 2 s later. | The viewer advertises at once. |

## Results

The changes were added in groups, and not measured one by one.

| Workload | Before | After |
|---|---|---|
| Real processes, three partitions per run | 4 of 5 runs fail | 0 of 3; longest gap 1.63 s |
| Simulator, 12 seeds with 9 to 11 symmetric NATs | 8 runs fail | 2, both with eleven |
| `partition-stale-offers`, seeds 1 to 18 | 3 runs fail; longest gap 3.23 s | 0; 2.53 s |
| Efficiency, 8 new generated audiences of 200 | 0.918 | 0.916 |
| The same with `--near-base` | 0.819 | 0.821 |

Seed 52007 of the last row breaks promise 4 with and without the change.

## What failed

- The higher premium alone: a viewer behind a symmetric NAT became the base seed, and all viewers behind cone NATs lost the picture (10 of 24 runs failed).
- With the seed corrected and the old debt rule, 11 of 24 failed. The competition for slots, which was the first guess, was the lesser cause.

## What remains

The fair share gives the origin's whole uplink to the symmetric NATs, so twelve of them are eligible at 4,000 kbit/s. The cone NATs need one more copy.
Thirteen copies of 326.6 kbit/s take 106 % of the uplink, and twelve take 98 % before control traffic, which never repays a backlog.
Rotating the missing slot among the viewers could keep each gap below 3 s, but would make all of them skip for as long as the shortage lasts. It was not built.

On 1 of 16 seeds of the test below, the first packet of a viewer's new session with the origin still does not reach the origin's role, and the viewer
dials again only 1.6 s later. It is again about 5 s after the old session's last ping. A close that had already started may discard the keys; that is unconfirmed.

## Tests

`origin_serves_every_viewer_behind_a_symmetric_nat_that_it_has_a_slot_for`, and a component test for each row above.
`promise_3_holds_in_a_partition_without_open_viewers` is still expected to fail, on the seeds that draw eleven or twelve symmetric NATs.

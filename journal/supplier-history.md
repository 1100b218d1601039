# Late parents, and a supplier's history

All figures are from the simulator.

## Problem

- A leaf's delay cost was small against the differences in price, so it accepted a cheap parent that left no time for a repair.
- A parent that drifted late moved its own deadline, because that followed the measured lag.
- A `Revoke` or a new session reset a parent's delivery ratio, so a failing parent could start afresh.

## Lateness

| Playout delay of 2 s, 24 seeds | Dips |
|---|---|
| None | 16 |
| **A cost on the square of the predicted lag beyond `0.35 H`, whatever the subtree** | 4 to 10 |
| A cost on the measured lag | No gain |
| A backoff per layer | No gain |

An earlier prototype made the whole delay cost steeper, and judged the parents of all stripes. At a playout delay of 1.5 s, that cut the falls of two layers from 110 to 21, and
quality from 0.886 to 0.872. The added term is zero for a punctual parent.

A parent's segments now count as late from 400 ms beyond the lag that its advertisement predicts.

## History

The delivery ratio belongs to a key and a stripe. It returns to 1 over 60 s, and adds to the cost of a bid until then, so a failed
parent cannot reset its record. A revocation counts as two late segments: those that the parent owes are not yet overdue,
and would otherwise never count. These rules have component tests, and no figure of their own.

## The weight of a subtree

The delay cost grows with a subtree's size, which children only claim, so it has a cap.

| Cap | Moves per direct child of a crashed relay |
|---|---|
| 64 | Up to 7.4 |
| **512** | About 1.5 |

64 was chosen [against false subtrees](neighbour-limits.md#false-subtree-sizes), on audiences of at most 1,200 viewers, and was wrong
for large relays. They accepted slow parents after a crash, and their subtrees moved. The load that false subtrees put on the origins
has not been measured at 512.

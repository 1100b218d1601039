# Recovery in a partition

All figures are from the simulator.

## Problem

A viewer whose parents and primary origin are all beyond a partition has 3 s to notice, find another origin, get offers,
connect and receive a segment. It waited for the base layer's timeout and then for a ping's, and spent queries and bids on
neighbours on the far side. [Probing before a dial](viewer-retries.md) made that worse.

## Options

| 24 seeds | Violators of promise 3 | Near misses |
|---|---|---|
| None | 9 | 103 |
| **Isolation:** after 300 ms without any packet, an unanswered ping starts the search for an origin | 6 | 38 |
| **Querying only the neighbours heard since the failure, and no voluntary move while the base layer is silent** | 4 | 92 |
| Abandoning pending requests | 24 | 100 |

The first two changes are adopted. Isolation needs total silence, because a queue in the viewer's own link still delivers packets.

## What failed

- Abandoning pending requests nearly tripled the violators.
- Pausing enhancement credit while the base layer is silent gave 15 to 19 failures in the minimum-links search, and lowered
  quality by 0.02 to 0.05.
- In earlier prototypes on 16 seeds, an earlier change of the primary origin left all 6 violators, and so did querying only for the base layer.

## What remains

`partition-stale-offers` still breaks promise 3 in about 4 of 24 runs. [Neighbour limits](neighbour-limits.md#offers-in-a-partition)
has the change on the offerer's side, which shortens the worst gaps.

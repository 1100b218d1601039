# The viewer's components

## Problem

The viewer's policy for layers, stripes and recovery lay in two files of `role/viewer`, of 558 and 439 lines, with access to the
whole peer. Several [prototypes](prototypes.md) added rules there, and only a simulation could test them.

## Decision

`d0fd8f2` moves that policy into components that take values and send nothing. The role builds one `SchedulingContext` per round,
and sends the bids and requests that result.

| Component | Took over |
|---|---|
| `Subscriptions` | The combination of layers, stripes and parents into bids |
| `StripeSelector` | Which stripes are received, reserved or forwarded, and their values |
| `ChunkEvaluator` | When a missing segment counts as lost |
| `Recovery`, with `RecoveryState` | The comparisons of the base layer's age, now ordered states, and the flags for a shortage and a collapse |
| `SchedulingContext` | The reads of the clock, the link and the neighbours |

The move was meant to change no behaviour. The simulator's records of one small run are byte-identical before and after it;
larger runs were not compared.

## What remains

The roles still pass the whole `PeerCore` to their own parts, and the transport has no boundary behind which another one could replace UDP.

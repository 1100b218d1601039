# Handover without a gap

All figures are from the simulator. A run fails if one of 24 children has a gap above 0.5 s within 4 s of the handover.

## Problem
A relay that exited or stopped relaying cost its children up to 1 s, on about half of the seeds. A lower upload limit cost
0.5 to 0.8 s on every seed.

I expected that the children bid at each other. They do, but the check of a grant's path refuses that. A log of every message
showed the gap 2 to 3 s later. The large children had moved to origins, and left them for their price as soon as they were allowed to,
all within 300 ms. Two of them moved into each other's subtrees, whose paths were still the old ones. No block flows around
a loop, so its paths spread only with renewals, 700 ms per hop. Moves to parents with a higher lag made the smaller gaps.

## The lower upload limit
It capped the send rate at once, so 24 children shared 1 Mbit/s while they looked for parents. It now applies after the
2 s of the handover, as in the first core. That alone left 7 of 16 seeds failing, like an exit.

## Moves of the base layer
Each option adds a cost to a supplier whose lag exceeds a reference, while the parent still delivers. Efficiency is the paired
difference on 10 to 18 generated audiences of 400 viewers (seeds 401 to 420), with a standard error of 0.0005 to 0.001.

| Reference | Cost | A leaf may add | Failing runs | Efficiency |
|---|---|---|---|---|
| None | | | 22 of 48 | |
| None; a changed path is sent to the children at once | | | 29 of 48 | not run |
| The viewer's own lag | 3,000 | 100 ms | 6 of 48, up to 1.4 s | −0.0005 (seeds 301 to 320) |
| The same, with paths sent at once | 3,000 | 100 ms | 1 of 48, 0.55 s | −0.0004 |
| The parent's lag | 3,000 | 0 | Leaves never leave an origin | −0.012 |
| The parent's lag | 3,000 | 100 ms | 0 of 48 | −0.0034 |
| The parent's lag | 3,000 | 200 ms | 0 of 40 | −0.0024 |
| The same; subtrees of up to 7 count as leaves | 3,000 | 200 ms | 1 of 40 | −0.0010 |
| The parent's lag | 1,200 | 200 ms | 0 of 48 | −0.0005 |
| The parent's lag | 810 | 200 ms | 0 of 48 | +0.0003 |

The own lag fails because a new parent restarts its estimate 150 ms too high, which is when the viewer moves again. A cost of 3,000
keeps base children on origins whose uplink is scarce. **The parent's lag, 1,000 and 200 ms** were chosen.

Applied to every move, that cost broke the tests of a relay with 2,000 descendants, which 400 viewers had not shown. I did not
trace why; probably base children stay on the small origin, which the orphans need.

| The cost applies | Failing handovers | Runs of `crash_keeps_promise_3_on_400_kbps_downlinks` that fail |
|---|---|---|
| Never | 22 of 48 | 0 of 16 |
| Always | 0 of 48 | 3 of 16 |
| Always at relays, and for 10 s after a forced move at leaves | 0 of 48 | 2 of 8 |
| For 10 s after any grant | 3 of 48 | not run |
| **For 10 s after a forced move, and in a handover** | 1 of 48, 0.52 s | 0 of 12 |

On 66 new seeds with the final core, no exit or stop fails, and three lower upload limits do, with gaps of up to 0.56 s.

In one such gap, the new parent's own lag was within the tolerance, and its hop added the rest. A handover therefore also pays for the
square of the predicted rise in lag. On seeds 301 to 400, six lower upload limits failed without that cost and three with it, which is within the noise.

The 10 s were not varied. Other voluntary moves can still form a loop or add to a lag, but no common event aligns them.
Sending paths at once would shorten such loops, but lets a hostile parent make a subtree send packets.

## An origin that alone loses its feed
A child stays with a stalled parent, since that parent recovers for its subtree. An origin cannot, and its children skipped
up to 3 s on 10 of 24 seeds.

| A child leaves a stalled origin | Seeds with a skip | Bids per subscription in a publisher outage (limit 0.25) |
|---|---|---|
| By its delivery ratio | 10 of 24 | 0.05 to 0.11 |
| After 600 ms without a segment | 0 of 16 | 0.60 to 0.87: old advertisements still invite bids |
| **Once another origin reports a chunk that is 400 ms newer** | 0 of 24 | 0.04 to 0.15 |

The viewer's clock already held that report, so no message was added.

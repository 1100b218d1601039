# Moves after a relay failure

All figures are from the simulator. A move ratio is the descendants that change their base parent, per direct
child of a failed relay with over 2,000 descendants.

## Problem

At `2cc465f`, the ratio was 25 to 30 on two of eight seeds with 400 kbit/s leaves, and 2.1 on one without. I blamed
the advertised lag. A log of every bid showed otherwise: the descendants left parents whose delivery ratio had
failed, because large orphans had found no parent for 1.5 s. The origin should have been that parent.

## Causes

1. **A false uplink silence.** Slow downlinks delayed the reports to the origin beyond a timeout that excluded all
   queues. Its budget fell to 0, and its estimate ranged from 4 to 79 Mbit/s of 30. The timeout now includes the
   receivers' downlinks.
2. **Answers starved pushes.** An origin of 15 Mbit/s with a debt of 1.1 s pushed under 1 Mbit/s for 2.5 s, since
   requests name older chunks. Its children's subtrees then requested too. A base push to a relay now goes first.

| Option | Ample links | 400 kbit/s leaves | Small origin |
|---|---|---|---|
| `2cc465f` | 1.0 to 2.1 | 1.2 to 30.8 | 1.4 to 4.1 (seeds 101 to 104) |
| 1 alone; 15 seeds in the first two columns | 1.0 to 1.4 | 1.0 to 1.9 | 1.4 to 22; skips on 1 of 12 seeds |
| 1, with each path's last delay in place of the mean | 1.1 to 1.6 | 1.1 to 17 | 1.4 to 22; skips on 1 of 8 |
| An orphan adds 800 ms to each supplier's lag, which favours origins; 3 or 4 seeds | 1.0 to 2.6 | 1.2 to 24.6 | |
| That and 1 | 1.0 to 1.5 | 1.0 to 1.3 | 1.1 to 3.0; skips on 1 of 12 |
| **1 and 2** | 1.1 to 1.3 | 1.3 to 1.6 | 1.2 to 1.5; no skip on 8 (see below) |

I did not measure 2 alone. It has a cost: the longest gap with 400 kbit/s leaves rose from 1.2 to 1.8 s to 1.8 to 2.5 s.
The orphan's cost is worth another trial: it still bids at its orphaned siblings, one round trip each.

## Other failures of that run

| Failure | Cause | Change |
|---|---|---|
| An unserved viewer reported `joining` for 200 ms every 3.6 s. | It receives little, so each new ping looked like a partition. | It suspects no origin for silence. Two of 320,000 samples are still wrong. |
| A downlink collapse took 0.20 s to detect. | The confirming delay was the minimum of a fixed 120 ms interval. | It is that of the last two packets. On 40 new seeds, the median fell from 0.19 to 0.16 s and the ninth decile from 0.26 to 0.20 s. |
| A viewer that is cut off with one origin skipped 7 to 19 chunks, in about one run of 12. | In one trace it found that origin 3.6 s late, which fits one lost probe. | A viewer that receives nothing for 800 ms probes each origin twice. |

In another such run, the answer clock stopped for 1.2 s, and the origin kept advertising a budget of 0. [Base recovery](base-recovery.md) has the cause.
Probing a neighbour again once it has sent a packet showed no gain.

## Margin

Two tests have little. With that probing, and with a second round of probes in every urgent search, one chunk was
skipped behind the small origin on one of eight seeds. The latter also gave a gap of 3.06 s in the downlink collapse,
as did a second round after only 300 ms without a packet.
I narrowed the second round after seeing this, so the eight seeds are development seeds for it.

`tollbridge evaluate --first-seed 1 --count 12 --viewers 400`, with all changes but the second round, scores 0.9446
against 0.9435 at `2cc465f`. Neither breaks a gate.

## Confirmation on new seeds

`tollbridge evaluate --first-seed 9201 --count 48 --viewers 1000`, in the simulator:

| Commit | Efficiency, mean / worst | Steady | Violators of promise 3 / 4 | Longest base gap, mean of the runs |
|---|---|---|---|---|
| `2cc465f` | 0.950 / 0.872 | 0.979 | 0 / 4, in one run | 1.82 s |
| `17b6b34`, with all changes | 0.950 / 0.881 | 0.979 | 0 / 1 | 1.89 s |

At `17b6b34`, `search --first-seed 20001 --count 300` fails no schedule, and 18 with `--minimum-links`, against 20 before.
`partition-stale-offers` breaks no promise on seeds 101 to 108. The changes have not run with 40,000 viewers.

# What each rule of the core gains

All figures are from the simulator. P3 and P4 count the violators of those promises.

## Problem

The aim was half of the 171 constants that `peer/` had at `e71ec7e`. **It is missed, and no rule was deleted.** The overlay is
`peer`, `relay`, `role`, `allocation`, `delivery`, `membership`, `connection`, `transport`, `parameters` and two small helpers.

| Without tests | Overlay: lines | Constants | All of `tollbridge-proto`: lines | Constants |
|---|---|---|---|---|
| `e71ec7e` | 5,937 | 222 | 14,910 | 526 |
| `d4570e1` | 6,544 | 105 | 16,683 | 419 |
| `a860855` | 11,459 | 182 | 24,406 | 545 |

`d4570e1` also had about 100 unnamed numbers. This prints the lines and constants of each module at commit `$c`:

```sh
git ls-tree -r --name-only $c crates/tollbridge-proto/src | grep -v tests | while read f; do
  git show $c:$f | sed '/^#\[cfg(test)\]$/{N;/{$/Q}' |
    awk -v m=$(echo ${f#*src/} | cut -d/ -f1) '/^ *(pub(\([a-z]+\))? )?const [A-Z]/ {n++} END {print m, NR, n+0}'
done | awk '{l[$1]+=$2; n[$1]+=$3} END {for (m in l) print m, l[m], n[m]}'
```

## Method

Fifty rules at `3862733` each got a switch. Every run turned a random fifth of them off, and a regression with one term per
rule and one per seed gave the gains. That has a third of the error of 12 paired runs per rule, with a fifth of the runs.

The table is from 130 runs: generated audiences 401 to 413, with 400 viewers. It gives what the rule adds. The standard error
is 0.0012 for quality and 0.2 for parent changes a minute, and bold marks over 2.2 of them; chance marks one or two per column.

| Rule | Quality | Parent changes |
|---|---|---|
| `PullSelector` | **+0.011** | **+0.8** |
| A leaf's wait before a request | **+0.009** | −0.4 |
| `INDIRECT_SHARE` | **+0.007** | **−0.6** |
| Queries for an expensive parent's stripe | **+0.004** | **+0.6** |
| `LEAF_WAIT_SHARE` | **+0.004** | −0.3 |
| Backfill of new credit | **+0.003** | −0.4 |
| Reserving an offered uplink | +0.002 | +0.1 |
| `MIN_BASE_SLOT_COUNT` | +0.002 | −0.2 |
| Doubling of a layer's backoff | +0.002 | +0.2 |
| `PAUSED_SHORTFALL_GAIN` | +0.002 | +0.3 |
| `MAX_OVERDUE_SHARE` | +0.002 | −0.2 |
| `HOP_QUEUE_DELAY` | +0.001 | −0.2 |
| `REPAIR_SHARE_DIVISOR` | +0.001 | +0.0 |
| Forwarding of unplayed stripes | +0.001 | +0.0 |
| `MAX_LAG_SHARE` | +0.001 | −0.3 |
| `MAX_EXCESS` | +0.001 | **−0.7** |
| `VACANCY_INTERVAL_FACTOR` | +0.001 | −0.2 |
| Delay cost in a move's margin | +0.000 | **−0.8** |
| Relaying a reserved stripe | +0.000 | −0.2 |
| `RELAYED_BASE_VALUE` | +0.000 | −0.1 |
| Higher value of a forwarded stripe | +0.000 | −0.1 |
| Higher base value behind a symmetric NAT | +0.000 | +0.5 |
| `RESERVED_COMMITMENT` below 1 | −0.000 | −0.4 |
| `DELAY_MS_PER_PRICE` | −0.000 | −0.2 |
| Debt lowers the budget | −0.000 | −0.1 |
| `MAX_REQUEST_WAIT` | −0.000 | −0.2 |
| Longer wait for a stalled parent | −0.000 | −0.0 |
| `is_affordable` | −0.000 | **+0.8** |
| `MAX_UNQUEUED_DEBT` | −0.001 | +0.2 |
| Closing the window at an overload | −0.001 | −0.2 |
| Later evaluation after a pause | −0.001 | +0.2 |
| Price step that grows with the price | −0.001 | **+0.7** |
| `MAX_PAUSED_LAG` | −0.001 | +0.2 |
| `RETRY_UNIT` | −0.001 | −0.2 |
| `BASE_SILENCE_COST_PER_MS` | −0.001 | −0.1 |
| `PARENT_AGE_COST_PER_SECOND` | −0.001 | **−0.9** |
| Earlier start of a layer after a pause | −0.001 | −0.0 |
| `PREEMPTIBLE_SHARE` | −0.001 | −0.2 |
| Own subtree prediction for a forwarded stripe | −0.001 | −0.1 |
| Silence in a supplier's cost | −0.001 | +0.1 |
| `MAX_BASE_SILENCE` | −0.001 | +0.3 |
| `ORIGIN_QUERY_SHARE` | −0.002 | **−0.5** |
| The relay's own queue in a child's silence | −0.002 | −0.1 |
| `LATENESS_COST` | −0.002 | +0.1 |
| Standing backlog as debt | −0.002 | −0.5 |
| `MIN_PARENT_DURATION` | −0.002 | **−0.5** |
| `MAX_HOLDER_LAG_SHARE` | −0.002 | −0.0 |
| `UNCERTAINTY_WEIGHT` above 1 | −0.002 | −0.4 |
| Yielding the top layer | **−0.003** | +0.3 |
| `CHANGE_COST` | **−0.005** | **−4.7** |

Another 120 runs with `--real-links` and `--near-base`, pooled with these, confirmed the pull selector, a leaf's waits, the
queries and the backfill.

## Deleting the rules without a gain

I expected a rule without a gain here to be free. Most of them guard a rare case, which a mean does not show.

| Deleted together | Workload | Result |
|---|---|---|
| 21 rules | 10 generated audiences | Quality −0.001 |
| | 4 × `partition-stale-offers`; 6 × `--near-base` | P3 from 2 to 25; from 4 to 28 |
| The three rules after a pause, `MAX_PAUSED_LAG` and `MAX_REQUEST_WAIT` | `mobile-swings`, `real-links`, `slow-changing-links` | Quality −0.002 to −0.003 |
| 10 of the 21 | 12 and 15 generated audiences | Quality +0.001 both times, 0.5 fewer changes a minute |
| | 6 at a playout delay of 2 s; 5 `--distant`; 8 `--near-base` | Quality +0.005; −0.004; −0.005 |
| Those and `LATENESS_COST`, `MAX_LAG_SHARE`, the growing step and silence in the cost | 2 s and `--distant` | Another −0.004 |

A regression over the 21 on `partition-stale-offers` (40 runs) found more long gaps without `VACANCY_INTERVAL_FACTOR`,
`MAX_OVERDUE_SHARE` and the symmetric NAT's value. The fault tests then rejected two of the ten, each tried alone:

| Without | Fault test | Result |
|---|---|---|
| `RETRY_UNIT` | Publisher outage: bids per subscription, at most 0.25 | Up to 0.59, from 0.09 |
| `DELAY_MS_PER_PRICE` | Relay crash above 400 kbit/s downlinks: longest gap | 4.3 s, from 2.4 s |

I first blamed `is_affordable` for the bids, wrongly, and had no time to try its deletion again. It costs 0.8 changes a minute.

`e90874d` deletes the other seven: the forwarded stripe's prediction, `RESERVED_COMMITMENT`, `HOP_QUEUE_DELAY`,
`MAX_HOLDER_LAG_SHARE`, `MAX_UNQUEUED_DEBT`, the relay's queue in a child's silence, and `REPAIR_SHARE_DIVISOR`. With it,
`lower_upload_limit_hands_only_the_excess_children_over` ends with nothing granted on one or two of eight seeds, also with
`MAX_UNQUEUED_DEBT` restored. I did not find the cause, so `9cc6020` restores all seven. That commit names a second failing test,
the crash behind a small origin, which fails on two seeds without the deletion too.

Five constants with two meanings became two in `parameters.rs`. The 197 constants of `link/` were not ablated.

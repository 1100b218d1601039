# Keeping the origins' seeds through a rush

Figures are from the simulator unless stated. *Kept* is the played rate of the earlier viewers, from the start of a rush until 5 s after it, over the lower
of their earlier rate and their new fair rate. Options were compared in prototypes with switches, before chunk masks. With four to eight seeds, differences
in kept rate below 0.05 are noise.

## Problem

At 767cf0d, three loads that converge on the origins hurt the whole audience:

| Load | Effect | Cause in the traces |
|---|---|---|
| *Rush:* 240 viewers join 60 in 8 s, at one origin of 15 Mbit/s | Kept 0.19 | Backlogs take 40 to 90 % of the origin. They precede every enhancement in its queue, so the seeds hold their slots and get no bytes. |
| *Symmetric:* 300 viewers, 80 % behind symmetric NATs, join in 8 s | Efficiency 0.29, for minutes | Base pushes wait 0.8 s, children request them again, and the duplicates fill the 11 % that the base layer leaves. |
| *Restart:* all origins are down for 10 s, and 7 % of 1,000 viewers relay | 2 to 3 % break promise 3 | Viewers count the outage as a refusal, and then search at the slow pace that is meant for a shortage. |

The debt limit does not bound the first. The debt exceeds the backlog by at most 0.5 s, and a starved push leaves the backlog when it expires.

## The rush

A *join* is a viewer in its first 2 s, or 1.5 s from the last table on.

| Change alone, or as stated | Kept | First picture, p95 |
|---|---|---|
| None | 0.18 | 1.5 s |
| A join's bid displaces no seed | 0.54 | 1.8 s |
| A join's bid displaces nobody at an origin | 0.66 | 1.8 s |
| A join's requests get only an origin's idle uplink | 0.85 | 2.4 s |
| **That, and no seed is displaced** | 0.93 to 0.97 | 2.3 s |
| The same with a debt limit of 400 ms, or 600 ms, in place of 240 | 0.94, 0.76 | 2.4 s, 2.2 s |
| The same with a debt of the joins' own, so that they take all that pushes leave | 0.64 | 2.0 s |
| No debt limit; seeds and large subtrees precede joins in the queue, and no seed is displaced | 0.76 to 0.89 | 2.2 to 2.4 s |

I expected the order of the queue to be the remedy. It is weaker than admission, and adding it to admission gained nothing, so enhancements still never precede a base segment.

### Ordinary audiences

Limiting every join was too much. These are the first 40 s of eight generated audiences of 400 viewers:

| Joins are limited | First picture, p50 and p95 | Kept in the rush |
|---|---|---|
| Never | 1.06, 1.69 s | 0.18 |
| While relays carry more enhancement traffic than the origin's budget | 1.30, 2.31 s | 0.94 |
| That, and only beyond a quarter of the budget | 1.06, 1.68 s | 0.81 |
| **That, and only beyond an eighth** | 1.07, 1.69 s | 0.88 |
| The same, counting only the requests that are answered | Not run | 0.66 |

Without the condition on relays, the restart audience, which depends on its origins, waited 5.3 s at p95 in place of 1.7 s. With it, that is 2.7 s.

### Slots

What remained were lost seeds. Joins filled every slot but the seeds', and then any viewer that lost its base parent displaced one.

| In a rush, a join's bid | Kept, mean and worst |
|---|---|
| Displaces no seed | 0.88, 0.69 |
| Displaces no child that has descendants | 0.93, 0.71 |
| Displaces nobody | 0.95, 0.79 |
| The same, and unmet base demand raises no price | 0.92, 0.67 |
| Is granted up to a quarter of what the seeds leave | 0.98, 0.87 |
| **Is refused** | 0.98, 0.87 |
| Is refused, and a join lasts 1 s | 0.96, 0.80 |

### A burst into an empty overlay

The gate then failed `each_viewer_of_a_join_burst_has_its_first_picture_within_4_s`, where nobody relays yet and no rush is detected. Switching each change off showed
that the limit on bids was the cause: it also held back viewers that had been offered no relay. The former rule had that condition, and I had dropped it.

| On 16 seeds | Viewers of 640 whose first picture takes 4 s or more | Kept in the rush |
|---|---|---|
| 767cf0d | 125 | 0.19 |
| Every join's bids are limited | 189 | 1.02 |
| **Only those of a join that has a session to a viewer** | 135 | 1.02 |

These count from the first played chunk's due time, so they differ from the test's counts. The results below precede this change.

## Symmetric NATs

| Change, on four seeds | Steady efficiency | Viewers that break promise 4 |
|---|---|---|
| None | 0.64 | 151 |
| **The advertised base lag includes the queue** | 0.81 | 45 |
| That, and no viewer behind a symmetric NAT is a seed | 0.92 | 0 |
| That, and origins that lack room for all seeds leave out those of the origins with a lower key | 0.92 | 0 |
| **The lag, the rules for a rush, and such a viewer is a seed only while it has a child** | 0.92 | 0 |

- Declining base requests behind 300 ms of base queue also drains it. On four other seeds it reached 0.46, against 0.51 for the lag and 0.37 for neither, and it did not help the restart.
- The second cause showed only once the queue was gone: a symmetric NAT with spare uplink won a seed's slot, and no viewer could reach it. Excluding all of them cost
  0.010 of efficiency on ten origins of 10 Mbit/s, and 0.004 on four of 25 Mbit/s. The chosen rule costs nothing on the latter, and was not run on the former.
- In `scenarios/rushes/symmetric-nat-rush.toml`, efficiency is 0.25 before and 0.85 after. It is 0.83 without the lag and 0.80 without the rule for seeds.
- *Wrong guess:* dividing the seeds between origins, by advertisements over their mesh. It changed nothing on eight seeds (0.612 with and without), and always dividing them
  gained nothing in ordinary audiences. It can matter only while the base layer leaves an origin less than one set of seeds, which at 1 Gbit/s is the last 0.5 %. It was not kept.

## The restart

| Change | Viewers that break promise 3 |
|---|---|
| None, on two seeds | 55 |
| The advertised lag | 42 |
| Declining behind 300 ms of base queue | 59 |
| On four seeds, with the limit on every join | 210 |
| **That, and an outage does not count toward a refusal** | 0 |

I took the backlogs for the cause. In the trace, the stalled viewers sent hardly a bid for 2 s, while another origin served enhancements.

## Result

The new code includes chunk masks. The rush's seeds and the full size are new; the symmetric seeds were also used for development.

| Run | 767cf0d | Now |
|---|---|---|
| Rush, 12 seeds: kept, mean and worst | 0.19, 0.16 | 1.02, 0.92 |
| The same: efficiency; first picture at p50 and p95 | 0.71; 0.98 s, 1.6 s | 0.98; 1.14 s, 2.3 s |
| Rush on 300 real processes, two seeds: kept; efficiency | 0.19, 0.20; 0.77, 0.75 | 1.02, 0.99; 0.99, 0.99 |
| 18,000 join 2,000 in 9 s, at one origin of 1 Gbit/s, one seed: kept, and its worst second | About 0.08 in the rush | 0.99, 0.94 |
| Symmetric, four seeds: steady efficiency; violators of promise 4 | 0.64; 151 | 0.92; 0 |
| Restart: violators of promise 3 per run | 28 | 0, on four seeds |

The real processes shared four cores, and `check` marks all four runs as limited by their host.

## What remains

- Newcomers in a rush start later: 2.3 to 2.8 s at p95, and 3.9 s where most are behind symmetric NATs. A few take over 5 s, which counts as skips: 0.0001 to 0.0007 of all chunks.
- With almost no open relay, the base layer of 240 symmetric NATs takes up to 97 % of the origins. The fair share does not count the 6 % that seeds need, so such audiences
  still break promise 4; five of eight further seeds score below 0.65.
- The restart audience's efficiency is 0.90, against 0.925 on two seeds before. That is not traced.
- A browser needs longer to reach a relay, so 1.5 s may be too short for it. No rush of browsers was run.
- Waiting viewers are no joins at the first chunk, and no relay has an enhancement then, so none of this applies to a kick-off.

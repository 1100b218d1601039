# Delay variation and fluctuating uplinks

## Problem

In [the full-size run](full-size-run.md), packets were late in episodes, at the sending and at the receiving host, without loss.
Efficiency was 0.910 against the simulator's 0.966. `[[delay_episode]]` models that delay, and `scenarios/delay-variation.toml`
has parameters near the measured quantiles. A cellular uplink also varies the delay, but there the capacity really changes.

All figures are from the simulator at 200 viewers, unless stated. Eight seeds resolve about 0.005.

## Episodes at the relay

Audience 50001 with those episodes, first 70 s, eight seeds. Each row is one change.

| Change | Efficiency | Uplink above the estimate |
|---|---|---|
| No episodes | 0.954 | 2.1 % |
| No episodes, and 16 ms more on every path | 0.949 | 2.3 % |
| Episodes, with the estimator as it was | 0.908 | 8.5 % |
| A wider likelihood for late packets | 0.912 | 8.3 % |
| Twice the gain for a change | 0.907 | 8.5 % |
| Admission by the least estimate of 400 ms | 0.906 | 8.5 % |
| A longer queue in the pacer | 0.913 | 7.7 % |
| **Lower envelope of 100 to 200 ms** | 0.921 | 6.9 % |
| The same of 600 ms | 0.910 | 5.9 % |
| An envelope of 200 ms, and a sharper likelihood for early packets | 0.918 | 5.1 % |

- **Wrong guess: the estimate only has to be higher.** Every variant that closed more of the gap overestimated at times, and lost as
  much in real queues. Without the ceiling after a long queue, efficiency fell by a further 0.03.
- **Wrong guess: delay in the core differs between children.** Half of it was at the sender's host, and delayed all alike.
- **The first envelope cost 0.007 without episodes.** Its scale grew during a real drop, which then counted as noise. A lower gain, a
  threshold of 8 ms and an allowance for the bucket leave about 0.003. Only fast links without a bucket gain from it.

## Episodes at the receiver

A delayed burst looks like a queue, so a viewer on 100 Mbit/s estimates 4 to 9 Mbit/s. One episode of 280 ms then paused its layers,
their requests waited for the holders, and that wait kept them paused until they were dropped. With a fifth of the receivers in long episodes:

| Change | Efficiency | Violators of promise 4 per run | Cost |
|---|---|---|---|
| None | 0.901 | 9.1 | |
| Waiting requests never keep a pause | 0.922 | 1.0 | Twice the skips behind cellular downlinks, and twice the switches on marginal ones |
| A larger window while no queue shows | 0.910 | 3.6 | 7.7 switches a minute on marginal downlinks, against 6.0 |
| **They keep it only if the estimate is below 1.3 times the rate with the next layer** | 0.919 | 2.9 | None measured |

On eight new seeds of the whole audience, today's core scores 0.953 with episodes and 0.977 without, with 2 violators and 5.7 steady parent
changes a minute against 1.0. Before, it was 0.947 with 12 violators and 10.5 changes. That comparison includes other changes to the core.

## Tolerance where episodes recur

Audience 50001 without faults, 90 s, steady from 40 s, three or four seeds. Each sender and each receiver has these episodes. They cost about
three times the efficiency that the full-size run lost.

| `share` | `interval_s` | `delay_ms` | `duration_ms` |
|---|---|---|---|
| 1 | 0.5 | 3 to 30 | 0 to 200 |
| 1 | 3 | 20 to 160 | 0 to 150 |
| 0.15 | 3 | 30 to 300 | 0 to 300 |
| 0.07 | 2 | 30 to 400 | 0 to 500 |
| 0.03 | 2 | 60 to 800 | 0 to 600 |

Each row adds to the one above. Differences of 0.01, of three changes or of one violator are noise.

| Change | Efficiency | Steady parent changes a minute | Violators of promise 4 per run |
|---|---|---|---|
| No episodes | 0.954 | 2.3 | 0 |
| Episodes | 0.825 | 27 | 8.3 |
| A stall at the receiver is not its own queue, and reports say so | 0.848 | 27 | 4.3 |
| A longer limit on the silence of children and parents | 0.857 | 23 | 0.7 |
| The offset of a whole burst is noise | 0.882 | 13 | 0.7 |
| A longer envelope and report timeout, and the rollback | 0.894 | 11 | 0.8 |
| All of it only where stalls recur | 0.887 | 12 | 0 |
| **A stall expires, and an overload or a standing queue clears the history** | 0.885 | 14 | 1.3 |

From the row before the last, removing the burst offset alone gave 0.874 and 18 changes, the rollback 0.882 and 12, and the parents'
longer limit 0.886 and 16.

- **Wrong guess: the receiver's episodes cost most.** With faults, 300 viewers and a further series of short episodes, the senders' alone cost 0.057
  and the receivers' 0.033. Few parents were left for being late or silent: relays shed children, and each of those outbid another.
- **Always on, the tolerance broke seven tests,** among them those of a halving uplink and of a short queue. Without episodes, the detector is on for 0.1 % of the time.
- **Without the last row it broke promise 3.** The gaps of a slow or cellular link added up to a stall that never ended. At 150 viewers, audience 7 with
  `--real-links` had 15 violators a run, against 2.3 without any tolerance and 2.7 with the last row.
- **A collapse during episodes may still cost more.** `downlink-collapse` with these episodes had 4 violators of promise 3 in nine runs of 150 viewers,
  against 2 without any tolerance, and 2 without the longer limit on a child's feedback. Its efficiency rose from 0.690 to 0.734.
- No gain: shedding only after 2 s, which turned revocations into late parents; keeping forwarded stripes during a pause; discounting single samples.
  Discounting the growth of a burst too cost 0.046 without episodes.

## Cellular uplinks: no gain

Audience 7001 with `--real-links` and without cross traffic, first 70 s, up to four seeds. Its `4g` class has 42 % of the uplink.

| Traces | Efficiency | Share of that class's uplink in use |
|---|---|---|
| None: each link at its mean | 0.93 | 0.55 |
| Downlinks only | 0.86 | 0.36 |
| Uplinks only | 0.80 | 0.25 |
| Both | 0.78 | 0.20 |

The estimate is about half of the capacity, since a relay sees every fade and only those peaks in which it has a backlog. Half of the budget is
idle, mostly behind symmetric NATs. With uplink traces only and no symmetric NAT, where the estimate is the limit:

| Change | Efficiency against none |
|---|---|
| A random walk in proportion to recent changes, and a shorter ceiling | −0.004 to +0.004 |
| With it, admission at 0.6 to 1.0 of the mean estimate of 3 or 8 s | −0.012 to −0.020 |
| With it, admission by the least estimate of 1.5 s | −0.011 |
| With both traces, a pacer's queue as long as the noise | −0.07, and 16 times the skips |

Each raises the used share by at most 0.05, and loses it again in late segments. None was kept. Not tried: serving only requests from such an uplink.
Children already lose little: cable and fiber viewers skipped 1 of 135,000 chunks on eight audiences of 100.

## A TCP upload beside a relay

Real processes behind `tc tbf`. With queues of 200 to 250 ms, the upload keeps 95 to 98 % of its rate, and the relay sheds every child. With 40 ms it
keeps 68 to 78 %: its queue is as long as the pacer's own, so the model explains it at any rate. A periodic pause would tell the two apart, and was not built.

## Recorded LTE traces

One real viewer, as a share of the rate that fits, from seconds 0, 30 and 100 of each trace.

| Trace | 8 relays | At `e71ec7e` | Origin only | At `e71ec7e` |
|---|---|---|---|---|
| att-lte-driving-2016 | 0.81, 0.79, 0.83 | 0.51, 0.53, 0.49 | 0.79, 0.87, 0.73 | 0.41, 0.48, 0.44 |
| verizon-lte-short | 1.01, 1.00, 0.98 | 0.73, 0.60, 0.73 | 1.00, 0.96, 1.01 | 0.69, 0.67, 0.73 |
| verizon-lte-driving-600s | 1.01, 0.95, 1.00 | 0.78, 0.72, 0.88 | 1.04, 0.99, 1.02 | 0.45, 0.63, 0.83 |
| tmobile-lte-driving | 1.01, 1.01, 1.01 | 0.97, 0.99, 0.99 | 1.01, 1.01, 1.01 | 0.48, 0.60, 0.84 |

The first trace has 10 to 13 avoidable skips in two minutes, and the others at most 3. Without `ff6c3a0`, which suspends the base layer of a
child that is silent for 1.2 s, it has 0 to 3 and plays 0.84 to 0.86.

## An error that grows without bound

With one origin, one viewer and a real encoder on a busy host, the viewer stayed at the base layer in 2 of 125 starts. The origin's estimate
rose to 59 Mbit/s while its budget fell to 2 kbit/s, which takes an error of over 4 in the logarithmic rate. The initial belief has 1.1.
Contradictory reports probably give the posterior two distant modes, and a budget of zero leaves no traffic that resolves them.

`77a28c2` bounds the error at 1.1. One start of 288 was then still slow, with a budget of 500 kbit/s. But in the link test `fiber delayed`, the
share of estimates within 15 % fell from 0.96 to 0.86, with a low tail at an eighth of the capacity. The bound was taken out.

A unit test with one child reproduces the low budget. Light traffic fits a deep bucket at any rate, so the error stayed near 1 for 20 s, and
reached 2.2 with random delays. The budget now lets an error above 0.25 fade after 2 s of unmet demand, and the filter is unchanged. All 200 seeds
of that test admit the whole stream within 6 s. Fading from the first update failed one seed each of three fault tests, which I did not trace.
The real starts were not repeated.

# Kick-off

Figures are from the simulator and single runs, unless stated. *First picture* is the delay after the first chunk was due. *Early efficiency* is the quality efficiency of the waiting viewers over the first 10 s.

## Problem

Every scenario began with a live feed, but fans arrive before it. A waiting viewer had no neighbour but an origin, which it asked every few hundred milliseconds. The first chunk then made all of them
query, bid and request there at once. `scenarios/rushes/kick-off.toml` is one origin's share of 200,000 viewers at a fiftieth of its size. Native viewers had their first picture after 3 s (median) and 5 s (p99).
With 90 % browsers it was 10 and 12 s, and 326 of 400 viewers broke promise 3.

## Options

| Option | Judgement |
|---|---|
| The origins publish a slate until the feed arrives | It needs the publisher's key, and the base layer alone is 135 MB an hour for each fan. Not built. |
| Neighbours, but no parents | Each hop of a tree would still need an advertisement and a bid after the first chunk. Not built. |
| A tree for the base layer | First pictures on time, but an early efficiency of 0.54. Built first. |
| **Allocate every layer as if segments arrived on time** | The rules for bids, prices and loops are the existing ones. Only availability, timers and budgets differ. See [the protocol](../docs/protocol.md#without-a-feed). |

A viewer has no clock before the first chunk, and learned it from its next pong. A ping at the first segment is a rush again, and unsolicited pongs cost an origin one packet per viewer in its busiest moment.
The signed header of the segment tells the time, but a neighbour can replay an old one. So a viewer relays by that time at once, and plays only after its next regular ping has confirmed it, which is within the playout delay.

## What each change gains

`kick-off.toml` with 90 % browsers, seeds 11 to 14, with one change switched off at a time. The last viewer joins 10 s before the first chunk. Loads are shares of the origin's event loop,
which is 0.32 during play. The first row is milder than the figures above, because other changes had landed by then.

| Without | First picture, worst p99 | Early efficiency (range) | Load in the last 4 s of the wait | Peak load at kick-off |
|---|---|---|---|---|
| Dormancy | 9 s | 0.05 (0.04 to 0.05) | 0.31 | 1.00 |
| The viewers' padding | 1 s | 0.33 (0.24 to 0.38) | 0.17 | 0.65 |
| The origin's padding | 0 s | 0.49 (0.44 to 0.55) | 0.18 | 0.97 |
| The clock from the first segment | 1 s | 0.62 (0.46 to 0.76) | 0.23 | 0.54 |
| Longer timers between dormant neighbours | 0 s | 0.90 (0.84 to 0.93) | 0.25 | 0.50 |
| The limits on queries and bids | 0 s | 0.95 (0.93 to 0.98) | 0.29 | 0.48 |
| **Nothing** | 0 s | 0.84 (0.70 to 0.95) | 0.23 | 0.49 |

The last two changes save bytes and load in a long wait, and cost quality after a short one. With all changes, after 200 s with 10 % churn a minute, early efficiency was 0.96, and a viewer sent 10 kbit/s.

| Other runs, with all changes | First picture, p99 | Early efficiency | Origin's load |
|---|---|---|---|
| One origin of 1 Gbit/s with 20,000 native viewers, the last of which joins 6 s before; 7 s of feed | 0 s (also the maximum) | 0.57 | 0.23 waiting, 0.59 at its peak, 0.40 playing |
| The gated test: 200 viewers, half of them browsers, 30 s of wait after the last join, eight seeds | 0 s | 0.91 to 1.00 | Waiting costs 23 to 28 % of playing |
| 60 real processes | 0 s | 0.97 | |
| 40 real processes, 90 % of them on WebRTC | 0 s | 0.94 | |

In the gated test of an outage, 150 of 200 viewers join without a feed. Without dormancy, 2 to 18 lacked a picture 1 s after its return, and now none does.

## Real browsers

Headless Chromium and Firefox waited beside native viewers, on virtual links without delay or loss. Each case ran once, with up to 22 viewers. Every running viewer played the first chunk without a skip, at five layers or,
after a fault or without consent, at one to four for some seconds. The cases were waits of 1 and 4 minutes, hidden tabs, tokens, a publisher without input, an outage of a minute with joins, and the next broadcast.
Native viewers also had two relays or an origin crash, or both origins restart, 0.3 s before the publisher started.

| Waiting with tokens, counted at a router for 3 minutes | Neighbours | MB an hour, sent / received |
|---|---|---|
| Native relays | 9 to 11 | 4.2 to 4.7 / 3.9 to 4.4 |
| Native viewer that does not relay | 8 | 2.0 / 2.1 |
| Chromium in a hidden tab | 7 | 5.2 / 3.8 |
| The same without consent | 1 | 0.7 / 0.6 |
| Firefox | 20 | 11.9 / 12.3 |

## What failed

- A parent's credit for a dormant child began at the second chunk, so the first was pulled 1.1 s late. Early efficiency was 0.50 to 0.81, and 0.94 to 0.97 after the fix.
- A fixed budget of 24 queries was used up before the neighbours had layers to offer. The intervals now grow instead.
- The rules for a shortage changed the primary origin every 3 s, since no origin delivered.
- A restarted origin has no feed for a moment. Viewers that became dormant there recovered later (over 3 s in 3 runs of 32), so an origin must now have run for a playout delay.
- I expected to need trains for the downlinks too. With DSL links of 580 to 3,000 kbit/s behind 600 ms of queue, subscribing blindly cost no first picture at p99 (2 s at worst) and no promise, so there are none.
- Trains that fit a token bucket of 60 kB overestimate a cable uplink 5 to 40 times. The estimator knows that its error is large, but demand discounts that error, so that media can resolve it. Without media, those relays
  grant up to 14 times their rate, and shed children at kick-off. In derby 902, early efficiency is 0.56. It was 0.59 with three times the padding, 0.62 without doubling the estimate after an inconclusive train, and 0.71 without
  the discount. But without the discount, `kick-off.toml` with browsers fell from 0.84 to 0.62, since their budgets stayed low. I kept none of these.

## The derby

`generate SEED --web-audience --derby` at 1,000 viewers, with five origins of 10 Mbit/s, cut to 85 s and without the later events and faults. These runs precede the later work on the layer ramp and on admission.

| Seed | Efficiency (target 0.85) | First picture, p99 | Early efficiency | Symmetric NATs (target 0.75) |
|---|---|---|---|---|
| 901 | 0.94 | 0 s | 0.84 | 0.68 |
| 902 | 0.87 | 0 s | 0.56 | 0.52 |
| 903 | 0.82 | 0 s | 0.65 | 0.71 |

No viewer broke promise 3, `no_picture_ratio` was at most 0.00012, and no origin's load exceeded 0.64.

- Seed 903 loses 13.1 of its 17.6 points to fair rates that lie between two layers, and 3.8 to layers that viewers did not request. About 10 % of the uplink is headroom.
- Viewers behind symmetric NATs lose to the same rounding: in 902, their fair rate of 1,796 kbit/s lies between layers of 800 and 2,320. They also climb more slowly while others join.
- The seeds of the trees take half of each rescaled origin, which those viewers then lack. At 1 Gbit/s they would take under 1 %, so I expect a smaller loss at full size. That is not measured.

## Limits

- Padding measured only 170 Mbit/s of a dormant origin's 1 Gbit/s, and a relay server has a viewer's smaller budget. That seeds the trees, but viewers that depend on servers may get their upper layers only after kick-off.
- Enhancement trees need 10 to 15 s after a wave of joins. A shorter wait keeps the first picture, but starts at a lower layer.
- A viewer that does not relay holds only the base layer, and climbs for 3 to 10 s.
- The first chunk's layout may differ from the default one. Until then, the trees are sized for the default rates.
- `cpu_limit.rs` needed no change: it already cuts the budget only when sending is the load. With 20,000 viewers, the budget was 944 Mbit/s 1 s after kick-off.

# One budget for the downlink, and links that viewers share

Figures are from the simulator unless they say otherwise. A count is the violators on eight seeds, in one replicate; the gate's baseline is a mean over its replicates.

## Problem

Three components delayed an upgrade, each with its own timers: `UpgradeLimit` (1, 3, 15, 26 and 120 s, and a margin for 20 s), `SubscriptionCap` (4, 12 and 15 s) and `TrialBackoff`
(8 to 60 s). An upgrade needed all three.

Eight viewers behind one link of 12 Mbit/s lost up to a fifth of their picture. Each took the others for a download, beside which a viewer rightly keeps its layers.

## The budget

`RateBudget` has one limit, one cap and one timer. It is meant to be no better than the three, only one thing. The first version probed too often:

| Version | 400 kbit/s links, promise 4 | Lossy narrow links | Narrow links, 2 s of playout delay |
|---|---|---|---|
| Before: baseline, and one run | 0.5, 0 | 5.0, 7 | 1.5, 3 |
| A probe after 3 s, doubling; an estimate counts for 2.2 s | 15 | 18 | 13 |
| Unconfirmed samples extend it to 12 s | 17 | 11 | 7 |
| 25 s against an estimate, and 100 s after a failure | 10 | 10 | 8 |
| **Any overload restarts the timer** | 0 | 5 | 6 |

A failed probe costs a narrow link two layers, so most of the old timers' value was in not probing. A link that the base layer alone fills never fails a layer, and only the last rule sees it.
On six audiences with `--real-links`, of 120 viewers, the efficiency was 0.771 against 0.768, with 8 and 9 violators of promise 3.

Not built: a probe that arrives only through the receive window. [Full downlinks](full-downlinks.md) traced dips to such requests, so it would not be harmless either.

## Shared links

The workload has eight viewers behind 12 Mbit/s, with queues of 400, 800 and 1,500 ms. Two viewers behind 1 Mbit/s and 1,500 ms are the control, with a baseline of 1.0.

| Design | Of 64 viewers, with skips | Control | Why it failed |
|---|---|---|---|
| A probe fails when a shared queue follows it, and loss of 15 % caps the layers | 35 | 2 | Probes behind a standing queue never fail, and a viewer that is not probing never yields. Episodes of delay failed probes too: 89 violators of promise 4, against 4. |
| Loss on most paths, in windows of 1 s, shows other viewers; each then keeps 25 kB in the queue | Not counted | | Only some saw the loss before the others had yielded. They then took the link. |
| Loss of all packets, smoothed; 12 kB | 0 | 8 | All probed together, and the queue cost the slow ones their second layer. |
| Random probe times; the time to yield falls with the rate | 0 | 18 | Two viewers fill a deep queue for seconds before they lose a packet. |
| With the old limits on a long queue | 8 | 0 | Those limits hold the queue at 600 to 900 ms, without the loss that would show the sharing. |
| A queue that drains under a cap and returns shows it too; no yielding while it drains | 0 | 4.0 in three replicates | In ten runs of 24, one viewer never yielded, and kept all layers. |
| **The old limits apply on a shared link too** | 0 in three replicates | 1.3 | |

That version took some downloads and plateaus of delay for viewers: 5.5 viewers fell below their half of a link, against 2.5 before, and 12 broke promise 4 under varying delay, against 4.
A queue must now stay short for 3 s, plateaus do not count, and the loss must last a second longer. That leaves 3.7 and 4, and 1.7 in the control.

The yielding is TCP Vegas's rule: equal backlogs give equal rates. It cannot be the default, since a download would take everything from it.

## What remains

- **The shares are not always equal.** The worst viewer of a run plays 1.1 to 2.3 layers on average, where an equal share holds two and nearly three. A viewer that joins a settled link sees no loss and keeps what it takes.
- The first overload of a link can still cost skips, since loss is the evidence.
- The budget is still in `link/`, beside the window and the credit in `receive/flow/`, which it does not govern.

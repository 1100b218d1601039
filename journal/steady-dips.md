# Dips in the steady period

All figures are from the simulator. A *dip* is a viewer that plays two layers below its fair layer in any chunk of a
20 s window. It is a *violator* of promise 4 from six chunks on.

## Problem

About one viewer in 20,000 broke promise 4, which is too rare to compare versions. Three changes made dips frequent:

- **Static audiences.** A generated audience without its faults and churn, steady from 15 s to 125 s, gives four windows
  per viewer in place of one, in less time.
- **A playout delay of 2 s, or distant viewers.** Both leave less time for a repair.
- **Late segments as a measure.** Segments of a layer that a viewer must not lose were counted by their age. Those
  beyond `0.9 H` are about five times as many as the dips.

| Before, static, 400 viewers | Runs | Windows | Dips | Violators | Beyond `0.9 H` |
|---|---|---|---|---|---|
| Ordinary | 19 | 30,400 | 0 | 0 | 3 |
| Playout delay of 2 s | 19 | 30,400 | 40 | 19 | 171 |
| `--distant`, without seed 139 | 18 | 28,800 | 23 | 14 | |
| `--distant`, seed 139 | 1 | 1,600 | 163 | 137 | |
| `--misbehaving`, audiences with idle uplink behind symmetric NATs | 14 | 22,400 | 8 | 8 | 10 |

## Kinds

| Kind | Episodes in 12 hard runs | With hedged requests | Cause |
|---|---|---|---|
| Late parent | 30 | 2, both on the base layer, which was not hedged yet | The stripe's lag is 0.45 to 0.65 of `H`. A lost block gets one request, to that parent, and its answer comes after the playout. |
| Change of parent | 10 | 0 | The same, for a segment between two parents. |
| The viewer's own downlink | 5 | 4 | An upgrade or a backlog fills a downlink of 1.4 to 3.4 Mbit/s. |
| Dropped top layer | 2 | 1 | A viewer that is already one layer down drops another after three or four late chunks. |
| No supplier found | In other runs | | An open viewer stays at three layers of five for over a minute. |
| Overestimated uplink | In other runs | | A distant relay with a deep token bucket grants up to ten times its rate, and sheds its children every few seconds. |

I expected evictions to be the main cause. They were not: an evicted viewer nearly always has a new parent within a round trip.

## Late parents

The cost of a parent uses the predicted lag. Behind a full uplink with large keyframes, a hop took 400 to 1,000 ms, several times
the prediction, so viewers stayed. A cost on the measured lag moved them to parents that were predicted just as badly. Most
neighbours hold such a segment long before it is due, so asking a second one is cheaper than avoiding the lag.

| The same 12 runs | Dips | Violators | Beyond `0.9 H` | Quality | Steady moves |
|---|---|---|---|---|---|
| None | 48 | 18 | 274 | 0.941 | 3.8 |
| The measured lag, at four times the lateness cost, below the top layer | 32 | 12 | 130 | 0.937 | 5.0 |
| **Hedged requests below the top layer, overdue at `0.55 H`** | 8 | 3 | 28 | 0.937 | 3.8 |
| Both | 11 | 6 | 25 | 0.937 | 5.0 |

The next rows also hedge the base layer, and include the changes against [needless moves](needless-moves.md).

| Variant | Runs | Dips | Violators |
|---|---|---|---|
| **Below the top layer** | 12 | 4 | 3 |
| Only while the downlink has room for another stripe | 12 | 5 | 3 |
| Overdue at `0.48 H` | 10 | 10 | 10 |
| Every stripe that has or needs a parent | 10 | 5 | 5 |
| Every stripe, also pulled ones | 12 | 9 | 8 |

More duplicates caused dips of their own on narrow downlinks. A viewer hedges about two segments a minute in these runs, and
0.2 in generated audiences.

Three changes to the drop of the top layer had no clear effect, and were left out:

| Change | Dips, against the control's | Note |
|---|---|---|
| Only the top layer's own segments count | 9 against 5, in 11 runs | |
| A segment counts as lost at `0.9 H`, not `0.7 H` | 5 against 8, on marginal downlinks at 2 s | 0.004 more quality, and 0.4 more switches a minute |
| A stripe with a working parent does not count | 8 against 8, likewise | |

On new seeds at 400 viewers, hedging and the other changes took 11 runs at 2 s from 32 dips and 13 violators to 5 and 1. Another 19 had 2 and 1.

## Overestimated uplinks

A missing queue raised only the rate, and did so again for each report that was already on its way. A bucket of 60 kB was therefore
learned as 8 to 20 kB, and the estimate oscillated for ever.

| One relay, 140 ms from the core, 12 seeds | Estimates within 15 % | Sheddings a minute |
|---|---|---|
| None | 0.61 | 12.7 |
| Only probes after the last rise count | 0.57 | 13.8 |
| **That, and the depth is reopened by 40 ms of the rate, at most 14 kB** | 0.87 | 3.3 |
| Without the limit of 14 kB | 0.83 | 3.4, and a fibre relay's first estimate takes 4 s, not 1.5 |

Static audiences 126 and 139 with distant viewers went from 45 violators to none, and from 0.906 to 0.946. Nine ordinary audiences of
400 changed by less than 0.001, and eight of 200 by −0.005.

## Open viewers that find no supplier

Only open viewers can use the uplink behind symmetric NATs, and only open peers and origins know those relays. A traced
viewer had 15 neighbours, nearly all its own symmetric children and parents. Its primary origin knew no relay with layer 3, while two such relays had
14 Mbit/s idle. An introducer without an affordable offer answered nothing, so the viewer's view never changed.

| Static audience 20, 200 viewers, one run each | Violators | Quality |
|---|---|---|
| None | 20 | 0.891 |
| Open neighbours are queried ten times as often | 7 | 0.899 |
| That, and relays forward the very stripes that neighbours lack | 15 | 0.881 |
| That preference, and reservations last three times as long | 18 | 0.899 |
| That preference, and a reservation starts with a third of its stripes in view | 13 | 0.893 |
| **That preference, and a referral to an open holder** | 0 | 0.910 |

With faults and 500 viewers, that audience had 4 violators before. I did not measure the referral alone. It is limited to
one offer and to open viewers, because every viewer of a scarce audience would otherwise dial a stranger each second.

## The worst audiences

Generated audience 9026 scores 0.84, and nothing here raised it. Its top layer has eight stripes and half of the rate. Only
symmetric relays have uplink left for it, and each must first import a stripe through the scarcest uplink, which the
fair share does not charge for.

| Steady, 400 viewers, Mbit/s | Symmetric | Cone | Open |
|---|---|---|---|
| Budget | 172 | 579 | 128 |
| Not granted | 43 | 34 | 6 |

About 16 of the 43 are remainders of whole stripes. Under changing capacities the open viewers hardly reach the top layer, because
forwarded stripes and reservations are lost faster than eight come together. Each of these changed the score of the six hardest
audiences by less than their noise of 0.01: earlier or longer reservations, faster or longer forwarding trials, trials of the
demanded stripe, and more predicted children. Reservations without any limit lowered three static audiences from 0.918 to 0.905.

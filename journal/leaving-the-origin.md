# Viewers that leave the origin

Figures are from the simulator unless stated. Audiences have `matchday`'s classes with NATs, and join in 25 s. A web audience has the shares of
`--web-audience`. "200,000" is 600 viewers at three origins and "1,000,000" is 1,000 at one, each origin with 10 Mbit/s and `cpu_factor` 0.01.
[Large audiences](../docs/large-audiences.md) has the rules.

## Problem
Every viewer held a session with an origin. A temporary patch charged the CPU model's costs to the first message that caused each datagram.
The table has the share of one event loop, in percent, from 50 to 60 s of seed 1, before an origin had shards. Each cell is without and with detachment, at a fixed sample of 8,192.

| Work | 200,000 native | 200,000 web | 1,000,000 native | 1,000,000 web |
|---|---|---|---|---|
| Pings, with their advertisements and reports | 5.7, 2.1 | 5.9, 2.1 | 15.5, 3.4 | 8.3, 3.9 |
| Queries | 5.1, 1.8 | 7.1, 2.6 | 18.0, 3.0 | 20.4, 6.3 |
| Signals | 1.1, 0.3 | 2.9, 0.9 | 4.3, 0.7 | 6.9, 4.1 |
| Ticks | 3.6, 1.7 | 4.0, 1.9 | 15.5, 1.9 | 6.9, 5.4 |
| Handshakes | 0, 0 | 4.9, 1.5 | 0, 0 | 0, 20.4 |
| Bids, requests, acknowledgements and the rest | 6.4, 6.2 | 8.5, 6.8 | 8.7, 4.9 | 8.6, 17.7 |
| Sending, mostly media | 11.5, 11.2 | 35.1, 30.7 | 16.4, 12.9 | 31.3, 38.1 |
| **The loop, in the last 10 s** | **33, 23** | **69, 48** | **80, 25** | **82, 93** |
| Sessions at an origin | 21,500, 8,500 | 23,300, 9,100 | 100,100, 9,700 | 43,800, 33,300 |
| Throttle | 1, 1 | 1, 1 | 10, 1 | 5, 61 |
| `quality_efficiency` | 0.996, 0.997 | 0.955, 0.954 | 0.61, 0.65 | 0.12, 0.05 |

A native viewer cost 7.7 µs a second, and a browser 12, before the throttle. The million native viewers held the loop at the throttle's limit, with no room for a failure.

The last column is a rush of 3,600 browsers a second, whose DTLS handshakes alone exceeded one loop. Viewers that never play cannot leave, so detachment does not
help there: 562 of 1,000 never had a picture without it, and 148 with it, and `check` found 494 and 71 that break promise 2. That load is for [shards](../docs/sessions.md#an-origins-threads).

## Options
| Question | Chosen | Rejected, by reasoning unless a figure is given |
|---|---|---|
| Who stays | A random sample, and whoever needs an origin | Only the needy: they are no fair sample for the counts, and no routes for the rest. One proxy for each viewer: sessions would still grow with the audience. |
| Counts | The sample, weighted | Sums up a tree: one viewer could claim any number, and every change of parent counts twice or not at all. Periodic visits: a departure shows after minutes. |
| The feed's state | Hints that at most cause a visit to an origin | Statements that origins sign: a verification per viewer and second, and the hints were enough. The freshest report wins: one false "live" would send the whole audience to the origins in a stall. |
| The clock | Neighbours' intervals within the viewer's own, which an origin has given | Chunk arrivals alone: they give only a lower bound, late by the tree's lag. An estimate with a hop count: it needs protection from loops, and bounds no lie. |
| Tokens | Checks that neighbours forward | Flooding refusals: every reload of a page is one, over 1,000 a second in a million. Checks only at visits: minutes late. |

## What failed
- **A fixed sample of 8,192.** With shards, 200,000 browsers take 40 % of the loop, so detaching them buys nothing, and it costs in a partition (below). The size now follows the load.
- **Each origin's own interval.** While the publisher was down, each followed its own count. They drifted apart, one down to 3, and 19 % of the audience returned. The interval now stays without a total.
- **Returning by one dial after 1 s.** In a partition of 14 % of a web audience with one of three origins, three viewers broke promise 3, with gaps of up to 4.5 s. A viewer that loses three quarters of its
  parents now probes all origins at once. The longest gaps of three seeds are 3.6, 2.3 and 2.1 s, against 2.4, 1.9 and 1.8 s without detachment. **One viewer of 1,800 still breaks promise 3 there,** and two do as newcomers, against none.
- **Treating open relays like the rest.** With 15 open viewers for 45 behind symmetric NATs, the origin knew one or two, and 265 of 4,000 chunks were missed, against none. Keeping open relays eight
  times as often gave 69. The mean efficiency of 16 seeds rose from 0.769 to 0.803; it is 0.767 without detachment. That seed still missed chunks in 3 of 18 replicates,
  and with 32 times in none, for about 5 to 10 more points of the loop.
- **Checks to the neighbours that claim the least distance.** One token with three keys could receive and drop them all. A viewer's own checks now go to its oldest neighbours.
- **A grace period of 5 s for a refused neighbour.** A revoked viewer that ignored the origins moved from relay to relay, and 24 of 24 still played after 45 s. With an immediate visit it was 8 of 9, and with no offers
  for an unchecked neighbour 3 of 18 after 40 s. Without detachment 4 of 9 do, which was not known.

## Failures of a million native viewers
Seed 2, without shards, with the fixed sample. The failure is at about 50 s, and the run ends at 66 s. Each cell is without and with detachment.

| Failure | Longest gap, s | Skips | Mean layers after it | Handshakes, of 1,000 viewers | Peak load |
|---|---|---|---|---|---|
| 70 % crash | 1.5, 1.4 | 0, 0 | 3.3, 4.3 | 0, 27 | 0.97, 0.32 |
| The 3 % with most descendants crash | 2.6, 1.8 | 1,328, 0 | 1.6, 4.2 | 71, 5 | 1.00, 0.40 |
| A takeover | 1.7, 1.5 | 5,000, 5,000 | 4.1, 4.2 | 0, 1 | 1.00, 0.68 |
| 5 % change their address | 1.0, 1.2 | 0, 0 | 4.3, 4.6 | 0, 49 | 0.97, 0.48 |
| 30 % are cut off for 8 s | 10.3, 9.9 | 8,810, 8,738 | 1.9, 3.0 | 263, 134 | 1.00, 0.96 |
| The origin is down for 5 s | 6.4, 6.3 | 16,303, 15,586 | 2.1, 2.0 | 443, 788 | 1.00, 1.00 |

The feared stampede is smaller than the queries that it replaces. In 200,000 browsers with shards, a crash of 70 % gave 3.5 and 3.9 layers, and one of the largest relays 3.8 and 4.1, without a skip.

## Results with shards
One run each. No viewer is silent, and promises 1 to 3 hold, except where stated.

| Run | Result |
|---|---|
| The million native viewers, seed 840001 | All play. The loop ends at 24 % with 8,600 sessions, and the mean rate at 3,985 kbit/s. The count is 924, within one standard error of 1,000. |
| The same audience with a steady period, seed 9, once all scarce relays stay | `steady_efficiency` 0.999, at a load of 34 % |
| The million of a web audience, in 25 s | All play, but 88 break promise 3, and `steady_efficiency` is **0.17** after 70 s, at a load of 75 %. This is not traced. |
| 66,000 viewers at one origin at full size, with 20 times the CPU | All play, with 66,000 sessions |
| 90,000 browsers | `quality_efficiency` 0.995, with the fixed sample |
| A restart of all origins, 93 % not relaying | 0.885; nobody detaches |
| One origin at full size, 20,000 viewers in 7 s, fixed sample | The count is 20,019, and the sessions fall to 8,600 by 25 s. No skip. |
| `--web-audience --derby`, audience 701 at 1,000 viewers | 0.82, and 0.68 behind symmetric NATs; nine viewers break promise 3. The loop stays near 50 %, so the sample is the whole audience. |

Before shards and waiting overlays, that derby scored 0.74 without detachment and 0.71 with the fixed sample, at loads of 0.72 and 0.65: the partition cost more. Detachment alone gains nothing at 200,000.

On fibre, the clocks of detached viewers were within 9 ms after 400 s, in 16 runs. With a quarter of the viewers lying, the worst error in 200 s was 45 ms, and the bound 80 ms.
Sixteen real processes with a sample of five detach, are counted, and follow a revocation and the end (`cli`'s `detachment` test). Detached Chromium pages outlasted crashes of their parents and followed a revocation, in trials that no test repeats.

## A viewer that no origin has answered
It knows neither a chunk number nor whether a broadcast runs. bfca4071 gave `/chunks` a parameter for skips without a number, and 4139e1ef removed it: as the default it would break every
client, and as an option it says no more than the phase `unreachable`.

## What still grows with the audience
Joins, viewers that have not played yet, a browser's STUN requests for each new connection, the checks of new neighbours' tokens, the ledger of tokens, and one visit per viewer in 20 minutes.

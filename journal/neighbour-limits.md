# What one neighbour may take from a relay

## Requests

A relay had one debt for all requesters. One neighbour that requested the base layer 200 times a second cut the
children from five layers to 1.4, even on an uplink of 3.5 times their need. Its answers went first, the children
dropped layers, and the freed uplink repaid the debt faster.

Mean played layers of two children, in the `overlay` tests, for floods of one base segment and of twelve:

| Option | One, 1,000 kbit/s | One, 2,500 kbit/s | Twelve, 2,500 kbit/s |
|---|---|---|---|
| None | 1.4 | 1.4 | 1.4 |
| Repeated requests join the waiting transfer, alone | 1.6 | 1.4 | not run |
| Paced declines, alone | 1.4 | 1.4 | not run |
| A debt per neighbour, repaid at the spare rate, alone | 3.7 | 1.7 | not run |
| These three | 5.0 | 3.7 to 4.7 | 3.7 |
| A debt per neighbour for what delays children, alone | 3.3 | 5.0 | 5.0 |
| **The same, with joined requests and paced declines** | 5.0 | 5.0 | 5.0 |

Repaying at the spare rate passed the original test at first, and was wrong: it kept the feedback loop, since a child
that drops a layer adds spare uplink. Now idle uplink is free, which the relay recognizes by a debt below `0.08 H`. Above
that, a neighbour has a fixed share.

A share of one base stripe for all layers was wrong too. A viewer with false parents, whose only honest holder was a full
origin, skipped up to 20 chunks a minute, because its enhancement requests used the share up. The base layer now has its
own account at twice its rate. That is also what a flood can still take: with less spare uplink, 1,000 kbit/s here, a
flood of every segment leaves the children 4.5 layers.

In that setting, one of three attacks still costs 2 or 3 skips a minute at origins of 430 and 500 kbit/s. It cost up to 6
before these limits, and its cause is unknown.

The debt per neighbour costs honest audiences nothing measurable ([figures](relay-cost.md#quality)).

## False subtree sizes

A claimed subtree entered every ancestor's delay cost as `n^0.75`, without a limit. The limit is on the weight and not on the
claim, so that `/status` still shows true large subtrees. 64 is where the value's premium already stops growing.

| Limit | Origins' share with 5 % liars, 10 × 300 viewers | Quality without liars, generated 101–105 × 1,200 |
|---|---|---|
| None | 0.073 | 0.9439 |
| 256 | 0.056 | not run |
| **64** | 0.053 | 0.9418 |

One seed makes most of the difference in quality, and the other four average −0.0003. Larger audiences were not run.
The limit has since [risen to 512](supplier-history.md#the-weight-of-a-subtree), where these figures were not measured.

## Offers in a partition

An origin offered any peer that it had heard from within 2.5 s, so just after a partition, many offers were on the far side.
An offer for the base layer now costs more for each millisecond of silence beyond 400 ms. Violators of promise 3 in
`partition-stale-offers`:

| Cost per ms | Seeds 1–20 | Seeds 21–60, after the choice | Longest gap |
|---|---|---|---|
| 0 | 2 | 17, in 7 runs | 6.7 s |
| **2** | 0 | 12, in 10 runs | 3.6 s |
| 10 | 4 | not run | 3.2 s |

It shortens the worst gaps, and does not keep the promise. The counts are too small to rank the options firmly.

## Should the base layer interrupt a transfer?

The first core let it, and tested that in `only_the_base_layer_interrupts_a_burst`. Commit `ede4c1c` restored both, and
was reverted. Ten generated audiences of 300 viewers per row, without and with interruption:

| Audiences | Quality | Skips per million | Mean longest gap |
|---|---|---|---|
| 101–110 | 0.9552, 0.9547 | 51, 41 | 1.67, 1.86 s |
| 101–110, `--near-base` | 0.8449, 0.8475 | 33, 52 | 1.62, 1.60 s |
| 201–210 | 0.9518, 0.9507 | 15, 26 | 1.63, 1.80 s |

I expected a gain on slow uplinks, where one segment takes 200 ms, and found none. That wait is short against the horizon. An
interrupted receiver also requests the missing blocks after 130 ms, which probably cancels what is left.

It was restored later, because it bounds the base layer's wait on any uplink and the longer gaps did not recur. Generated audiences
301–320 of 400 viewers scored 0.9422 without it and 0.9421 with it, with mean longest gaps of 1.67 and 1.66 s, and 28 and 14 skips per million.

## Handover and order

A lower user limit now keeps the previous shedding limit for 2 s, and asks the children beyond the new one to move. An exit
is the same case with a limit of zero, so no child has a draining state. A slower link still sheds at once.

`Bids` has a sequence number of one byte, which the connection sets. A message is ignored only if it is at most 32 numbers
behind, so that a long run of losses cannot block the later ones.

## The hostile parents' guard

At the original four origin rates, the viewer took the silent false parents only 10 times of the required 20: hysteresis kept
it at an honest supplier. The false parents now also fill both honest suppliers and claim unmet demand there, which raises
their prices. The viewer then changes its base parent 86 to 100 times, and skips nothing.

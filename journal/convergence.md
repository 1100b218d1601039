# How fast idle uplink is used

All figures are from the simulator.

## Problem

An audience that scores 0.97 once steady scores 0.80 from 10 to 20 s, and 0.85 from 20 to 30 s. In that time 10 to 15 % of the uplink is in relays' budgets and granted to nobody, and 7 to 12 % lies between
the estimates and the budgets. The idle uplink is at weak relays, which lack the top layer. It helps only once viewers move their lower layers there, and free the strong relays.

## Method

Each candidate got a switch. A run turned a random half of them on, and its partner, on the same seed, the other half. A regression on the pairs' differences gives each gain alone.
Runs have 200 viewers and `--no-origin-floor`. The first set has 34 pairs, half of them with `--web-audience`, from seeds 921000 and 921100.

| Candidate | Quality, in 0.001 (± 1.4) | Parent changes a minute (± 0.6) |
|---|---|---|
| **Admit 0.997 of the estimate, not 0.985, and 0.3 standard errors below it, not 0.6** | +6.8 | +1.0 |
| **No cost for recent changes or the parent's age in a move to a free slot** | +6.0 | +4.2 |
| Reconsider three stripes a tick | +2.4 | +2.7 |
| An open viewer always asks open neighbours | +1.4 | +0.3 |
| A move needs a gain of 200, not 450 | +1.3 | +1.0 |
| Reserve a layer with a third of its suppliers known | +1.3 | −0.8 |
| Forward a stripe after 1.5 s of idle uplink | +0.9 | −0.2 |
| Predict 20 children, not 7 | +0.3 | +0.2 |
| Reservations of 1.5 s; a lower cost of lateness | −0.2; −0.2 | +0.8; +0.6 |
| Keep a parent for 0.8 s; fewer relays pass a reserved stripe on | −1.0; −1.0 | +0.4; +0.3 |
| A new layer starts `0.5 H` back | −1.2, and 0.2 s less ramp | +0.1 |
| Twice the queries for cheaper parents; sooner after a small vacancy | −1.3; −1.6 | +0.3; −0.4 |
| Indirect demand counts 0.8 | −1.8 | −0.5 |
| A price step of 800, not 350 | −2.2 | +3.1 |
| A backoff of at most 3 s after a dropped layer | −2.8 | 0.0 |

Knowing more relays gains nothing, so discovery is not the limit. The second set has the two bold rows and the gain of 200 throughout. It has 26 pairs, half with `--web-audience --match-faults`, from seeds 922000 and 922100.

| Candidate | Quality (± 2.9) | Parent changes (± 1.2) |
|---|---|---|
| Keep a stripe for one child | +4.1 | −0.8 |
| **Only moves to a free slot need the lower gain** | +3.1 | −2.1 |
| **A price step of 170** | +2.7 | −5.2 |
| Admit 1.015 of the estimate | −3.4 | +8.8 |
| Repay a debt at 0.3 of the rate | −5.2 | +3.0 |
| A backoff of up to 16 s | −8.3 | +4.7 |

Eight further candidates were within 1.2 standard errors. Admitting more than the estimate makes a relay grant and shed in turn.

## Decision

With the four bold rows, on new seeds and 300 viewers:

| Audience | Seeds | Quality before | Gain | Parent changes a minute |
|---|---|---|---|---|
| Native | 924001 to 924006 | 0.924 | +0.007 ± 0.003, from −0.001 to +0.017 | 12.8 to 18.6 |
| `--web-audience` | 924101 to 924106 | 0.874 | +0.006 ± 0.001; behind symmetric NATs, 0.65 to 0.74 | 12.7 to 16.0 |

The regression had promised 0.013. Its best rows were chosen for being the best, so they overstate. `herd`, whose uplinks change every few seconds, then showed what the damping is for:

| A move to a free slot pays, one run each | Parent changes a minute; the limit is 20 | Quality |
|---|---|---|
| No damping | 34.3 | 0.945 |
| Half of the cost of recent changes | 27.3 | 0.945 |
| That whole cost | 21.5 | 0.944 |
| **All of the damping** | 18.8 | 0.946 |

So the core has only the step of 200, and admits 0.995 of the estimate. The two were not measured apart from the moves, except by the regressions. The undamped move is the commit
"Move an enhancement to a free slot without damping", which the next one reverts. It may pay at relays whose slot has been free for seconds, which an advertisement does not say.

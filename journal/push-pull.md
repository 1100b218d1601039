# Push and pull

All figures are from the simulator. Quality is the mean `quality_efficiency` of generated audiences of 400
viewers without the origin floor, unless stated. The rows come from different commits and from 8 to 96
development seeds, so compare only the numbers within one row. Runs of one setting differ by about 0.003.

## Problem
The first core was tuned to scenarios without NATs. On generated audiences it lost a fifth of the fair rate,
its prices decided little, and a viewer depended on one parent per stripe.

## Decision
The core was rewritten, not restructured in steps, so there is no commit with byte-identical records.

- **One unit.** A layer, a subtree, delay and price are all values. A relay's price steps on the unmet demand
  that its neighbours advertise, less its spare uplink.
- **Push under credit, and pull what is overdue.** Any holder answers a request while its uplink debt allows.
  This replaces the second base stripe and the repair rules, and it uses uplink that whole stripes strand.
- **Reserve, then upgrade.** A viewer collects the stripes of the next layer without credit, so a partial
  layer wastes no uplink.
- **A receive window** bounds the requested bytes by the downlink's queue.
- **A dial-back test** decides whether a peer is open.

| Step | Before | After |
|---|---|---|
| The first push and pull core, 200 and 300 viewers | 0.76 | 0.90 |
| Reservations, and queries at a rate that follows need | 0.910 | 0.918 |
| A second query soon after an offer with spare uplink | 0.914 | 0.918 |
| Tuning the price step, the debt limits and the margins | 0.918 | 0.927 |

## What failed

| Option | Result |
|---|---|
| Stripes that a relay receives only to forward them | 0.9255 against 0.926 |
| Limiting the debt to the real backlog plus 50 ms | Lower quality |
| Upgrading while one stripe is only pulled | No gain |
| A base premium for any viewer without an alternative | Churn when uplink is short. Only viewers behind symmetric NATs keep it. |
| An origin price floor of 2,000 in place of 900 | No gain |
| Credit for an origin's seed as soon as it is reserved | 0.916 against 0.918, and no gain against the LP |

Fractional grants were not tried.

## Damping parent changes
The target is 20 changes per viewer-minute. `herd` is at 200 viewers.

| Margin for a voluntary move | Quality | Changes in `herd` |
|---|---|---|
| 450, plus 10 per second with the parent | 0.9245 (seeds 5 to 20) | 29.5 |
| 900 | 0.9218 (seeds 5 to 20) | 22.0 |
| 1,300 | 0.914 (seeds 5 to 20) | 15.1 |
| 450, plus 100 per recent change and 25 per second | 0.918 (seeds 1 to 16) | about 13 |
| 450, plus 60 per recent change and 10 per second | 0.927 (seeds 1 to 16) | not run; 20.4 without the time term |
| 450, plus 100 per recent change and 10 per second (chosen) | 0.917 (seeds 1 to 8) | 15.0 |

Without the time term, the moves that a fault defers fall into the steady period.

## A collapsed uplink
A viewer whose parent crashes as its uplink falls to 50 kbit/s kept sending about 100 kbit/s of control
traffic, and then 15 kB of padding. Stopping padding, bare acknowledgements and advertisements to non-parents
during the recovery took the violators of promise 3 from 3 to 1 among about 365 viewers in 10 seeds. The
remaining traffic still exceeds such a link, because control messages bypass the pacer.

## A standing downlink queue
A load that only just fits never drains its queue, so a queue that stands for 1.5 s counts as an overload. At a
threshold of 150 ms, the queue that an upgrade leaves cost viewers a layer that their link held. At 400 ms, `matchday`
and `scarce` broke a promise. A duration of 4.5 s broke the collapse tests. 220 ms was chosen among some 17 settings,
several of which pass the same tests. Those tests have little margin: unrelated changes move single viewers across
the limits of promises 3 and 4.

## The range of the playout delay
300 viewers, 8 seeds, on the first version of this core.

| Delay | Quality | Runs that break a gate | Violators of promise 3 | Violators of promise 4 |
|---|---|---|---|---|
| 1 s | 0.808 | 7 | 7 | 288 |
| 1.5 s | 0.895 | 5 | 2 | 25 |
| 2 s | 0.914 | 2 | 0 | 3 |
| 3 s | 0.922 | 0 | 0 | 0 |
| 10 s | 0.907 | 3 | 3 | 3 |

A keyframe chunk of three times the mean size queues for 400 ms at each saturated hop, so three hops exceed
1 s. The minimum is now 2 s. Timeouts follow the playout delay only up to 3 s, since promise 3 does not grow
with it.

## Viewers that join at 400 kbit/s
A base segment takes 162 ms on such a link, and a backlog shrinks by a fifth of real time. Ten seeds of 100
viewers, of which 15 have that link:

| Variant | Skips after the first picture |
|---|---|
| Before | 797 |
| A window bounded by capacity, a longer request timeout, and a start with 3 chunks held | 5 |
| The same without the bound | 68 |
| The same with a start at 1 chunk | 311 |
| The same with a start at 4 chunks (chosen) | 0 |

Their first picture moves from 0.8 s to 3.0 s at p50. That of other viewers does not change.

## Unsolved
**`matchday` with 150 ms of core delay** plays 0.72 at 200 viewers, with half of the uplink idle, a lag p99 of
2.2 s and ten layer switches a minute. None of these raised it above 0.742: a round trip added to the age at
which credit expires, a lag limit from 0.42 to 0.7 of the horizon, a doubled delay cost, no damping of moves, a
later judgement of chunks, a later request for overdue segments, or no window. The cause is not known.

**Surplus uplink behind symmetric NATs.** On five of nine seeds of the LP comparison, the rate is 0.78 to 0.82 of the
optimum. In the two that were examined, layer 3 hardly flows while cone relays have a price of 0.

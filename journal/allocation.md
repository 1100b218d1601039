# Allocation

All figures are from the simulator, one seed each, at 1,000 viewers unless another size is given. A pair
such as 0.89/0.91 is `quality_efficiency` and `steady_efficiency`. Figures in one table come from one
commit; tables come from different commits, so compare only within a table.

## Problem
Turn the decomposition into a protocol whose every iterate is feasible, with control traffic that does
not depend on the audience. A flow-level model had shown that prices alone thrash, and that under
scarcity efficiency follows the share of uplink that can be granted. It had no packets, no queues and no
repairs, and sampled neighbours from the whole audience.

## Finding spare uplink
The starting design kept sessions to 16 candidates with an advertisement every 500 ms: about 20 kbit/s
each way, a third of the margin on a 400 kbit/s downlink, for a view of 16 peers (computed). We built
referral instead. Children already talk to their parents, so their advertisements ride along, and a
viewer that needs a slot asks a large relay. That sees a few hundred peers at two hops, costs nothing
while nobody needs anything, and gives every offer an introducer for hole punching. Control bytes are
0.4 to 0.8 % of all bytes. The periodic view was not built, so this is not a measured comparison.

## Separating allocation from measurement
The first full run gave 0.97 on `matchday` and 0.55 on `scarce`, where efficiency rose to 0.79 and then
collapsed. The first guess was a feedback loop between repairs and backlog. A throwaway build that gave
the peers their true capacities showed otherwise:

| Estimates | `scarce` | `tight` |
|---|---|---|
| Both measured | 0.517/0.498 | 0.680/0.679 |
| True downlink | 0.519/0.433 | |
| True uplink, 95 % granted | 0.885/0.901 | 0.974/0.995 |
| Both true | 0.888/0.903 | 0.981/0.994 |

The whole loss was one estimator fault on 40 ms queues ([link measurement](link-measurement.md)). With
it fixed, measured estimates gave 0.886/0.911 at 2,000 viewers: as good as the truth.

## Thin seeds
With nine of ten origins gone, efficiency stayed near 0.72 in the steady period, with 126 parent changes
per viewer-minute (2,000 viewers). There were two causes.

- **Repairs were a way around admission.** Viewers without a parent pulled whole layers from neighbours:
  520,000 requests in 10 s. Segments for non-children now have a rate limit.
- **"A lower layer always outbids a higher one" destroys seeds.** Leaves of low layers took the origin's
  slots from the few roots of the top layer, whose trees then hit the depth limit. In the dual, an edge is
  worth the sum over its subtree, so the rank now adds 36 per doubling. The base layer keeps absolute priority.

These two, with parents offering their own parent and largest children, were one change: steady
efficiency went to 0.999 with 0.06 parent changes. They were not measured apart.

## Where the points go in `scarce`
At 0.886 (2,000 viewers), as shares of true uplink: fragments below one stripe 7.6 %, headroom 5.3 %,
underestimates 1.5 %, idle 0.7 %, control 0.8 %, less 2.8 % sent beyond the grants.

| Change | Before | After | Kept |
|---|---|---|---|
| No 3 % reserve at relays for viewers that lost a parent; origin reserve 5 % to 2 % | 0.885/0.903 | 0.893/0.921 | Yes, with 3 % at origins. Switches rose from 0.97 to 1.21 a minute. |
| Grant 99 % of the estimate less half a standard error, not 97 % less one | 0.900/0.924 | 0.916/0.944 | As 98.5 % and 0.6. |
| Best fit: a small stripe pays no price where it fills a fragment, and prices count fourfold | 0.881/0.900 | 0.880/0.903 | No: 2.5 steady parent changes a minute against 0.4. We had expected 2.5 points. |
| Shorter upgrade backoff, more queries, no spare offer required | 0.900/0.924 | 0.900/0.924 | No |
| Enhancement repairs for non-children may displace higher layers | 0.900/0.924 | 0.899/0.926 | No |
| Weaker concentration on preferred stripes (150 ms, not 400) | 0.900/0.924 | 0.903/0.927 | No: base gap p99 in `herd` rose from 1.21 to 1.41 s. |
| Half the move margin | 0.900/0.924 | 0.902/0.929 | No: 19.5 parent changes a minute in `herd`. |
| Cheaper origins | 0.900/0.924 | 0.894/0.913 | No |

Fragments remain the largest loss. Halving them needs smaller stripes, whose manifests cost most of the
gain (computed: 1.1 points gained, 0.7 lost at 240 kbit/s), or two parents per stripe, which was not built.

## Prices that hurt
At first a viewer also refused to upgrade while its own price was above the layer's value. In `herd` that
gave 0.892, against 0.915 with prices off: after capacity returned, the price stayed up while neighbours
were still climbing. Only the suppliers' prices count now, as the decomposition says, and `herd` gave 0.917.

## What each mechanism gains alone
Commit `12ac076`, seed 101, `tollbridge simulate --disable`. Each cell is `quality_efficiency`, and parent
changes per viewer-minute.

| Turned off | `tight` | `scarce` | `herd` |
|---|---|---|---|
| Nothing | 0.986, 11 | 0.915, 12 | 0.930, 18 |
| Prices | 0.985, 11 | 0.909, 12 | 0.925, 18 |
| Admission | 0.937, 42 | 0.455, 237, and promise 4 breaks | 0.715, 127 |
| Damping | 0.984, 197 | 0.825, 250 | 0.855, 388 |
| Insertion | 0.982, 10 | 0.911, 9 | 0.913, 16 |

Admission is what keeps every iterate feasible, and damping is what keeps it still. Prices gain half a point at
most, which is little more than the spread between seeds (0.2 to 0.4). We had expected more. The auction's ranks
already order the bids at each relay, so the price adds only the steering of bids toward cheaper relays.

## Layer switches in `herd`: missed
`herd` removes and restores 40 % of the uplink four times, so the fair layer itself changes about four
times a minute, and viewers that follow it make five switches against a target of two.

| Policy | `quality_efficiency` | Switches per minute | Convergence, s |
|---|---|---|---|
| Follow the capacity (kept) | 0.92 | 5.1 | 0 |
| Upgrade backoff of 2 to 12 s, not 0.5 to 4 (an earlier commit: 0.892 and 5.0 without) | 0.872 | 4.8 | 6 |
| Give a starved layer up after 1.2 s, not 2 | 0.922 | 4.9 | 0 |
| A layer lost within 15 s of gaining it is left for 25 s | 0.840 | 4.1 | 9 |
| The same for 45 s | 0.794 | 3.4 | 30, and promise 4 breaks |

No policy reaches two switches before it breaks the efficiency target and a promise, so we keep the efficiency.
[Faster recovery](side-by-side-mesh-pull.md#adopting-what-makes-it-win) later removed a tenth of the switches.

## Switches and parent changes in `relay-loss`
At `797b8d3`, `relay-loss` missed both targets at 40,000 viewers, with 2.28 switches and 20.6 parent changes a minute.

Some switches came from playout, not from allocation. It added a layer whose segments were still buffered after the
viewer had released it, and dropped it again within seconds. Without those (`71a80ae`), 400 viewers made 1.74 switches,
not 2.21. `8b69b5f` also adds the top layer only once a third of the playout delay is buffered.

Of the parent changes, 29 % were preemptions, 24 % sheddings, 20 % voluntary moves and 11 % silent parents. A voluntary
move that preempts a child causes a second change. With 8,000 viewers and seed 7:

| Rules | Switches | Parent changes | Kept |
|---|---|---|---|
| The playout rule | 1.90 | 19.97 | Yes |
| That, and a voluntary enhancement move preempts nobody | 1.86 | 19.18 | Yes |
| That, and 1.3 times the margin for such a move | 1.96 | 18.52 | Yes, as 1.25 |
| That, and a shorter lifetime of candidates | 2.03 | 18.61 | No: more origin traffic |

Together the kept rules cost up to 0.4 points of `quality_efficiency` in `scarce`, `herd` and `relay-loss`. `herd` fell
from 4.9 to 4.2 switches, and `marginal-downlinks` from 8.4 to 4.5.

# The ramp after a join

All figures are from the simulator, at 150 viewers with `--no-origin-floor`, one run per seed, and without chunk masks. *Share* is the played part of the fair
layer's rate in a viewer's first 10 s. Times are in seconds from its start, as p50/p90.

## Problem

Half of the viewers need over 5 s to reach their fair layer. The [quality accounting](studies/quality-accounting.md) cut a second from that with eight
rules that apply during a viewer's first 10 s. The aim was to keep their gain without that special case.

## Each rule alone

Seeds 991001 to 991012, cut to 36 s with only their joins, so that the rush weighs most. The standard error of a change in quality is about 0.005.
*Slow start* replaces the 10 s: it lasts until the viewer first loses a layer or a reservation.

| Change | Applies | Quality | Share | Within one layer | Fair layer |
|---|---|---|---|---|---|
| None, with two streams of random numbers | | 0.864, 0.876 | 0.508, 0.508 | 3.9/6.3, 4.0/6.3 | 5.5/14.4, 5.6/14.0 |
| The next layer at each grant | Slow start | 0.871 | 0.522 | 3.8/6.4 | 5.3/13.8 |
| All layers allowed on an unmeasured downlink | Always | 0.866 | 0.497 | 4.0/6.3 | 5.8/13.8 |
| A reservation without enough offers | Slow start | 0.871 | 0.513 | 4.0/6.4 | 5.4/14.8 |
| Queries at 0.3 of the interval, and one more offer | Slow start | 0.878 | 0.521 | 4.0/6.0 | 5.4/12.6 |
| A new stripe is advertised at once | Slow start | 0.885 | 0.529 | 3.9/5.8 | 5.2/12.4 |
| A backlog: a new layer starts up to `0.75 H` back | Slow start | 0.857 | 0.562 | 3.0/5.6 | 5.4/15.5 |
| That, and the live chunk without room for it | Slow start | 0.858 | 0.548 | 3.0/5.8 | 5.7/15.2 |
| All of them | Slow start | 0.867 | 0.607 | 2.7/4.9 | 4.8/12.0 |
| An opened stripe is announced | Always | 0.888 | 0.521 | 3.9/5.6 | 5.2/13.3 |
| **That, and the next layer at each grant** | Always | 0.886 | 0.546 | 3.7/5.7 | 4.8/12.9 |
| Those, and a backlog of `0.6 H` | Always | 0.870 | 0.566 | 3.1/5.2 | 5.0/13.6 |
| Announcements, and a backlog if the holders have 1 or 3 times the layer's rate idle | Always | 0.880, 0.882 | 0.547, 0.549 | 3.4/5.7, 3.6/5.6 | 5.3/14.0, 5.0/12.3 |

The backlog is most of the study's gain, and in a rush it is a transfer. The joiner gains about 0.25 s of its fair rate, which `quality_efficiency` does not
score, and the others lose about as much.

## Decision

The core has the bold row, which needs no notion of joining: `f89a0b6` and `803044e`. The announcement extends that of a recovered base layer to every
stripe. Faster queries raise control traffic by a sixth, and the other rules gain too little for a state of their own.

Whole runs on new seeds, from 991201:

| Audience; seeds | Version | Quality | Share | Within one layer | Fair layer | P3; P4 |
|---|---|---|---|---|---|---|
| Plain; 12 | Before | 0.926 | 0.499 | 4.0/6.9 | 5.5/15.3 | 0; 0 |
| | **After** | 0.927 | 0.524 | 3.8/6.3 | 5.0/14.0 | 0; 0 |
| | With a backlog on idle uplink | 0.926 | 0.558 | 3.5/5.7 | 4.7/13.3 | 0; 0 |
| `--match-faults`; 8 | Before | 0.888 | 0.412 | 4.4/8.7 | 7.6/15.4 | 0; 0 |
| | **After** | 0.894 | 0.452 | 4.1/7.7 | 6.7/14.3 | 0; 0 |
| | With a backlog on idle uplink | 0.894 | 0.477 | 3.8/7.3 | 6.3/14.5 | 0; 0 |
| `--real-links`; 8 | Before | 0.838 | 0.440 | 4.3/8.5 | 6.6/20.4 | 6; 0 |
| | **After** | 0.840 | 0.474 | 4.0/7.1 | 6.0/18.3 | 8; 0 |

Two of the plain seeds have a few skips after the change, 15 per million in the mean, and none before. They are untraced.

## The backlog is not in the core

It is commit `aa15655`, which the next one reverts. It passed 42 workloads of the gate, and fails a unit test's overlay more often. There, two viewers share an origin that
is limited to 1.9 Mbit/s (`viewer_with_both_transports_connects_to_one_without_udp`), and the second can stay one layer short for 40 s:

| Version | Stuck runs, over the peers' random seeds |
|---|---|
| Before | 0 of 40 |
| The core | 1 of 60 |
| With the backlog | 3 of 40 |

These counts alone are not significant, but the traces differ in kind. The first viewer now adds its layers within 2 s, and the origin's budget then falls below its grants,
as it does under a debt. In a stuck run it stays there, and the second viewer never moves its upper stripes to the first. Why the debt sustains itself is untraced.
A backlog needs a byte budget at the supplier first.

## The download test

The study's rules broke `fast_viewer_keeps_all_layers_beside_a_download_at_100_ms_of_round_trip` on one seed. The unchanged core fails it too: in 2 of the
baseline's first 13 replicates, and for 4 of 46 other streams of random numbers. With a prototype of the two changes, 9 of 43 fail (p = 0.14, Fisher's exact test).
That neither shows nor excludes an effect. The single failures are untraced.

## What remains

The median is 5.0 s, against a least time of 1 s. A new layer starts about 1 s back, waits for a keyframe, and plays 3 s after that keyframe's publication.
Only a backlog shortens that. The p90 is the rush's wait for uplink.

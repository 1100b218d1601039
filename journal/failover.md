# Failover and the rare failures

Figures are from the simulator. [Base protection](base-protection.md) compares standby parents,
neighbour repair and two base stripes; this entry is about the gates, which allow no violator among
40,000 viewers.

## Method
A 40,000-viewer run takes 20 to 30 minutes on 8 cores and shows a handful of violators. We used it to
find the kinds, then wrote small scenarios in which that kind of viewer is common: 80 % of 2,000 viewers
with a downlink within 6 % of a layer's rate, or 40 % cut to 400 kbit/s. Each ran in a minute.

## The child pulls the backlog
A new parent could push everything since the child's last chunk. At 30 Mbit/s into a 400 kbit/s
downlink, that overflows any queue. So a parent pushes only new segments, and the child requests the
rest, two at a time. It costs one round trip, and made joining, upgrading, parent changes and repair one
mechanism.

## Partitions
With a third of the audience cut off, nearly every base path crosses the cut, and every neighbour is as
stalled as the viewer. At first only a viewer with a dead parent dialled other origins: p99 gap 1.68 s
(2,000 viewers). Now any viewer whose base layer stalls pings its origin, dials the others if it gets no
answer in 190 ms, and fetches from the first that answers: 1.11 s. The same ping tells it when the
publisher has stopped, so that 40,000 viewers do not look for parents at once.

## A downlink within 2 % of the subscribed rate
All eight steady violators of the first full `matchday` run had such a link. The estimator saw no certain
deficit, the queue filled over many seconds, and tail drop then hit every layer, with repairs adding to it.
The fix does not measure anything: loss behind a long queue releases the top layer, and the top layer's
repairs wait for those below. The dense scenario then had no violator among 3,200 such viewers.

## A collapse to 400 kbit/s
The first full `home-networks` run broke promise 3 for 24 viewers. In the dense scenario:

| Step | Violators per 800 collapses |
|---|---|
| Repeat the release three times; send no request that cannot beat the deadline | more than 3 (two runs, not counted exactly) |
| Keep the queue delay between observations; release all children | 1.4 (seven runs) |
| After a collapse, assume a 1.2 s queue for 1.8 s; no second request to an origin | 0.4 (ten runs) |

A packet trace showed what we had guessed wrong. The queue is full within 130 ms, but its delay is only
visible as old packets leave. In between, the viewer concluded that its parent was dead, bid at three
others and asked four for the same segment. All of them answered, into the same queue. Doing nothing is
the fastest recovery.

Of the last four violators, one had climbed three layers on a 400 kbit/s link through a token bucket and a
deep queue, so a viewer now climbs slowly for 30 s after a collapse. One had a queue of over 3 s, because
the link model kept packets that were already waiting when the rate fell. The scenario format limits the
queue to 1,500 ms at the current rate, so the model was wrong and now drops the excess.

## Whose queue is it?
With one parent, that parent's queue or false clock looks like the viewer's own downlink, and the viewer
then excused a failing parent. A prompt pong from an origin settles it.

## Symmetric NATs
A viewer learns its NAT type from two neighbours' views of its port. A symmetric one that had reached only
its origin took itself for a cone, and bid for 20 s at peers that it could never reach. A failed
connection now makes it dial a second origin.

## Too little uplink for the base layer
| Step (2,000 viewers, or 1,000 with 620 slots) | Steady viewers | Intermittent |
|---|---|---|
| Refused viewers live on repairs from neighbours (2,000) | 385 | 830 |
| No repairs once refused; catching up is bounded by the backlog (2,000) | 340 | 12 |
| A refused viewer measures its uplink and may adopt a leaf (1,000) | 342 | 377 |
| A low downlink estimate limits relaying only if a ping confirms it (1,000) | 579 | 16 |

The second step was stable but left the strong uplinks outside. The third let them in, and exposed a
limit meant for thin downlinks that had been shedding whole fiber relays.

## Random fault schedules
SEARCH

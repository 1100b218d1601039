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

## Stripes that vanish with their origin
With nine of ten origins gone (4,000 viewers), efficiency stayed at 0.694, and 0.625 when steady. The last
origin had given every slot to large subtrees of low layers, so some top stripes had no root at all, and no
upgrade outranks such a subtree. A few seeds per stripe that rank does not decide gave 0.936 and 0.999.

## One viewer in 40,000
Of the first 24 full runs, three had one steady violator each: a 4G viewer whose downlink was about 2 %
below the top layer, and which lost two layers when it tried that layer. Four rules came from their traces.
They were checked together, by the next full runs, and not measured apart.

- One doubtful measurement of the downlink costs one layer at most, unless the mean received rate agrees.
- A queue of over 450 ms releases the top layer, even without loss.
- A layer that a confirmed estimate misses by less than 15 % is not tried.
- No queue is believed to be longer than the age of the newest segment.

## A large relay's own link collapses
Random collapses mostly hit leaves. Collapsing the busiest relays was a hundred times worse.
`downlink-collapse` and `uplink-collapse` at 200 viewers have 90 collapses a run; the tables count the
violators of promise 3 in 64 runs. Counts of this size vary by about their square root.

**Downlink, to 400 kbit/s.** A packet trace showed base segments arriving with four of their seven blocks, for
seconds. A hundred former children kept sending renewals, requests and introductions, more than the
50 kbit/s of margin, so the queue never drained and cut the tail off every burst.

| Step, each on top of the last kept one | Violators | Kept |
|---|---|---|
| Before | 161 | |
| An idle gap ends the assumed queue; bids prefer an origin; one bid at a time (each alone) | 149; 142; 175 | No |
| Close the sessions to all viewers but parents and standbys | 98 | Yes |
| Late control packets count as evidence of the queue, which halves the time to detection | 63 | Yes; it costs 0.003 of efficiency in `home-networks` |
| Withdraw the advertisement at once, and avoid a supplier that closed the session | 36 | Yes |
| Close new inbound sessions | 38 | No |
| The parent omits three base chunks (39 without the two rows above; 47 with five chunks) | 16 to 24 | Yes |

Omitting chunks lowered the skip ratio too, from 0.0082 to 0.0076: those chunks were lost anyway.

**Uplink, to 100 kbit/s.** The viewer stopped its media but sent 130 to 400 kbit/s of control. It unblocked at
the first base segment, with an estimate 30 times too high, and filled the queue again.

| Step | Violators | Kept |
|---|---|---|
| Before | 104 | |
| Remember overdue reports for 1 s | 80 | Yes |
| Stay blocked until a pong is prompt | 25 | Yes |
| Also assume a 1.2 s queue for timeouts; also restart the estimate at 200 kbit/s; also forget the children | 39; 30; 58 | No |
| An idle downlink refutes its queue: late neighbours had looked like a collapse | 16 to 19, from 26 | Yes |
| Ask an origin first, and keep three bids in parallel (per 96 runs; 27 and 19 for each alone) | 10 | Yes |

We had expected longer timeouts to help, as on the downlink. It does not: a full uplink drops most packets, so more
attempts win.

## Two more in 24 full runs
At commit `12ac076`, two of the 24 runs at 40,000 viewers had one violator each. A second run with the same seed,
logging only that peer, showed both causes.

- **`home-networks`, seed 102: a gap of 3.26 s.** The downlink collapsed just as a new child sent 47 kB of padding.
  The first packet of a new path has no baseline, so it looked punctual and reset the detector, and the padding then
  filled the link for a second.
- **`scarce`, seed 102: two layers down for 3 s.** A busy period on a 4.4 Mbit/s downlink was followed by a burst from
  one parent with a 786 kbit/s uplink. That read as a collapse, which bypassed the limit of one layer.

Commit `60fe412` added a rule for each. At 40,000 viewers `scarce` (three seeds) and `home-networks` (two) were then
clean, but `scarce` fell from 0.912 to 0.900 and `herd` had two steady violators. `scarce` at 500 viewers, with the mean
of ten seeds, separated the rules:

| Rules | Efficiency | Switches per minute | Kept |
|---|---|---|---|
| Neither | 0.911 | 1.11 | |
| Above 520 kbit/s, a collapse must also show a long queue | 0.911 | 1.11 | Yes |
| That, and a new path cannot refute a queue of 70 ms or more | 0.904 | 1.29 | No |

Any change gives every seed a new trajectory, so a clean rerun of one seed proves little. Each cause needs a small scenario
in which it is common.

## What else fills a collapsed link
Our traces had shown only packets within a session. With the others included, and summed per 100 ms, most remaining
violators had one of three causes:

- **Padding.** A child's train filled the queue for 1.5 s. The detector saw no block in that time, and the viewer bid for
  all 16 stripes again. Now any packet counts once no punctual one has arrived for 220 ms.
- **Handshakes.** Offers of a large relay circulate for 3 s. Their initiations took over 100 kbit/s of a 400 kbit/s downlink,
  and the responses filled a 100 kbit/s uplink. The two need opposite reactions: a refusal stops the retransmissions, and
  silence spares the uplink.
- **Several base parents.** Bids timed out in the viewer's own queue, and all were granted. Three copies shared the link,
  and no segment arrived whole.

Violators in 64 runs of 200 viewers. Differences below about twice the square root of a count are noise, so several rules
were kept for their traces and their joint effect.

| `downlink-collapse` | Violators | Kept |
|---|---|---|
| Before | 29 | |
| Alone: padding counts; withdraw the base bids and prefer an origin | 21; 35 | Yes |
| Alone: ignore handshakes; fetch no old chunk | 22; 34 | No |
| The kept rules, and no padding from a thin downlink | 19 | Yes |
| That, and refuse handshakes | 13 | Yes |
| That, and one of: a new parent omits three chunks too; offers do not override an unanswered bid or handshake | 5; 5 | Yes, but not for handshakes |
| That, and request no whole segment behind the queue | 11, with 14 % more skips | No |
| All kept rules, on other seeds | 7 | |
| That, and large relays omit up to six chunks | 5, with more gaps above 2.5 s | No |
| That, and relieve a link that proves thin only later; count a base layer without a parent as load | 3 | Yes |
| Commit `72448ba`, on a third set of seeds | 9 | |

| `uplink-collapse` | Violators | Kept |
|---|---|---|
| Before | 12 | |
| Alone: ignore handshakes; prefer an origin after 900 ms; pause media while a pong is overdue | 1; 7; 10 | Yes |
| Alone: one burst per 250 ms, not 100 ms, while no report arrives | 17 | No |
| The kept rules, and no padding while blocked | 4, with twice the skips | No |
| Commit `72448ba`, on other seeds | 0 | |

With random collapses in the `home-networks` audience, 15,360 collapses had two gaps of about 3.5 s before, and none above
2.8 s after. `scarce` and `herd` moved by 0.001 at most (32 seeds of 300 viewers).

A review by a model that had not written the first version, `14d4ee3`, found that two slow children's padding marked an
origin's downlink as congested, that a forged offer could exclude an honest peer through a failed handshake, and that a
distant relay paused its media during any outage. `72448ba` corrects these.

## A queue that stands below the limit
At `72448ba`, `herd` with seed 102 had one steady violator, a 4G viewer with 4,825 kbit/s. `marginal-downlinks` has 160 such
viewers in 200. They kept five layers behind a queue just below the limit of 450 ms, where a repair takes 400 to 800 ms. One
lost repair or parent then cost a low layer. The table counts viewers that fell three layers below the marginal one for
four chunks in a row, in 32 runs.

| Rule that releases the top layer | Viewers | Switches per minute | Kept |
|---|---|---|---|
| Before | 67 | 7.9 | |
| The queue stays above 200 ms for 1.5 s | 7 | 8.0 | Yes |
| The same at 130 ms | 1 | 9.5 | No |
| A lower layer is 1.4 s behind, and the queue is above 150 ms | 0 | 7.8 | Yes |
| Both kept rules, on other seeds | 1 | 8.4 | |

`scarce` and `herd` did not change. One of these runs showed another fault, which is open and not traced: a fiber viewer
stayed at three layers for 40 s after it joined. The delay matches that of a trial against a confirmed estimate.

## Random fault schedules
`tollbridge search` found what the named scenarios did not. The first 1,000 schedules had 38 failures, then
16 and 7 as the fixes above went in. On 3,000 schedules, commit `77c0eef` had 33, all of promise 3. Three
faults came from reading them:

- **An origin cut off from all its children** took the missing reports for a collapse of its uplink. It then
  admitted nobody, so no media went out that could end the silence. Control packets now ask for reports too.
- **After a long partition**, a viewer kept sending on a session that the origin had ended, for up to 15 s. It
  now replaces one that has been silent for 3.5 s.
- **A slow search stayed slow** after the viewer had reached an origin again, and spent its one bid at a time on
  stale offers. Reaching an origin now restarts the rescue.

With these and the first collapse rules, 14 to 19 of the 3,000 failed, depending on the commit. Two drafts of the rules for
padding, handshakes and bids had 11 and 8, against 17 just before. Nearly all that remain
have the viewer's own link collapse while its parent fails too. A bid then waits 1.5 s in the queue, which
leaves no time for a second attempt. Releasing further layers while the base layer is starved changed nothing
(17 against 16).

## Large relays whose downlink collapses
At 1,000 viewers, `downlink-collapse` still broke promise 3 for about seven viewers a run. They were large relays without
a NAT. Their offers kept circulating, and each bidder sent four handshake initiations, which together filled 400 kbit/s.
The relay cannot stop inbound traffic, so the rule had to be at the bidders.

| Initiations per enhancement bid at an open relay | Violators | Kept |
|---|---|---|
| Four, as before | 54 in 8 runs | |
| Four, and a shorter lifetime of offers | 22 to 26 | No |
| Two | 16 | No |
| One (`8a44878`) | 0 in 6 runs | Yes |
| One, at `44a4f18` on ten other seeds | 1, with 3.7 s | |

## A parent that fails behind a collapsed link
`uplink-double-fault` and `downlink-double-fault` make the search's commonest failure frequent. In 32 runs of 200 viewers,
their violators fell from 56 to 9 and from 7 to 1 between `797b8d3` and `3950c60`. The rules were measured together:

- A leaf gets few reports, so it did not notice a full uplink. Pushed stripes without any answer now show it.
- On a thin downlink, answers waited behind base blocks, and each retry added another copy to that queue. The viewer
  now waits while blocks arrive.
- A renewal released a base grant that was still in the queue. It now keeps the expired base bids.

One fetch at a time on a thin link, slower dialling of origins, blocking on the uplink's queue delay or an overdue pong
alone, and a cost for old offers gained nothing.

**The search did not improve**: 9 of 3,000 schedules failed before, 4 on a draft and 10 at `3950c60`. We took the draft's 4
for a gain, but it is within the noise. The gaps last 3.1 to 4.3 s. In these schedules both of a viewer's links collapse,
or a large relay's uplink collapses behind a slow parent, or a partition leaves one full origin and stale offers. In
schedule 947, no origin runs on the viewer's side of a partition, yet the reference scorer counts the viewer as eligible.

## A parent that omits every second base segment
A model that reviewed `3950c60` built a parent that delivers the odd base chunks, and one false block of each even chunk
every 100 ms. The odd chunks kept it from counting as failing. Its time limit for a segment restarted whenever it became
the repair's source again, so no other neighbour was ever asked. The table counts skipped chunks in three runs of
300 viewers, where the 2 % with the most descendants do this for 24 s.

| | Blocks only | `Unavailable` before each block |
|---|---|---|
| `3950c60` | 3,717 to 4,722 | 3,829 to 4,959 |
| `44a4f18`: the limit counts from a sender's first block, and an omitted segment is urgent | 5 to 10 | 0 to 6 |

Omitting only keyframes or three chunks in four, or starting the false blocks late, costs 0 to 14. A first draft timed
only a segment's first sender, and the new test in `hostile_neighbour.rs` showed 27 skips through a second one. We did not
make the child leave such a parent: an honest relay below it has the same gaps, so its whole subtree would move.

On ten seeds of `origin-loss`, the draft seemed to cost 2 points of `quality_efficiency` (0.893 against 0.913), and so did
each of its two rules alone. On 16 new seeds the means were 0.903 and 0.907, with a standard deviation of 0.017 per run.
A cost of up to a point there is not excluded.

The same review found that the loss of nine origins can look like a collapse of a viewer's own uplink: 6 viewers in six
runs of 300 dropped their children and their higher layers, without a base skip. A grant now counts as an answer, which
covers one of the six. The others remain.

## The base gap p99 in `herd`: missed by 0.1 ms
At `44a4f18`, seed 101 has 1.5001 s against a target of 1.5; `3950c60` had 1.489 on that seed. About 820 of its gaps above
1.4 s belong to relays whose own uplink has just fallen from 50 to 2 Mbit/s. That turns a queue of 40 ms into one of 1 s,
which any request or bid has to pass. These gaps cluster at 1.5 s and affect over 1 % of the viewers, so the percentile lies
inside the cluster. Four runs of the first 64 s, with 1,500 viewers:

| Change | Gaps above 1.3 s | Above 1.5 s |
|---|---|---|
| None | 263 | 229 |
| A base segment's sender gets 500 ms | 244 | 224 |
| Base requests are repeated without waiting for the uplink's queue | 245 | 220 |
| No grace for a parent whose segment is arriving | 260 | 220 |
| Media pauses at a silent or queued uplink, not only at an overdue pong | 264 | 233 |
| Neighbours are asked after 400 ms, not 500 | 255 | 210 |

None moves the cluster, so none is kept.

# Joining on a slow downlink

All figures are from the simulator. A run has about 15 viewers at 400 kbit/s, and fails if one of them waits 4 s for its
first picture or skips after it.

## Problem
Every run failed. The first picture took up to 8.2 s.

The limit is feasible. A keyframe is published within 1 s of any join and is due 3 s later, and the base layer takes about 340 of
the 400 kbit/s. But a viewer learns its rate only 0.7 s after its first request, so it may be 1.3 s behind by then, and gains
0.15 s per second. Its queue holds 12.5 kB, against segments of 8 kB and keyframes of 12 kB. The traces showed four causes:

1. Partly lost segments of an abandoned backlog held the window for 1 s, while the link was idle.
2. The window of a base layer without credit was never below 10 kB, and repairs did not count toward it. Every second segment lost
   blocks, and their repairs were lost behind the next segments, up to five times.
3. Credit was given while no holder could be asked. The parent then pushed the backlog in one burst.
4. With one request at a time, a cheap holder with a slow uplink halved the rate.

## Options
Rows are cumulative unless they say otherwise. Seeds differ between rows, and differences below 5 points are noise.

| Change | Failing runs |
|---|---|
| None | 12 of 12 |
| Free the window of abandoned segments | 6 of 12 |
| Start with the chunks after the join if no keyframe is recent, and keep a keyframe whose chunks are held | 19 of 48 |
| Count repairs, with 6.5 kB of window and four chunks to start, **at every viewer and at any time** | 3 of 96 |
| The same only on a slow downlink before its first credit, with the receive window in place of 6.5 kB | 6 of 96 |
| That without counting repairs | 9 of 96 |
| That with six chunks to start, as before | 16 of 96 |
| The row of 6 with a holder's response time weighted eight times | 1 of 96 |
| **Withdraw credit when the downlink turns out slow, and apply all this until the next credit** | 2 of 56 |

The general rule was simpler, and failed 8 of 180 fault schedules with minimum links, against 2 of 200. It also delayed every first
picture by 0.12 s. A window of 3 kB left the link idle, and 27 of 32 runs failed. Holding back new requests for a segment's third request gained nothing.

I also tried to request segments in parts of four blocks. That trial is void: its condition was a window below 10 kB, which the minimum of
cause 2 prevented. It remains the way to keep a keyframe from overflowing the queue by itself.

The catch-up first had no time limit. Below a parent with a lag of 0.8 s it never ended, and `crash_keeps_promise_3_on_400_kbps_downlinks`
failed on 7 of 15 seeds. It now ends after 6 s, and does not apply while the base layer is silent. Taking its own queue for cross traffic, which restores credit, failed a third of the runs, so a catch-up ignores that.

## A backlog that outlasts the catch-up
In `crash_keeps_promise_3_on_400_kbps_downlinks`, a viewer was still 2 s behind at the catch-up's deadline. It then preferred a holder that took
0.3 to 0.45 s per segment, fell 2.8 s behind, and skipped. In `1a873dc`, the preference for fast holders lasts until the next base credit.

| 14 seeds, 280 slow viewers each | Gaps above 2, 2.5 and 3 s |
|---|---|
| Before | 28, 9, 1 |
| The preference lasts until credit | 14, 5, 0 |
| That, and a holder's measured idle time counts against it | 16, 4, 1 |

With that preference, fixed seed 8 fails both tests: the mean inflow is 382 kbit/s against a limit of 380, and one slow viewer skips a chunk.

Hedging an unanswered request gained nothing on four seeds. Freeing its window after one segment's transfer time failed
`slow_viewer_skips_nothing_after_its_first_picture` on 12 to 17 of 40 seeds, against 8 with a catch-up without a deadline.

That test also has another cause. At 400 kbit/s, a packet's own 25 ms count as a queue, so the estimate "before the queue" stays at
the initial 8 Mbit/s. A false detection of cross traffic then sets the estimate to 4 Mbit/s, and the viewer adds a layer. Ignoring that transfer
time left 5 of 40 new seeds failing, but one of that test's fixed seeds and two of the first test's then failed (`abf3ab2`).

**Neither change is in the core.** Together with the [bound on the estimate's error](delay-variation.md#an-error-that-grows-without-bound) they passed every
fault test, but that bound was taken out. About one new seed in six still fails the crash test.

## A burst after the join
12 of 66 new seeds then failed, mostly by [false cross traffic](false-queue-evidence.md#idle-time-that-passed-for-another-flow). In the other traces, a parent sent its
backlog in one burst, and every segment lost blocks. The pushes went on and left 15 % of the link to the repairs, which overflowed the queue again.
Two pauses of the 12 busiest relays, of 0.6 s each, make that frequent:

| Change | Viewers of 631 that skip |
|---|---|
| None | 29 |
| Repairs count toward the window | 21 |
| **Three partial base segments start a catch-up** | 0 |
| Both | 2 |
| Both, from five segments | 3 |

## What remains

A viewer that joins in the first 10 ms of a broadcast must play chunk 0, since the next keyframe is due 4 s after the start. It hears
of the feed only at its next ping, 0.8 s in.

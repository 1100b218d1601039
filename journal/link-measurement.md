# Link measurement

## Problem

Under scarcity, efficiency follows the share of the true uplink that relays can grant. The design's
starting point held media for a train every 400 ms and took the slope of the reported arrivals. Its
own study gave a median of 0.94 of the truth with admission at 0.85 of that, which is about 0.80, and
1.05 to 1.15 with a p95 of 1.35 to 1.5 on token buckets. Cable, which has a 30 kB bucket, supplies
35 % of the uplink in `scarce`. Feedback on every packet cost 36 kbit/s a viewer. We did not build
that design; these figures are the study's.

All other figures are measured: "harness" is `tollbridge-netem`'s `link_measurement` test, and
"simulator" is the whole overlay. Most steps changed several things at once, and are listed that way;
there is no ablation of the final code. The harness was tuned on seeds from 100, and the manual's
tables use seeds from 1,000.

## Choice: fit a model instead of taking samples

A token bucket is a plain queue whose first `depth` bytes are invisible. The sender knows what it
sent, so any pair of rate and depth predicts every delay, and two delays per report are enough.
Censored bursts, bucket depth and idle periods need no special cases, and the width of the posterior
gives the admission margin. The first version had, on constant links in the harness, a median
estimate of 1.002 to 1.008 and a budget of 0.96 in all four classes, at 8 to 47 reports a second.

We considered a particle filter (reports arrive out of order, and sampling noise would shake the
budget) and an extended Kalman filter (the likelihood is flat on one side), and built neither.

Tracking was easy. Nearly all later work went into states that confirm themselves.

## What failed on the uplink

| Symptom | Cause | Change | Result |
|---|---|---|---|
| Cable stayed at half its rate after a doubling; 71 % of estimates within 15 % (harness) | At the old rate the bucket hid every burst | Hold enhancements when no queue was reported; pad if that is not enough; widen the rate upward when a predicted queue is missing | 86 %, then 94 %; 99 % in the end |
| A quarter of the children lying: 63 % (harness) | Two liars pass a quorum of two | Distrust a child that two others contradict | 90 %; 99.8 % in the end |
| Fiber sent up to 2.7 times its capacity; `scarce` 0.55 at 1,000 viewers (simulator) | A full 40 ms queue adds a constant delay, like a well-paced link | See below | 0.88 at 500 viewers |
| A fiber stayed at 2 Mbit/s for 55 s after its link returned to 47 (simulator, `herd`) | After a collapse the fit had explained an unknown initial queue by an 18 kB depth, which then absorbed each padding train | The first report after a collapse sets the queue; a model that explains nothing is reset | Accuracy of that class 0.83 to 0.92 |
| After a TCP upload the estimate stayed at 139 kbit/s on 10 Mbit/s (kernel shaper) | A real receiver reads in batches, and merged a train's requests into one sample | Keep the first and last sample; reset on a lone gross overestimate | 9,871 kbit/s |
| With link outages, fiber's p95 was 3.4 times the truth and it shed 9.5 children per child-minute (harness) | A long queue that is then dropped looks like a fast drain | No rise for 1.5 s after a long queue | 1.005 and 0.5 |

The fiber runaway took three attempts, and the harness never showed it.

1. Counting unanswered requests as loss, with a ceiling at the delivered rate. The ceiling undershot:
   with a 25 ms queue the median estimate was 0.62. Removed.
2. Loss reported by the children. It bounds the damage and stays, but `scarce` reached only 0.68.
3. The root cause was mine. Children reported their median unexplained delay as jitter, and parents
   subtracted it. Fiber parents supply most packets, so that median was their own error. Subtracting
   it raised the depth, which lengthened the real queue, which raised the median, until the queue
   overflowed. Without the subtraction `scarce` went from 0.68 to 0.88, and repairs from 13 % of the
   bytes to 2 %. The same commit made the downlink's loss rule stricter.

A smaller loop of the same kind: stamps carried the model's constant offset, children added the
least stamped delay to their baseline, and so reported a queue that did not exist.

The shedding limit was first 1.04 of the estimate while the backlog cleared. That broke the rule
that a relay grants no more than it has measured. At 1.0, steady parent changes in `scarce` were 0.75
a viewer-minute against 0.38 before; they are 0.14 now.

## What failed on the downlink

| Symptom | Cause | Change | Result |
|---|---|---|---|
| Every viewer stayed at the base layer (harness) | Reordered packets counted as loss | Credit a late packet | Efficiency 0.07 to 1.0 |
| 4,066 overload events among 500 viewers (simulator) | Overflow at two parents counted as the viewer's | Use the median loss over paths | 780, with the fiber fix |
| 2.1 changes a minute on constant DSL | Trials against a correct estimate every 20 s | Wait 45 s if several paths shared the queue, 3 s otherwise | 0.5 |
| 5.4 changes a minute on constant 4G | Jitter compresses packets, so the estimate was 2.5 % high and noisy | Correct for it, and raise the margin after each failed upgrade | 1.9 |
| Frozen hosts made real viewers shed two or three layers | A gap counted as a low rate | Leave out the longest gap of each span | 0.6 changes a minute with an outage every 5 s, 0.5 without |

The backoff once grew to 48 s, which left viewers two layers low through a steady period. It is now
at most 10 s. The price is paid on slow token-bucket downlinks: 9.1 changes a minute against 6.3.

# Uplinks of 200 kbit/s leave viewers without the base layer

Known from earlier runs. A tester (a model) reproduced it on real processes at 5b53e60. It is reduced, and still open.

- **Symptom:** With 14 % more uplink than the base layer needs, 8 or 9 of 20 viewers skipped up to 48 % of the chunks.
- **Cause:** Only whole stripes are granted, so these viewers depend on requests, whose rules assumed fast holders. The window admitted one
  or two requests of 0.5 s each. Accepted requests timed out and were duplicated, and advertised debts were stale. The pulling viewers
  advertised such late lags that few requests reached them. No holder accepted a large keyframe.
- **Second cause:** The second padding train left before the first one's reports. Its 16 packets overflowed a queue of 5 kB, which the model
  cannot explain, so estimates swung between 65 and 2,700 kbit/s for 15 s.
- **Fix:** The rules for [a viewer without a base parent](../../docs/protocol.md#without-a-base-parent), and later, shorter trains after a queue.
  [Chunk masks](../chunk-masks.md) were not retried: three of seven phases would use only 140 of a budget of 170 kbit/s.
- **Tests:** `uplinks_below_one_stripe_serve_the_viewers_without_a_parent`. `promise_3_holds_with_uplinks_below_one_stripe` is still expected
  to fail. One run of the tester's script on real processes passed.

## Results

All are from the simulator. P3 and P4 count violators.

| Workload | Before | After |
|---|---|---|
| The scenario, 24 new seeds from 57001; before is ef10c69 | P3 203, P4 201, quality 0.632 | 18, 26, 0.860 (0.870 is the maximum) |
| 80 viewers with 200 to 500 kbit/s, 6 development seeds | P3 124, P4 148 | 1, 0 |
| Keyframes of three times the mean, origin of 4.4 Mbit/s, 6 development seeds | P3 40, P4 42 | 3, 18 |
| 200 generated viewers, 8 seeds from 56001 | 0.932, no violator | 0.930, none |
| The same with `--near-base` | 0.786, P3 1 | 0.780, P3 2, untraced |

The last four rows precede a5e5d81. On that core, 18 development seeds of the scenario had P3 3 and P4 3; the difference from the first row is untraced.

## Each rule

Without one rule, on 18 development seeds of a draft with P3 13 and P4 3:

| Without | P3 | P4 |
|---|---|---|
| Ignoring the lag after a busy holder's decline | 30 | 136 |
| The limit on what one holder owes | 34 | 4 |
| The smaller share of the window | 31 | 2 |
| The shorter train | 25 | 2 |
| Two of the three segments in the timeout | 24 | 1 |
| The lower weight of silence | 20 | 6 |
| The preference for a high lag | 19 | 0 |
| The low quantile of the lag | 14 | 16 |
| Half of the horizon for a source | 15 | 0 |

On 12 seeds of earlier drafts, the later train took P3 from 44 to 8, newest first from 17 to 8, and the extrapolated debt P4 from 41 to 2.

## Failed attempts

| Attempt | Result |
|---|---|
| A higher debt limit for urgent requests: 600 ms; 900 ms | P4 from 11 to 58; 136 |
| Abandoning the join's backlog without a parent | P3 from 8 to 13 |
| No backoff after a decline; the debt in the response time; fewer queries | P3 from 13 to 24; 21; 15 |
| The extrapolated debt at every viewer | `scarce-uplinks`, 12 seeds: P4 from 63 to 97 |

## What remains

On seed 4, the origin's estimate of its 4 Mbit/s jumped to 29 Mbit/s at 37 s, and it took 47 children. One viewer's estimate stayed at
111 kbit/s. Single newcomers also start several seconds late.

In the shortage test, 0.67 to 0.95 viewers per slot play without a skip (seeds 101 to 106). On seeds 101 and 106, the largest relay has a
backlog of about 1 s and a correct estimate, and yet mostly sends only 80 to 95 % of its uplink, while origins send all of theirs. Its debt then sheds
children. An untested guess is `is_uplink_stalled`, which stops media while the reports of children with slow uplinks are overdue.

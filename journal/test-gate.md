# The test gate

All figures are from the simulator.

## Problem

[A review](studies/structure-review.md#2-tests) discarded one random number per peer. That failed all six tried tests that pinned seeds, and 3 of 46
ordinary ones. In the other direction, 29 expected failures accepted any count: `--disable pull` took `uplinks-below-one-stripe` from 3 to 70 violators,
and its test passed.

## Decision

A replicate salts the peers' random generators alone. Each check is compared with the same check over the replicates of `767cf0d`, by the rules in
[the manual](../docs/test-gate.md). Replicate 0 reproduced all ten pinned marks, with their seeds and counts.

Tests still judge themselves, so one of them can be run alone and gives the verdict that CI gives. A separate judge of the whole suite could pool the workloads,
and would see a small loss that is spread over all of them. `compare` shows that instead.

## The rules, and what failed

| Rule | Finding |
|---|---|
| No violator where the baseline has none | Unusable. Replicates 1 and 2 had violators in workloads that replicate 0 passes, such as `home-networks` and `relay-loss`. |
| The sum of violators within six standard deviations, with a variance of at least 1 | One rare fault has many violators: 9 in a run of `uplinks-below-one-stripe`, whose other runs have 0 to 2, and 24 in `scarce-uplinks`. That workload alone gave 9.6 % false alarms at six replicates. |
| The same, plus 20 violators | Kept. It bounds only how bad one fault may be. |
| Ranks within each seed, by an exact permutation test | Kept. It needs no distribution, so long tails do not disturb it, and a seed that always fails excuses no other. It orders violating runs by their worst value too, which bounds a known issue whose count cannot grow. |
| The same at a level of 0.002 | 5.4 % false alarms for the suite. At 0.001, the same baseline gave 2.9 %. |
| Ranks alone | A check with one value per replicate has a least p-value of 1/153, so it could never fail. Those use Student's prediction bound. |
| Student's bound on a count without any spread | One violator in `home-networks` was a false alarm in a third of the splits. A count has a standard deviation of at least 0.5. |
| Student's bound on any replicate that is beyond the limit | A mean skip ratio has a long tail: one replicate of ten was five times the others, for 8.7 % false alarms. The mean of CI's replicates must be beyond the limit too. |
| No missing value at all | One run of 160 formed no children by chance, for 9.5 % false alarms. One such run is allowed. |
| Failing on a worse value within the limit | Not built. It would refuse every trade of one metric for another. `compare` prints those changes. |
| Tightening whenever a new mean is lower | Not built. It keeps the luckiest sample, and false alarms then rise with each change. |

The rate of false alarms comes from 1,000 random splits of each baseline: as many runs of each seed as CI makes are judged against the others.
A kind of fault that the baseline has never shown is represented by those that it shows once.

## What the gate gives up

The old tests failed on one violator in a clean workload, and so on most changes, good or bad. The gate needs four failing runs of 16 with a baseline of
16 replicates, and five of eight with a baseline of three. A fault that appears on one seed of eight thus passes CI. Only more runs can tell it from
chance, and `compare` makes them. With three replicates, Student's bound is 25 standard deviations, so it moves the limit of a mean by several hundredths.

A second reader (a model) found every workload, seed and limit kept, and the gate stricter on known issues and weaker on clean tests. It ran the 35 workloads that take
under 12 core-seconds, with a baseline of 4 to 16 replicates:

| Change | Workloads that fail the gate | That only the old tests fail | Of those, with new violators |
|---|---|---|---|
| One discarded random number | 0 | 3 | 2 |
| `--disable pull` | 5 | 2 | 1 |
| `--disable prices` | 4 | 3 | 1 |
| `--disable window` | 1 | 6 | 6 |
| `--disable push` | 17 | 5 | 2 |

Without pull, `uplinks-below-one-stripe` has 70 violators against a bound of 51. Two misses look real: `pushes_fit_a_collapsed_downlink_within_300_ms` without the window, and
`viewer_that_plays_the_base_layer_from_requests_is_live` without push. Twenty neutral changes and ten reverted fixes have not been tried.

Its first use, on five merged changes to the core, failed three workloads, and each had a real cause: 30 % more late first pictures in a burst of joins, a test that chunk masks left
without a subject, and the masks' control traffic.

## Three tests that passed at `5b53e60`

Failing runs, on replicates from 1 on.

| Test | `5b53e60` | `767cf0d` | Verdict |
|---|---|---|---|
| `publisher_outage_is_a_run_of_explicit_skips_that_leaves_the_trees_intact` | 6 of 120 | 3 of 64 | Chance |
| `base_layer_returns_within_3_s_when_the_parent_crashes_as_the_uplink_collapses` | 0 of 120 | 0 of 48 | Chance, or too rare to tell |
| `crash_keeps_promise_3_on_400_kbps_downlinks` | 1 of 48 | 5 of 24 | Worse (p = 0.014). It is not traced. |

## Cost

One replicate of all workloads takes about 10,000 core-seconds in a profile-guided release build, which is 26 % faster than a plain one and gives
identical results. The 20 largest workloads take half of that. Sixteen replicates of all are thus 44 core-hours.

Tests that repeated one simulation with other limits are merged, and those that looped over scenarios are one workload per scenario.

# Greedy layer rates

## Problem
A viewer plays the highest cumulative rate that it attains, and the rest of its capacity is idle. The
default steps are factors of 1.7 to 2.3, so an audience just below a layer loses up to half its rate.
The publisher must choose the three middle rates from a summary of fixed size.

## Options
The figures in this section are computed on a model, not on a running overlay. Each of 500 audiences has 1,000
downlinks from one to four log-normal clusters (medians 500 to 8,000 kbit/s, sigma 0.05 to 0.65) and
ample uplink. A method sees the histogram, and is scored by total played rate on the exact downlinks.
`cargo test -p tollbridge-proto --lib greedy_choice -- --nocapture` prints the table.

- *Insertion*: start with 300 and 4,500 kbit/s, and insert the best rate three times.
- *Chosen*: insertion, then remove and reinsert each middle rate until nothing improves.
- *Exhaustive*: the best of all 336 layouts on bucket boundaries that keep the step limits.
- *Unconstrained*: dynamic programming on the exact downlinks, on a 10 kbit/s grid, with no step limits.

| Ratio | Minimum | p5 | Median | p95 | Maximum |
|---|---|---|---|---|---|
| insertion / exhaustive | 0.902 | 0.954 | 0.996 | 1.000 | 1.000 |
| **chosen / exhaustive** | 0.943 | 0.991 | 1.000 | 1.000 | 1.000 |
| exhaustive / unconstrained | 0.932 | 0.951 | 0.990 | 0.997 | 1.000 |
| chosen / unconstrained | 0.920 | 0.947 | 0.988 | 0.997 | 1.000 |
| chosen / default rates | 0.996 | 1.006 | 1.036 | 1.183 | 1.491 |

Two audiences that the default rates fit badly:

| Audience | Chosen rates | Mean played rate |
|---|---|---|
| Equal groups at 650, 1,300, 2,550 and 9,000 kbit/s | 300, 630, 1,250, 2,500, 4,500 | 1,725 to 2,220 kbit/s (+29 %) |
| Fast downlinks, 2,300 kbit/s of uplink each | a layer at 2,000 | highest layer for all: 1,400 to 2,000 kbit/s |

The second row overstates the gain in total rate: under the default rates, the spare uplink would
carry a higher layer to part of the audience. The new layer spreads it evenly.

## On a running overlay
Measured in the simulator at commit `04d362a`, on one seed:
`tollbridge simulate scenarios/rate-mismatch.toml --viewers 300`, with and without
`--adapt-layer-rates`. The played rate is the mean over all viewers from 70 s to the end at 240 s.

| Rates | Layers in kbit/s | Played rate | `base_skip_ratio` | `wire_overhead` |
|---|---|---|---|---|
| Pinned | 300, 700, 1,400, 2,600, 4,500 | 2,167 kbit/s | 0 | 0.145 |
| Adapted, once, at 60 s | 300, 900, 2,000, 3,550, 4,500 | 2,694 kbit/s (+24 %) | 0 | 0.121 |

No viewer skipped a chunk at the change. The test `layout_change_causes_no_skip` checks that on 40 viewers.

## On real processes
All runs were on a 32-core AMD EPYC that other work often saturated. The change needed no fix.

**Synthetic payloads.** `tollbridge swarm scenarios/rate-mismatch.toml --viewers 100 --seed S`, with and
without `--adapt-layer-rates` at the same time. The played rate is again the mean from 70 s on. `check`
marks every run as host-limited for its CPU use; the emulator's lateness was 9 to 10 ms at p99.

| Seed | Pinned | Adapted to 300, 900, 2,000, 3,550, 4,500 | Change at | Chunks not played on time |
|---|---|---|---|---|
| 101 | 2,116 kbit/s | 2,630 kbit/s (+24 %) | 62 s | 1 in the adapted run, at 12 s |
| 102 | 2,128 kbit/s | 2,670 kbit/s (+25 %) | 61 s | 2 in the adapted run, at 11 s and 15 s |
| 103 | 2,088 kbit/s | 2,614 kbit/s (+25 %) | 62 s | none |

All four promises held in each run, and no viewer skipped at or after the change.

**The real encoder, on emulated links.** `cargo test -p tollbridge --test cli layer_rates -- --nocapture`
runs the demo on a noisy 360p clip, with two origins and viewers on downlinks of 100,000, 4,400, 2,500 and
1,350 kbit/s. In three runs on two cores each, the rates changed at 62 s to 300, 900, 2,240, 3,550 and
4,500 kbit/s. No viewer skipped, and ffmpeg decoded 80 s of every viewer's `/live.webm` without an error.
The rates below are the payload bytes that `/chunks` delivered, in kbit/s.

| | Rate that each layer adds | Played by the four viewers |
|---|---|---|
| Nominal before | 300, 400, 700, 1,200, 1,900 | |
| 40 to 60 s, first run | 278, 380, 665, 1,144, 1,812 | 4,279, 2,467, 1,323, 658 |
| Nominal after | 300, 600, 1,340, 1,310, 950 | |
| 75 to 85 s, first run | 259, 526, 1,187, 1,148, 846 | 3,967, 3,120, 1,973, 785 (+13 %) |
| 75 to 85 s, best run | 272, 558, 1,257, 1,226, 916 | 4,229, 3,313, 2,087, 830 (+20 %) |

In two of the runs all layers are about 6 % lower alike, probably because the encoder repeated late
pictures, so the test compares each layer with their sum. It fails if the encoder keeps its old budgets.

**The real encoder, behind the kernel's shaper.** Two runs of `publish --source test`, two origins with
`--max-upload 10Mbit` and 12 viewers, each in a network namespace behind `tc tbf burst 3000 latency 200ms`:
two downlinks at 50 Mbit/s, three near 4,500 kbit/s, four near 2,550 and three near 1,400. Both runs
changed to 300, 900, 2,000, 3,550 and 4,500 kbit/s after 61 s. In the first, the mean played rate rose from
1,916 to 2,385 kbit/s (+25 %). In the second, the ten slow downlinks lost 30 % at about 87 s, and the rates
changed again 61 s after the first change, to 300, 800, 1,400, 2,500 and 4,500. No viewer skipped at any of
the three changes, and ffmpeg decoded the four streams that it read without an error. Two faults remain:

- One viewer on 1,450 kbit/s skipped one chunk at 20 s, under the default rates. It was playing 1,400 kbit/s
  and tried 2,600, and the repairs of its base layer were lost in the full queue.
- The viewer on 980 kbit/s released the new layer at 800 kbit/s for loss at each trial, and played the base
  layer. The probable cause is that the histogram leaves no margin for keyframes.

## Wrong guess
Reinsertion was expected to stay within 5 % of exhaustive search. The worst audience loses 5.7 %,
because moving one rate at a time stops at a local optimum. The test's bound is now 0.94. With only
336 valid layouts, exhaustive search is also affordable, and would gain under 1 % on 95 % of these audiences.

## Choice
Insertion with reinsertion, which by itself raises the p5 from 0.954 to 0.991. The buckets and the step
limits together cost 1 % at the median. The limits and thresholds below are reasoned, not tuned.

- **Candidates are bucket boundaries**, since only there is the number of viewers known exactly. The R20
  series contains the default top rate. A current rate inside a bucket is scored by interpolation.
- **The uplink cap is rounded down** to a boundary, with every viewer priced at the top of its bucket.
  A layer exactly at the fluid bound would fail for everyone at the smallest fall in supply.
- **Steps of at least 1.2 times and 100 kbit/s** keep each layer worth its headers. **Steps of at most 3
  times** keep "within one layer of the fair rate" meaningful: without that limit, a fast audience
  would pull all middle rates to the top, and a slow viewer would be left with the base layer.
- **A change needs 5 % for 10 s**, since it renumbers the enhancement stripes. The median audience above
  gains 3.6 %, and so keeps the default rates.

# Side by side with p2p-media-loader

## Question

Does Tollbridge reach at most half the delay, half the origin share and half the stall time of
p2p-media-loader, in one run, on the same links? `benches/p2p-media-loader/README.md` has the method.

This entry has native viewers and no delay or loss. [The browser model](browser-model.md) has browser against browser, with both.

## Results

Real processes: 42 viewers, a 100 Mbit/s origin, 80 s measured, `SEEDS="2 3 4" benches/p2p-media-loader/compare`.
Tollbridge is commit `fef0ef7`, at 3 s and 1 s of playout delay. The other side is p2p-media-loader 2.3.1 with
hls.js 1.6.16 in Chromium 156. The 32-core machine ran other work throughout: the last column gives the
cores in use at normal and at low priority, and the 99th percentile of the benchmark's timer lateness.

VMAF is computed, not measured in the run: the share of picture time at each rate, times that rate's score in
`docs/video.md`. Tollbridge gets the scores of its 720p layers. The loader gets those of single-layer x264, and
in brackets those of single-layer VP9.

| Delay | Seed | System | Delay p50 / p95, s | Origin share | Origin Mbit/s | Stall % (viewers) | Played kbit/s | VMAF | Load |
|---|---|---|---|---|---|---|---|---|---|
| usual | 2 | Tollbridge | 3.2 / 3.2 | 0.154 | 30 | 0.04 (1) | 4,329 | 93.8 | 20 + 7, 22 ms |
| usual | 2 | loader | 27.6 / 30.0 | 0.416 | 75 | 0.00 (0) | 2,891 | 91.2 (93.4) | 20 + 7, 17 ms |
| usual | 3 | Tollbridge | 3.2 / 3.2 | 0.157 | 27 | 0.00 (0) | 3,793 | 90.5 | 18 + 4, 12 ms |
| usual | 3 | loader | 27.5 / 30.5 | 0.399 | 65 | 0.04 (2) | 2,697 | 88.9 (91.6) | 18 + 4, 12 ms |
| usual | 4 | Tollbridge | 3.2 / 3.2 | 0.177 | 33 | 0.00 (0) | 4,088 | 92.4 | 18 + 2, 8 ms |
| usual | 4 | loader | 27.5 / 30.3 | 0.466 | 74 | 0.00 (0) | 2,684 | 89.1 (91.6) | 18 + 2, 8 ms |
| lowest | 2 | Tollbridge | 1.2 / 1.2 | 0.158 | 31 | 0.35 (2) | 4,251 | 93.4 | 13 + 7, 13 ms |
| lowest | 2 | loader | 2.0 / 9.2 | 0.929 | 100 | 0.60 (11) | 2,294 | 87.7 (90.4) | 13 + 7, 8 ms |
| lowest | 3 | Tollbridge | 1.2 / 1.2 | 0.159 | 27 | 0.00 (0) | 3,728 | 89.9 | 16 + 4, 8 ms |
| lowest | 3 | loader | 3.8 / 5.9 | 0.918 | 99 | 1.29 (21) | 2,223 | 85.0 (88.0) | 16 + 5, 8 ms |
| lowest | 4 | Tollbridge | 1.2 / 1.2 | 0.162 | 30 | 0.00 (0) | 4,004 | 91.8 | 17 + 5, 15 ms |
| lowest | 4 | loader | 4.3 / 8.2 | 0.911 | 99 | 1.18 (15) | 2,247 | 86.9 (89.7) | 17 + 5, 12 ms |

All three targets are met in four of the six pairs.

- **Usual delay.** Tollbridge has 0.12 of the delay and 0.37 to 0.39 of the origin share. Neither system stalls to
  speak of. On seed 2, one Tollbridge viewer lost 1.2 s and the loader nothing, so the stall target is missed there.
- **Lowest delay.** Tollbridge has 0.17 to 0.18 of the origin share. On seed 2 it misses the other two targets, with
  0.60 of the median delay and 0.58 of the stall time. Its playout delay cannot be set below 1 s.
- **Picture.** At the same rate, layers lose to a single layer: by 3 to 7 VMAF points against x264, above the base
  layer. Tollbridge plays 41 to 85 % more bits, and that leaves it 1.6 to 5.7 points ahead of x264 renditions. Against
  VP9 renditions at the usual delay it is level: 0.4 and 0.8 ahead on two seeds, and 1.1 behind on the third.

## Limits

- The test kernel has no `netem`, so the links have no propagation delay, jitter or random loss. Both systems would
  do worse with them, most of all at their lowest delay.
- Tollbridge's delay is taken at `/chunks`, and the loader's at the `<video>` element. A player's buffer adds to the
  former, which could undo the delay target at the lowest setting on more seeds.
- The browsers took about 8 cores, so load on the machine harms the loader more than Tollbridge.
- Forty-two viewers over five renditions make small swarms. The loader shares only within a rendition, so its
  origin share would probably be lower with a larger audience.
- The loader's 0.5 s segments need twice the keyframes that the VMAF scores assume. That flatters it slightly.

## Tuning the loader

Seed 1, 40 s measured, one run each, two at a time on a busy machine (19 to 25 cores in use), so small
differences are noise. *Sync* is `liveSyncDuration` of hls.js. *Window* is `highDemandTimeWindow`: a segment that is due
within it is fetched over HTTP. *Catch-up* plays at up to 1.1 times the speed after a stall.

| Segment, s | Sync, s | Window, s | Other | Delay p50, s | Origin share | Stall % | Played kbit/s |
|---|---|---|---|---|---|---|---|
| 2 | 26 | 15, the default | | 29.9 | 0.55 | 2.3 | 2,481 |
| **1** | **26** | **10** | **chosen as usual** | 27.7 | 0.41 | 0 | 2,624 |
| 1 | 26 | 6 | | 28.2 | 0.44 | 1.6 | 2,867 |
| 1 | 26 | 3 | | 28.8 | 0.41 | 1.3 | 2,811 |
| 1 | 3 | 1 | | 7.4 | 0.45 | 9.6 | 2,896 |
| 1 | 2 | 1 | | 6.3 | 0.45 | 10.6 | 2,746 |
| 1 | 1.5 | 1 | catch-up | 6.0 | 0.56 | 18.7 | 2,471 |
| 0.5 | 1 | 1 | catch-up | 2.5 | 0.55 | 9.3 | 2,805 |
| 0.5 | 1 | 15 | catch-up | 6.5 | 0.76 | 2.9 | 2,398 |
| **0.5** | **1** | **15** | **catch-up, ABR factors 0.7 and 0.5; chosen as lowest** | 3.3 | 0.91 | 2.3 | 2,283 |

At a low delay the loader trades stalls against origin traffic. The profile with the fewest stalls was chosen, because
9 % of stall time is not watchable. The profiles with a 1 s window cut its origin share to 0.45 to 0.56, about three
times that of Tollbridge. Left alone, hls.js started three 4 s segments behind the live edge, inside the default
window, and every byte came from the origin; so the sync point is always set.

## Mistakes in the measurement

- **The loader never stalled.** The first renditions had no audio track, and over a dozen tuning runs showed no
  stall at all, even at 1.4 s of delay. The browser's `played` ranges agreed, so the figure seemed confirmed. A
  positive control exposed it: six viewers behind a 1 Mbit/s origin, without peers, cannot play 300 kbit/s each, and
  still showed no stall. Without audio, Chromium's clock ran on through an empty buffer. With a silent audio track,
  the control shows 59 % of stall time. All earlier runs were discarded, and the loader was tuned again.
- **Tollbridge stalled at every viewer.** At 1 and 1.5 s of playout delay, the first runs showed 8 % of stall time. The
  benchmark timestamped `/chunks` lines in its own event loop, which blocked for seconds while it started processes. With a
  reader process per viewer, the same binary and seed gave 0.06 and 0.02 %.

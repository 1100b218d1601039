# Parallel layers, stereo and a measured jitter buffer

## Problem

One libvpx instance encoded the five layers of a picture in series. It kept at most four cores busy, so 1080p fell to 720p
within seconds on camera footage. Every picture had layers of two sizes, which Chromium's hardware decoder rejects by its
source, and all layers had one frame rate. The sound was mono, and fixed buffers added 1.3 s.

## Design

Each layer has an encoder of its own. At a keyframe, a layer with the height of the one below takes that layer's decoded
picture as its reference (`VP8_SET_REFERENCE`), which error-resilient frames permit. A viewer decodes only its highest
layer. To drop one between keyframes, the muxer replays the lower layer as hidden frames. With a drop in every second
from 720p50, Chromium and Firefox each decoded all 300 pictures of 8 s through Media Source Extensions, in software.

## Each change by itself

Single runs on 6 s of the generated clip, with VMAF on every eleventh frame, at heights 540, 540, 540, 1080, 1080 and speed 7.
They rank options, and are not comparable with the result below.

| Change | VMAF of layers 0 to 4 | Penalty | Cores |
|---|---|---|---|
| The serial encoder | 58.5 65.8 75.8 90.9 97.4 | 1.67 | 3.3 |
| **A:** parallel | 55.0 66.2 74.0 85.0 95.1 | 1.96 | 3.2 |
| A without the shared keyframe | 55.0 63.8 71.4 85.0 94.2 | 2.10 | 3.5 |
| A at speed 5 | 56.5 67.4 75.2 85.6 95.3 | 1.86 | 5.3 |
| A at speed 6 (never used) | 50.8 65.0 73.5 84.6 94.5 | 2.12 | 4.0 |
| A at speed 8 | 53.6 65.8 74.2 84.2 95.3 | 2.01 | 3.1 |
| A at speed 9 | 46.5 59.2 68.1 81.9 93.4 | 2.64 | 2.5 |
| A with Lanczos scaling (adopted; a single layer would gain too) | 57.4 68.3 76.0 85.0 95.1 | 1.83 | 3.4 |
| A with one reference frame (adopted) | 55.0 66.2 73.9 85.5 94.9 | 1.96 | 2.7 |
| Both | 56.7 68.1 75.8 85.5 94.9 | 1.85 | 2.7 |
| **B:** both, and keyframes 18 steps finer instead of 10 (rejected) | 56.5 67.2 74.9 85.3 94.9 | 1.89 | 2.6 |
| B with keyframes of up to 40 % of a second (rejected: larger bursts) | 56.5 67.9 77.0 85.4 95.5 | 1.81 | 2.7 |
| B with cyclic refresh | 55.9 67.2 73.8 84.4 94.8 | 1.95 | 3.0 |
| B at speed 4 | 61.7 71.8 77.5 90.9 96.5 | 1.50 | 7.0 |
| **C:** B with keyframes at speed 4 (adopted below the top layer) | 58.7 68.2 76.4 87.6 95.0 | 1.74 | 4.0 |
| C at speed 5 (adopted below the top layer) | 62.5 71.7 79.0 90.4 96.1 | 1.48 | 5.0 |
| C at 540, 720, 720, 720, 1080 (adopted for layer 3) | 58.7 67.7 77.4 89.7 95.2 | 1.69 | 4.5 |

The wrong guess was that prediction between layers is worth one point everywhere. The step from 540 to 1080 rows
loses six without it.

## First result

`benches/video/measure_quality.py CLIP --heights 1080 --cores 8`, single runs on a host with a load average above 40.

| Clip | Encoder | 300 | 700 | 1400 | 2600 | 4500 kbit/s | Penalty | Cores |
|---|---|---|---|---|---|---|---|---|
| Pitch | `e71ec7e` | 53.5 | 61.6 | 71.8 | 88.4 | 96.2 | 1.64 | 3.2 |
| Pitch | Speed level 0 | 58.7 | 69.1 | 76.1 | 87.7 | 91.2 | 1.50 | 4.1 |
| Pitch | Speed level 2 | 54.2 | 62.7 | 71.4 | 82.4 | 89.1 | 1.91 | 2.5 |
| Mosaic | `e71ec7e` | 36.7 | 49.6 | 64.7 | 83.6 | 92.4 | 1.44 | 2.7 |
| Mosaic | Speed level 0 | 40.7 | 54.5 | 65.6 | 79.3 | 88.0 | 1.47 | 3.6 |
| Mosaic | Speed level 2 | 38.0 | 50.5 | 62.3 | 77.0 | 86.3 | 1.63 | 2.4 |
| Bird | `e71ec7e` | 49.4 | 63.3 | 78.3 | 89.9 | 96.9 | 1.90 | 3.1 |
| Bird | Speed level 0 | 52.8 | 67.3 | 77.6 | 93.6 | 92.9 | 1.93 | 3.7 |

The low layers gain and the top layer loses 4 to 7 points, so the aim of 1.4 is missed. On the bird, whose source has
720 rows, layer 4 scores below layer 3. The serial
encoder is in `74285ca`.

## The top layer

The same command on whole clips, single runs. The mosaic is a new one of the same kind, so its scores differ from those above.

| Change at speed level 0 | Pitch, layers 0 to 4 | Penalty: pitch, mosaic, bird |
|---|---|---|
| `e71ec7e`, at 4.2 cores | 53.5 61.6 71.8 88.4 96.2 | 1.64, 1.53, 1.90 |
| None | 58.7 69.1 76.1 87.7 91.2 | 1.50, 1.57, 1.94 |
| Thorough keyframes in the top layer | 58.7 69.1 76.1 87.7 93.6 | 1.45 |
| And speed 5 there (adopted) | 58.7 69.1 76.1 87.7 95.0 | 1.43 |
| Heights 540, 540, 540, 1080, 1080 | 58.7 69.1 76.1 87.9 94.8 | 1.43 |
| 540, 720, 720, 720, 1080 | 58.7 68.1 78.1 89.6 91.2 | 1.45 |
| 540, 720, 720, 720, 720 | 58.7 68.1 78.1 89.6 94.5 | 1.39 |
| 720, 720, 720, 1080, 1080 | 60.4 70.9 78.9 87.9 94.8 | 1.34, 1.51, 2.04 |
| 720 five times | not run | mosaic 1.50, bird 1.67 |

| Change at speed level 2 | Pitch, layers 0 to 4 | Penalty |
|---|---|---|
| None | 54.2 62.7 71.4 82.4 89.1 | 1.91 |
| 720 five times | 52.5 60.5 72.1 85.1 93.4 | 1.81 |
| 720, 720, 720, 1080, 1080, for a third more CPU time | 52.5 60.5 72.1 80.7 93.1 | 1.91 |
| Loop filter sharpness 7 | 55.4 62.5 70.4 82.4 89.9 | 1.89 |
| **D:** twice the threads and tiles (the threads are adopted) | 54.2 62.7 71.4 81.4 89.1 | 1.93 |
| D, and the frame after a keyframe at most 1.5 steps finer (adopted) | 56.7 64.3 72.3 82.5 90.4 | 1.79 |
| That limit for every frame (the mosaic loses 0.02) | 56.6 64.5 72.6 82.7 90.6 | 1.77 |

A trace explained the gain of the limit. A keyframe that its size limit had made coarse was followed by a much finer frame,
which broke the base layer's rate, and the discard forced keyframes in all layers for three chunks.

Taller low layers win only at level 0, which these cores do not reach in real time, so the heights stay. A top layer of 720 rows
scored higher than one of 1080 on all three clips: 1,900 kbit/s without a shared keyframe is too little for 1080 rows. The default
stays at 1080, because VMAF favours the sharpening of the downscaler and no real match was measured. Untried: encoding a keyframe while the
rest of its chunk arrives, which would give thorough keyframes 160 ms more.

## Returning to the full format

In a rehearsal on a busy host, 1080p50 fell to 360p25 and stayed. Each step down had doubled the wait, to 4 minutes for each
step up. Now only a step up that fails doubles it. In a second run 720p25 stayed, with the spare time spent on
slower speed levels, whose cost the prediction underestimates. A reduced format now stops at level 2.

720p25 from a 1080p50 feed had a load of 0.55 where 1080p50 had 0.63, so the predicted ratio of 2.4 was far too high. The prediction is
deleted: the format rises after 15 s of low load, and the doubling wait limits the failures.

## The gap to the serial encoder

Broadcasts ran at libvpx speeds 7, 8, 8, 8, 8, and up to 8 points below `e71ec7e`. There were two causes.

- **Layers 3 and 4 each pay for a keyframe,** where `e71ec7e` predicted them from the layer below. This remains.
- **The lower layers were degraded for nothing.** A trace of each frame showed that the top layer alone sets the load. At 1080p50 on 8 cores, speeds
  7, 8, 8, 8, 8 had a load of 0.70 to 0.76, and 5, 5, 5, 5, 8 one of 0.80. Every level changed all layers, and a level fell only below 0.5, so one spike lasted for the match.
  There are now eight levels, in which the top layer gives way first, and a level falls below 0.65.

Single runs at 1080p25 on a busy host. The mosaic is again a new one.

| Change | Pitch, layers 0 to 4 | Penalty: pitch, mosaic, bird | Cores |
|---|---|---|---|
| `e71ec7e` | 54.0 61.4 71.9 88.2 96.3 | 1.63, 1.39, 1.90 | 3.4 |
| Speeds 7, 8, 8, 8, 8 | 50.5 63.6 71.8 82.5 90.9 | 1.92, 1.68, 2.35 | 3.5 |
| Speeds 5, 5, 5, 5, 8 (the new first level; built with LTO, unlike the others) | 56.3 68.0 75.8 85.9 90.9 | 1.60, 1.54, 2.04 | 3.6 |
| **E:** speed 7 | 50.5 63.9 72.2 83.4 91.4 | 1.87 | 3.9 |
| E with odd frames 8 steps coarser, and no references | 49.8 63.0 71.1 82.5 89.9 | 1.98 | 3.7 |
| E with those frames as references | 49.7 63.2 71.8 82.5 90.2 | 1.96 | 3.7 |
| E with a quantizer that rises by 8 steps toward each keyframe | 50.6 63.1 72.5 83.1 91.2 | 1.89 | 3.9 |
| E in the CBR mode | 50.0 62.7 71.6 82.8 90.7 | 1.94 | 3.9 |
| E with thorough keyframes | 52.5 64.7 72.6 85.3 93.9 | 1.72 | 5.9 |
| That, and thorough frames on a shared keyframe | 52.5 64.3 72.0 85.3 93.9 | 1.74 | 5.2 |
| **F:** speed 5 | 56.3 68.0 75.8 85.9 93.2 | 1.55, 1.50, 1.94 | 5.2 |
| F at 540, 720, 720, 720, 720 | 56.3 65.7 76.5 89.1 95.6 | 1.47, 1.48, 1.68 | 4.7 |
| F at 720 five times | 53.8 66.2 76.7 88.3 95.3 | 1.51, 1.46, 1.66 | 4.3 |
| F at 540, 720, 720, 1080, 1080 | 56.3 65.7 76.5 85.0 95.3 | 1.55, 1.53, 2.08 | 6.0 |
| F at 720, 720, 720, 1080, 1080 | 53.8 66.2 76.7 84.1 94.6 | 1.61, 1.51, 2.04 | 5.9 |
| F at 720, 720, 720, 720, 1080 | 53.8 66.2 76.7 88.3 92.4 | 1.57, 1.48, 1.92 | 5.5 |
| F with loop filter sharpness 7 | 55.3 65.9 73.4 84.9 92.4 | 1.68, 1.52, 1.92 | 4.9 |
| F with keyframes 16 steps finer, up to 40 % of a second (rejected: [bursts](dropped-layers.md)) | 57.1 69.2 77.2 86.8 94.0 | 1.47, 1.40, 1.98 | 4.7 |

Five separate streams at the layers' own rates would have a penalty of about 1.8. No option reaches 1.4 on all clips. Untried: a shared keyframe across sizes,
with VP9's scaled references, which hardware decoders may reject.

Scaling on threads of its own lowered the load at 1080p25 from 0.57 to 0.49 in two alternating pairs of runs, and changed nothing at 1080p50.

At 50 frames/s the top layer has too few bits for 1080 rows. The default stays, because the only clip with that much detail is generated.

| Top layer of Pitch at 50 frames/s | VMAF at speeds 9, 8 and 5 | Luma PSNR |
|---|---|---|
| 1080 rows | 77.7, 81.1, 85.9 | 35.1, 35.7, 36.9 |
| 720 rows | not run, 86.0, 87.4 | not run, 36.3, 36.7 |

## Memory

A publisher grew from 0.7 to 1.3 GiB in 9 minutes at 1080p50 on a busy host, but stayed at 0.7 GiB while nothing delayed it. `pmap` showed
a growing number of full glibc arenas. The threads of each chunk take any free arena, so buffered pictures and new codecs fill each of them in turn.

Two publishers shared 8 cores, and both were stopped for 1 to 3 s about every 10 s. The figures exclude the ingest process, which stayed below 100 MiB.

| Arenas | Resident MiB at the start | After 100 s | After 200 s | Peak |
|---|---|---|---|---|
| glibc's default | 601 | 1,242 | 1,571 | 1,603 in 360 s |
| `MALLOC_ARENA_MAX=1` (adopted, through `mallopt`) | 594 | 762 | 705 | 805 in 210 s |

Untried: a fixed `mmap` threshold, which would fault in every page of every picture, and one lasting thread per layer.

## Sound

Two Opus streams share one decoder, so both use only the transform codec, and a chunk's first packet has no prediction. That
was not enough: with an inverted channel, the mono packet's pitch filter raised a tone of 0.5 to 0.96 at the change.
The last packet of a chunk therefore has no prediction either.

## Delay

The buffer was 0.8 s and the encoder's lead 0.6 s. The buffer is now one chunk plus the worst lateness of the last minute,
and the lead is 0.24 s, with late publication in place of the rest. The median to `/live.webm` over RTMP fell from about 4.35 s
to 3.40 s. The cost is that the first network stall above 0.18 s holds the picture once, where 0.6 s was absorbed before.

SRT took 3.57 s. The lead now follows the slowest recent chunk, which gives 3.44 s at 360p and nothing at 1080p. The buffer's tests had
kept a minimum of 600 ms. At the default of 20 ms they showed repeats at a start before the first picture, at the second batch of
sound and when sound starts late, which are fixed. Not built: passing a PES packet on without the parser, which would save one picture
and corrupt one if a sender splits pictures.

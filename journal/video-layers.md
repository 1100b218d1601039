# Video layers: structure, rate control, ingest and playback

## Problem

The first encoder had layers of 360, 360, 360, 720 and 720 rows under libvpx's CBR control. On the
10 s generated clip it scored VMAF 36.4, 49.8, 59.8, 83.3 and 91.2. Single-layer VP9 reaches those
scores with 2.79 times fewer bits (geometric mean; the lowest two are extrapolated).

## Method

The tables below are single runs of a throwaway C driver for libvpx 1.12 and libaom 3.6, on seconds 1 to
7 of the clip from `benches/video/generate_clip.py`, with VMAF at 1080p on every seventh frame. CPU is
cores at 25 frames/s on a busy host, good to about 20 %. They rank options; `docs/video.md` has the
product's figures, on the whole clip.

## Each change by itself

On 360, 360, 360, 720, 720:

| Change | VMAF of layers 0 to 4 | CPU |
|---|---|---|
| libvpx CBR, base video at 210 kbit/s | 38.2 48.4 58.6 80.9 88.8 | 1.3 |
| Own quantizer choice, base video at 255 kbit/s | 43.4 51.2 59.8 81.9 89.3 | 1.2 |
| and keyframes 10 quantizer steps finer: **the reference for the rows below** | 44.3 52.7 61.4 84.0 90.8 | 1.5 |
| Keyframes 20 steps finer, up to 40 % of a second | 41.9 52.5 61.5 84.2 91.0 | 1.5 |
| VBR mode, at the same fixed quantizers (adopted) | 44.6 53.6 61.8 85.2 91.9 | 1.4 |
| One tile column instead of four (rejected: slower with threads) | 44.8 53.2 61.7 85.0 91.7 | 1.4 |
| Speed 8 | 44.4 51.4 59.5 81.2 89.1 | 1.5 |
| Speed 5 (adopted for the base at 720p and 1080p) | 46.7 54.6 62.4 84.8 91.2 | 2.4 |
| Speed 4 | 48.2 56.4 63.5 86.1 93.2 | 4.2 |
| Quantizer cascade over 4 frames, which also spent 4 to 9 % more bits | 44.1 53.2 61.7 83.8 91.4 | 1.5 |
| Keyframes every 2 s | 44.4 52.0 60.9 83.2 90.6 | 1.3 |
| No inter-layer prediction outside keyframes | 44.2 52.3 59.9 82.8 89.7 | 1.1 |

The last row explains the penalty. Between keyframes a layer gains about one point from the layer below,
so each layer is nearly a separate stream at its own rate. Wrong guesses: that error-resilient mode was
the cost (0.6 to 1.2 points in single-layer runs), and that a quantizer cascade would help.

## Structures

With the VBR mode and one tile column, unless marked *:

| Heights | VMAF of layers 0 to 4 | CPU |
|---|---|---|
| 360, 720, 720, 720, 720 (adopted) | 45.1 64.2 76.2 86.0 92.4 | 2.4 |
| 720 five times; the base peaks at 1.58 times its rate | 50.5 63.2 75.8 86.1 92.5 | 2.0 |
| 360, 540, 720, 720, 720 * | 44.3 50.8 73.5 83.9 90.8 | 1.9 |
| 540, 540, 540, 1080, 1080 (adopted) | 50.7 61.2 71.2 86.6 94.5 | 3.0 |
| 540, 540, 1080, 1080, 1080 | 50.6 61.0 74.7 85.7 94.3 | 3.6 |
| 540, 540, 540, 540, 1080 | 50.7 61.3 71.3 79.5 94.1 | 2.5 |
| 360, 540, 720, 1080, 1080 * | 43.3 58.4 67.4 83.0 92.2 | 3.0 |
| 270, 540, 540, 1080, 1080 * | 33.1 59.2 69.8 84.6 92.8 | 2.7 |
| Temporal base: 720 at 12.5 frames/s, then at 25, then three quality layers; the base took 566 kbit/s | 43.6 68.6 78.2 87.9 93.3 | 2.2 |
| Temporal top: layer 3 refines even pictures and layer 4 odd ones; layer 3 took 1,838 kbit/s | 42.8 61.6 74.2 83.1 93.0 | 1.9 |

The largest gain came from giving low layers more pixels: 11 and 14 points on layers 1 and 2. Factors of 3/4
and 2/3 lose 6 to 8 points against the same height reached by halving or not scaling. Neither temporal
split fits the rates, because the even pictures take most of the bits, and neither scores better.

AV1 allows four spatial layers, so the fifth would be such a temporal one. Under libaom's CBR, which
overshot by 3 to 5 %:

| AV1 heights and speed | Total kbit/s | VMAF | CPU |
|---|---|---|---|
| 360, 720, 720, 720 at speed 8 | 300 to 2600 | 46.0 63.7 72.7 81.3 | 2.0 |
| 720 four times at speed 7 | 700 to 4500 | 75.0 77.1 83.5 88.9 | 2.8 |
| 540, 540, 1080, 1080 at speed 9 | 700 to 4500 | 66.1 67.9 82.5 89.8 | 3.8 |

It does not beat VP9 on the upper layers, so VP9 stays. A newer libaom was not tried.

On real footage (`cockatoo.mp4` from imageio: 720p, soft, already compressed) the product scores 56.2,
69.8, 83.1, 93.6 and 98.2, a penalty of 1.15 to 1.82 against VP9. On its first 6 s, the first encoder
scored 43.3, 63.7, 79.1, 92.5 and 96.4 and the adopted structure 50.3, 68.6, 83.7, 94.6 and 97.6.

## Result and what is left

The penalty fell from 2.79 to 1.70 at 720p and 1.64 at 1080p, so the excess is less than half of what it
was. Part of that comes from rate control and resolutions, which would help a single layer too.

- 1080p is marginal. libvpx keeps about four cores busy whatever the thread count, and a live run on a
  shared host stepped down to 720p after 9 s.
- The model that picks a layer's height has hysteresis. At 540p the base falls to 270p at the clip's
  second cut and stays there, so it scores hardly more than the base at 360p.
- An untried design follows from the small inter-layer gain: one encoder per resolution, with no
  prediction between them. They would run in parallel, and each picture would have a single size, which
  suits VLC and hardware decoders. The muxer would have to replay hidden frames to step down between
  keyframes.

## Rate control

libvpx's CBR peaked at 1.33 times the base rate over a second, so its target had to be 210 kbit/s.
Choosing quantizers from a size model that plans five chunks ahead lets the base use 92 % of 300 kbit/s,
audio included. A sparse luma difference predicts cuts before they are encoded. The first version let an
enhancement layer average 1.03 times its rate under forced keyframes; it now carries a debt.

## Ingest

ffmpeg 5.1's RTMP listener only logs `Unexpected stream` for a wrong key, and then decodes the feed. Its SRT
passphrase would be visible in the process list. All listeners therefore run in the publisher, and
ffmpeg only reads a pipe. That also ends ffmpeg when the publisher is killed, and lets it restart under a
connected sender. Its output is Matroska, since two raw pipes would lose the timestamps, and constant
frame rate filters would turn a timestamp jump of an hour into an hour of filler.

A new ffmpeg delivers its probing backlog in a burst. Starting in that burst could cut content without a skip,
so the buffer now waits for the burst to end. [Ingest timing](ingest-timing.md) later replaced that one
process with one per track.

## Playback

Skips are removed from the WebM timeline, because Media Source Extensions stall at a gap. Until the next
keyframe the muxer holds the picture. With VP9's one-byte `show_existing_frame`, Firefox 153 was black in
9 of 71 samples; with a synthesized all-skip inter frame, in 0 of 134. Pausing to refill after a skip
cut its stalls from 10 in 20 s to 2 in 15 s, with one chunk in ten skipped.

Ten minutes with real processes on an overloaded host, with a new layer limit every 7 s, 90 skipped chunks
and one publisher restart: neither browser had a playback error, a reconnection or a black sample.
Chromium dropped 7 of 14,787 pictures and Firefox 209 of 14,688. The buffer stayed between 0.31 and
0.69 s in nine samples of ten. The load held the encoder at 360p for most of that run.

# Layer structure: H.264 with prediction between anchors

The code and the files named here are in `journal/studies/code` of commit `1ea4c2f`. Patches apply to `767cf0d`.

**Build it, after a test on hardware decoders.** On real football the penalty falls from 1.55 to 1.07, and the top layer's
from 2.46 to 1.26. Much of that comes from B frames: single-layer x264 itself scores about 0.8.

## Results

Means of three 4 s broadcast excerpts at 1080p25. The penalty is a prefix's rate, audio included, over the rate at which single-layer
VP9 reaches its VMAF. Both rates are measured, because that yardstick overshoots by up to 18 %. With nominal rates, as in
`measure_quality.py`, the mean falls from 1.73 to 1.16. Cores are CPU seconds per second; only today's include scaling.

|Structure |VMAF of layers 0 to 4 |Mean penalty |Of layer 4 |Mean by PSNR |Cores|
|---|---|---|---|---|---|
|Single-layer VP9, speed 7 |41.8 67.4 83.2 92.8 97.6 |1 |1 |1 ||
|Today: 1080p, level 4 |40.8 55.5 67.4 81.8 86.5 |1.55 |2.46 |1.61 |3.6|
|Today's best: 720p, level 0 |43.2 56.8 68.1 82.5 91.0 |1.41 |1.83 |1.49 |3.0|
|**Recommended** |**48.4 59.8 77.7 89.7 95.2** |**1.07** |**1.26** |1.10 |1.9|
|… no prediction between layers |48.4 59.8 72.0 86.4 92.4 |1.23 |1.71 |1.25 |1.9|
|… only at switch points |48.4 59.8 76.0 88.4 93.9 |1.13 |1.48 |1.16 |1.9|
|… in every frame (reconstructions, not muxed) |48.4 59.8 78.4 90.0 95.8 |1.04 |1.18 |1.08 |2.7|
|… a switch point in every chunk |48.4 59.8 72.3 84.8 93.0 |1.25 |1.63 |1.24 |1.9|
|… keyframes every 2 s, with larger bursts |50.8 64.9 79.9 90.3 95.4 |0.96 |1.23 |0.99 |1.9|
|… base at 720 rows, near QP 51 |45.4 66.2 78.7 89.9 95.2 |1.03 |1.26 |1.06 |2.2|
|… heights 540, 540, 1080, 1080, 1080 |48.4 66.9 66.4 87.6 95.1 |1.14 |1.27 |1.14 |2.7|
|Five x264 streams, its own rate control |40.8 53.4 67.2 84.0 91.2 |1.38 |1.77 |1.37 |3.4|
|libaom 3.14 real-time SVC, speed 7 |45.8 57.8 72.1 84.2 90.5 |1.38 |1.92 |1.42 |3.4|
|Five SVT-AV1 4.2 streams, preset 8 (base of 321 to 415 kbit/s) |65.4 77.1 78.7 88.3 93.2 |1.07 |1.69 |1.19 |4.1|

On one excerpt, five VP9 streams gave 1.83 with libvpx 1.17, and 1.55 with look-ahead in 1.12.

|Other clips |Today, 1080p |Recommended|
|---|---|---|
|Generated pitch with a cut: penalty |1.53 |1.12|
|Blurred close-up (bird): penalty; by PSNR |1.81; 1.95 |1.20; 1.57|
|Generated pitch, 50 frames/s: VMAF |37.2 42.8 46.8 53.0 81.0 |39.6 45.0 73.3 84.4 91.6|
|Real football retimed to 50 frames/s: VMAF |27.8 35.7 41.1 48.1 80.7 |27.0 32.4 68.0 83.9 92.4|

At 50 frames/s, layers 2 to 4 have penalties of 1.09 to 1.44, and all layers take up to 3.4 cores.

|VMAF with one chunk late in every second (95.5 with none) |Layer 4 late |Layer 2 late|
|---|---|---|
|Wait for the switch point, as today |91.2 |68.2|
|Substitute the lower anchor, with drift |93.4 |75.6|
|**Decode the anchors one chunk late**, bit-exact |94.3 |88.4|

|Software decoder: every prefix, drops, climbs, late anchors |Result|
|---|---|
|ffmpeg 5.1 |The luma of 29,454 frames in 147 streams equals the encoder's.|
|Chromium 156, WebCodecs |So does that of 2,967 pictures.|
|Chromium, Media Source at live pace |No error. It presented at most 2 of 510 hidden frames. At 50 frames/s, two of three runs stalled once with a 0.42 s buffer, and none of three with 0.62 s.|
|Firefox 153, both APIs |No error or stall. It presented 9 of 510 hidden frames. Pixels were not compared.|

## Design

- **Ladder.** Heights are 540, 720, 720, 720, 720. Layers 2 to 4 have 50 frames/s.
- **Anchors.** A chunk's last picture is a P frame with two references, in this order: the layer's previous anchor, and
  the anchor of the layer below. Layers 0 and 1 have only the first.
- **B frames.** The other pictures form a binary hierarchy between the layer's own anchors, so no chunk waits for the next.
- **Switch points.** Once a second, the anchors of layers 0 and 1 are intra, and the others predict only from below.
- **Payload.** Each frame carries its type, QP and CABAC slice data.
- **Muxer.** The viewer writes the parameter sets and slice headers of one High-profile stream (`avc3.64002a`, 8 references, reordering
  depth 7) in fragmented MP4. It holds the highest layer's frames, and the lower anchors as hidden frames: at most 19 a second.
  A switch point is repeated as an IDR frame, which costs no traffic.
- **Hidden frames.** H.264 outputs every frame, so they start 1.5 ms before the same picture. WebCodecs can simply discard them.
- **Changes.** A drop works at any chunk. One to layer 0 replays its anchors. Peers should fetch a late segment for 200 ms past its playout.
  Both add hidden frames of old pictures: Firefox presented 2 of 59, Chromium none.

|Setting |Value|
|---|---|
|x264 0.164.3095 |`preset=medium tune=psnr subme=7 weightp=0 weightb=0 direct=spatial threads=1`, constant QP per frame|
|Anchors, in addition |`me=umh merange=24`|
|QP offsets |Switch point −3; B levels +3, +5, +6; odd pictures at 50 frames/s +8|
|Rate control |Causal, one QP per chunk, within today's limits per second. A switch point's chunk aims at 36 % of a second at most. The largest chunk was 2.4 times the mean (today 2.2, on one excerpt).|

## Costs and risks

1. **No hardware decoder, Safari, TV or sound was tested.** Play `verify.html` on an iPhone, an Android phone and a TV first.
   If hidden frames fail there, omit prediction between layers (1.23).
2. **x264's public API cannot set references.** `frame_coder.c` uses its internal headers, which pins the version. x264 is GPL, so
   the encoder belongs in a separate executable. H.264 patent licensing needs a decision.
3. **Delay rises by about 0.3 s.** The player needs 0.2 s more buffer. From per-frame CPU times, layer 4 is ready 0.18 to 0.27 s after
   its chunk, and at worst 0.34 s (today 0.08 to 0.24 s). No parallel real-time encoder was built.
4. **Layer 1 gains least,** loses 2 to 3 VMAF points on fast or blurred motion, and has blockier grass.
   PSNR around players rises by 0 to 0.5 dB there, and by 1.5 to 2.1 dB above.
5. **Not built:** lower heights for scenes that exceed the base rate at QP 51, and skipped base chunks.

## Wrong guesses

- **Frame rates as steps.** The even pictures hold 83 to 85 % of a layer's bytes, so doubling the frame rate cannot fill a step of 1.7 times the rate.
- **VMAF with repeated pictures** misleads. Lossless video scores 57 to 63 at 25 frames/s, and 34 to 38 at 12.5. Much of the gain in
  layers 2 and 3 at 50 frames/s is this effect.
- **Hidden frames of 0.1 ms.** Chromium presented 168 of 361, in place of the real picture.
- **Reusing lower B frames** gave 1.33. Bi-predicted anchors gained nothing.

## Method

Single runs. The excerpts were H.264 below 4 Mbit/s, rescaled to move their block grid, and were used for tuning. Trial encodes initialize
the rate control. In `layer-structure/`, start with `prepare_clip.sh`, `measure_h264.py` and `verify_h264.py`.

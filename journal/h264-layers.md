# H.264 layers

## Problem
On real football, the five VP9 layers cost 1.6 times the rate of one stream of the same quality, and the top one 2.6 times. An iPhone without VP9 cannot be a peer,
and origins transcode for it. A prototype in H.264, with B frames inside each chunk, scored 1.23. But it set references through x264's private headers, and repeated
each keyframe as a hidden frame.

The *penalty* is a prefix's measured rate over the rate at which single-layer VP9 reaches its VMAF. Tuning used three 4 s broadcast excerpts. Three others, from two other matches,
were *held out*. All figures are single runs at 1080p25 unless stated.

## What x264's public interface allows
Frame types and quantizers can be forced. Three things are missing.

| Missing | Options | Choice |
|---|---|---|
| Output without delay. x264 holds back as many pictures as it allows B frames, and takes no input after a flush. | Accept 160 ms, and a rate control that lags by a chunk. A new encoder per chunk, at three times the anchors' cost. | *Fillers*: P frames marked with `X264_MBINFO_CONSTANT` push the frames out. Each equals the anchor before it, so the stream is exact without them. They take 10 ms per chunk at 720p. Each is compared with the all-skip slice. |
| Undoing a chunk that is too large. `x264_encoder_invalidate_reference` refuses B frames. | An IDR frame in its place | Encode the anchors since the keyframe again, which gives the same bytes. That failed until a filler followed the keyframe too: an anchor's search starts from the frame before it. |
| A binary hierarchy. Reference B frames are coded in display order. | At 50 frames/s, VMAF of layer 4 on retimed football: one reference among nine B frames 85.1, two 86.7 | Two groups of five, 88.1 |

Dropping fillers, repeating a picture and changing layers all renumber frames, so the payload has slice data only, and the viewer writes the headers.

## Structure
| Step, on the tuning clips | Penalty | Top layer |
|---|---|---|
| The prototype | 1.23 | 1.71 |
| Its structure through the public interface | 1.255 | 1.71 |
| **A closed group of pictures:** the keyframe first in its chunk | 1.307 | 1.77 |
| With layer 1 at 540 rows, a keyframe offset of −4, and coarser late anchors | 1.284 | 1.76 |

The prototype's keyframe is the last picture of its chunk, and the B frames before it predict from it. Players and HLS need an IDR frame, so it would be decoded, and in HLS sent,
twice a second. The closed group costs 4 %, and a stream that keeps its layer is then an ordinary one. Only a drop between keyframes needs frames of a few microseconds.

| Change to the last row, alone | Penalty | Kept |
|---|---|---|
| `subme=10 trellis=2` for anchors | 1.258 | As `subme=9` |
| `me=umh` for B frames | 1.260 | Yes |
| B offsets +4 and +7, not +3 and +5 | 1.268 | Yes; +5 and +9 gained nothing more |
| No fast skip or decimation | 1.271 | Yes |
| A coarser P frame in the keyframe's chunk | 1.276 | Yes |
| Implicit weights; deblocking at −1 | 1.280 each | No |
| Psychovisual tuning | 1.296 | No |
| A keyframe chunk of at most 32 % or 42 % of a second, not 36 % | +0.008, −0.021 | No: 42 % raises the largest chunk from 2.05 to 2.42 times the mean |

The top layer at 1080 rows scores 1.82 against 1.77, and the base at 360 or 720 rows 0.81 against 0.73. Staggering the layers' keyframes would flatten the bursts, but HLS variants must align.

## Result
| Encoder | Tuning clips | Held out |
|---|---|---|
| VP9 at 1080p, level 4; at 720p, level 0 | 1.55, 2.46; 1.41, 1.83 | 1.61, 2.62; 1.42, 1.79 |
| The prototype, whose rate control starts from trial encodes | 1.23, 1.71 | 1.28, 1.69 |
| **This encoder at level 1** | 1.24, 1.74 | 1.31, 1.76 |
| The same on a second pass over the clip, so without its start | | 1.29, 1.74 |
| At levels 0, 2, 3 and 4 | | 1.31, 1.32, 1.36, 1.38 |

The aim was 1.25 and 1.75. The mean misses it on the held-out clips, as the prototype's does. With a 1080p50 feed, eight cores reach only levels 4 and 5, of which decoding and scaling take 2.3 cores.
Of a chunk's time, 22 ms are serial: 8 for the pictures' transfer, 4 for AAC and 10 for fillers. Eight threads per layer in place of four shortened it by 3 to 13 %.

In the simulator, on four audiences of 200 viewers, the sizes of 38 s of football give a `quality_efficiency` of 0.874, and those of VP9 0.884, with no broken gate.
The keyframe chunks are 1.83 times the mean against 1.62, and the enhancement layers use 95 % of their rates against 96 %.
Limiting a chunk to 32 % of a second brought the keyframe chunks to 1.66, but the layers then used 92 to 95 %, the efficiency was 0.868, and the penalty rose by 0.02. It was not kept.

## Dropping a layer
The lower layer's anchors are replayed in the first 1.5 ms of the chunk. Chromium discards a frame within 1 ms of one that it has queued, so it kept the replayed keyframe, and showed an old
picture 15 times in 70 s of frequent drops. A repeat of the last picture now comes first, in a media segment of its own if the size changes: no old picture in 51 drops. Firefox's were not counted.

## Rate control
It is the prototype's, with these corrections.

- **Scaling the size by the difference between pictures** made it worse: 1.293 against 1.273. That difference now only detects cuts.
- **The debt against a planned size** did not sum to the target, so a layer used 89 to 95 % of its rate on noise. It is now the plain sum against the target.
- **On camera noise, a keyframe's size doubles every 2.6 QP,** not 6.5, so each was encoded twice. A retry now measures that slope.
- **Near QP 51 motion vectors take most bytes.** Seven retries in a row gained nothing, and their sizes lowered the resolution. A retry that saves under 10 % is now the last.

## Sound
The mono mix is coded as two equal channels, so one AAC configuration serves every layer. FFmpeg's default coder at 24 kbit/s took 30 to 35 kbit/s and had 8 dB of SNR on a tone,
and its intensity stereo inverted one channel. The `fast` coder holds the rate, with 64 dB. On a broadcast's sound it has 7.8 dB, and Opus 11.7 dB. Nobody has listened to it.

## Containers
Safari's decoder takes parameter sets only from `avc1`, and ffmpeg ignores a second `moov`, so a change of size gets both a new initialization segment and in-band sets.
Composition offsets are positive, which starts the stream at 0.2 s. `mp4-atom` and `h264-reader` add 40 kB to the compressed WebAssembly module.

HLS parts last 1 s, so each starts with a keyframe, and the hold-back of 3 s covers an origin's wait for repairs. A part is announced before it exists, so its name has the digest of the chunk before it,
and is cached for only 10 s. The other origins are not listed as backups, since an origin does not know their public URLs.

## Prediction between layers
It needs no private header. Anchors are reproducible, so an upper layer can encode the lower layers' first picture again with their quantizers, drop those frames, and refine the result with a P frame.
An offline experiment with the prototype's rate control, on the held-out clips:

| Keyframes | Penalty | Top layer | Cores |
|---|---|---|---|
| Independent | 1.254 | 1.72 | 3.1 |
| Refined, heights 540, 540, 720, 720, 720 | 1.139 | 1.40 | 3.4 |
| Refined, heights 540, 720, 720, 720, 720 | 1.126 | 1.40 | 3.5 |

It is not built into the product. It puts up to three hidden frames into every second, also in HLS, and a lower layer's retry invalidates those above it. The prototype's
1.07 also needs a second reference in every anchor, which this method gives only by encoding all lower anchors in each layer.

## To delete VP9
`VideoCodec`, `WebmMuxer` with `vp9.rs`, `webm.rs`, `layer_switch.rs` and the payload of version 2, the encoder's `chunk`, `layer`, `video`, `vpx`, `audio` and `rate_control`,
the ingest crate's `transcode`, HLS's `transcoder` and `playlist`, and the player's `WEBM` format and `hasH264Layers`.

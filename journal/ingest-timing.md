# Ingest timing: feeds that change within a connection

## Problem

One ffmpeg process read the whole feed and wrote both tracks to one Matroska pipe. Feeds sent to real
processes showed four faults with one cause: that process fixes its streams, output size and filters when
it starts, and its muxer holds each track for the other.

- Sound that paused stalled the picture. After 12 s without it in MPEG-TS, ffmpeg took the gap for a
  discontinuity, and skips and lost lip sync lasted to the end of the feed.
- A track or PID that appeared later was never mapped.
- A feed that started at 360p was scaled to 360p for good, and colour tags were ignored.
- The jitter buffer measured its level in decoded output, so the pictures that ffmpeg holds counted as an
  underrun once the frame rate fell.

## Options

| Option | Outcome |
|---|---|
| Restart the one process when the streams change | Not built. It leaves the muxer's waiting, and loses both tracks at each change. |
| Link libavformat and libavcodec | Not built. The one binary would load them in every viewer (`ffmpeg -version` takes 70 to 115 ms), and a decoder's crash would end the publisher. |
| Demultiplex in the publisher, and run one ffmpeg per track | Chosen |

`mpeg2ts-reader` parses packets, sections and PES headers. Its demultiplexer is not used, because it ignores
a table whose version number is unchanged, and ffmpeg starts every run at version 0.

MPEG-TS reaches a decoder as MPEG-TS with one stream, because a PES packet may hold several frames or part
of one, and only that demultiplexer runs ffmpeg's parsers. The parser holds one picture. Each datagram's
video is passed on as a PES packet of known length, which saves a second one.

## Decisions

**Timestamps are spliced before decoding.** Only there is the arrival time known, which tells a gap from a
jump. The first version looked at decode times alone. With B-frames, a change from 25 to 5 frames/s steps
them back while presentation times continue, and splicing that left the picture 370 ms late for good. Now
either kind of time can show continuity, and a small step in one track yields to the sender after 2 s.

**The read position follows packet arrivals,** per track, and ignores a track that has paused. The level
therefore depends on neither the frame rate nor the decoders.

**Frames leave ffmpeg behind a `framecrc` line.** The Matroska muxer writes a cluster only when the next
packet comes, and its header fixes the size. `tee` writes a line with the time and length, then the bytes.

**`showinfo` selects the colour conversion.** No filter branches on a frame's tags, and parsing them would
take a parser per codec. When the log shows other tags, a new process gets the last 2.2 s of packets
again. It has output after 70 to 130 ms, well within the buffer. The same replay hid a killed decoder
completely in a feed with a keyframe every 2 s.

**Tone mapping uses `zscale` and `tonemap`.** For 100 frames of 1080p HLG that took 4.9 s of CPU time beyond
decoding, and a Hald lookup table 6.5 s. The BT.601 matrix goes through `scale` (3.3 s, against 1.0 s for
`zscale`), because some builds of ffmpeg lack `zscale`. A flat colour arrives within 1 of 255 levels from
BT.601, full range and HLG.

## What failed

- With `-probesize 4096`, a new decoder waited for a second picture, and lost the first at 2 frames/s.
- After AAC changed from 44.1 to 22.05 kHz, the demultiplexer still spaced the frames of a PES packet by the
  old rate, which cut holes in the sound. `-fflags +nofillin` leaves that to the decoded sample count.
- Restarting the decoder for a new sample aspect ratio changed nothing, because the filters take their
  geometry from the first replayed picture. `eval=frame` works in ffmpeg 5.1. ffmpeg 9 reports the first
  ratio for every picture.
- The raw encoder's `-threads 1` also limited the filters. 6 s of 1080p50 HLG took 9.3 s, and the live
  picture froze. With `-filter_threads 0` it takes 2.9 s.
- A feed that ended after a stall published the decoders' last frames as one more chunk after a skip.
- `-autoscale 0` is an output file named `0` in ffmpeg 9. `-noautoscale` works in both.
- On a host with a load average near its 32 cores, a late audio track once lost its first 0.2 s. That was
  before the probing was shortened; the decoder's start still has to fit in about 350 ms.

## Result

Median delay from a frame entering a sender to its bytes leaving a viewer's `/live.webm`, on real processes
with a 3 s playout delay, at 360p25, in three alternating runs:

| Feed | One process | One process per track |
|---|---|---|
| RTMP | 5.03, 5.05, 5.02 s | 4.34, 4.36, 4.41 s |
| MPEG-TS in UDP | 5.13, 5.12, 5.12 s | 4.40, 4.34, 4.39 s |

The buffer's 0.8 s now includes decoding, which used to come before it.

# Ingest on libav

## Problem

The publisher demultiplexed MPEG-TS itself, remultiplexed each track for an ffmpeg process, and read that
process's `showinfo` log and `framecrc` text. Feeds sent to real processes showed what that plumbing lost:

- E-AC-3 and DTS were silent, and AAC-LATM was for 20 s after a join. Packets of 192 or 204 bytes, tables in several
  sections and a declared but empty program gave no picture.
- Nothing reported damage: 286 of 350 pictures were corrupt while `/health` was 200.
- Nothing bounded the input. An unpaced RTMP sender took 1 GiB in 10 s, a 16000x8000 picture 2.4 GiB, and
  alternating formats started a process each and blocked ingest for 20 s.

[Ingest timing](ingest-timing.md) had rejected libav for its load time in viewers and for crashes. A second
executable answers both.

## Where the process boundary is

| Option | Outcome |
|---|---|
| The whole ingest in the child, listeners included | Not built. A decoder's crash would disconnect the encoder, and the secret would have to reach the child. |
| The child demultiplexes, and returns packets for the publisher to splice | Not built. Every packet would cross the pipe three times. |
| **Listeners, FLV tags, buffer and monitor in the publisher; demultiplexing, timeline, decoders and filters in the child** | Chosen. Requests carry the arrival time, so the child's start-up and queues do not affect the timeline. |
| `dlopen` in the one binary | Not built. It gives no isolation. |

The executable is a second binary of the package `tollbridge`, so `cargo build`, `cargo install` and the Debian
package put it beside the first, where the publisher looks for it. The linker drops libav from the first binary,
and a test checks that with `ldd`.

`ffmpeg-next` 9.1 is the binding, since it builds against Debian 12's 5.1 as well as later versions. `rsmpeg` 0.18 has
features only for version 6 and later. The binding lacks parsers, format probing and opening an input without
analysing it; `libav.rs` adds those. Only 5.1 was run.

The old replay of the last 2.2 s into a new decoder is gone. It served format changes, which now happen in place.
After a crash it would replay the cause, so the picture waits for a keyframe instead.

## What libavformat 5.1 cannot do for MPEG-TS

| Feed | libavformat alone | Kept in front of it |
|---|---|---|
| 2 s of H.264, then 2 s of MPEG-2 on the same PID | 50 of 100 pictures and 901 errors. It sets a PID's codec once. | `tables.rs` follows PAT and PMT, and each change opens a new demuxer. |
| Every transport packet sent twice, as the standard permits | 100 pictures for 50, and 218 errors | `packet_filter.rs` drops duplicates. It counts continuity gaps too, which libavformat only flags. |
| A PAT in two sections | By its source, each section clears the other's programs. `ffprobe` on a file still listed both, so this was not confirmed. | The selector takes the programs from `tables.rs`. |
| Stream types 0x11, 0x82, 0x87 and untagged private ones | By its source, it probes them, and holds the packets of all streams meanwhile. | It probes one packet. A table names those types, and `codec_probe.rs` probes private streams without holding others. |
| 2 frames/s | By its source, it holds two pictures, one in the demuxer and one in the parser. That is 1 s, in a buffer of 0.8 s. | `framer.rs` runs libavcodec's parser itself, and flushes it when pictures are 150 ms apart. |

Following the tables needs packet boundaries, so the filter also finds the packet size. A new demuxer would skip
the rest of each PES packet that is under way; an inserted empty PES header prevents that, and a test changes the
tables about 50 times in 2 s and gets identical pictures. libavformat keeps PES reassembly, timestamps and
descriptors.

The FLV tag parser stays, because 5.1 cannot read Enhanced RTMP. Frames now go to libavcodec directly, not through
Matroska. The Flash codecs stay as a table of names, because `ffmpeg -f flv` sends Sorenson H.263 by default.

## Other causes

- **The disturbed start at a long SRT latency was not the jitter buffer,** as its warnings suggested. The feed was live
  1.2 s after a caller with a latency of 2 s had connected, so libsrt 1.5.1 had delivered messages early. It did that
  only with blocking reads that time out. With polled reads the intervals between flashes went from 1.8, 1.0, 1.0 s to
  all 1.0 s.
- **One wrong timestamp froze the picture** because the filter that halves 50 frames/s dropped every picture before
  the last one that it had kept. It now keeps a step back, and the queue removes the outlier.
- **Untagged SD** is recognized by the rasters of television, not by a height up to 576. 640x360 and 960x540 are scaled
  HD, and have been treated as BT.709 so far.
- **An unpaced sender is refused, not slowed down by TCP.** Slowing it would also keep a real encoder's initial backlog as
  delay for the whole match, and has no equivalent for UDP.
- **`srt-caller://` is a scheme of its own,** because `srt://...?mode=caller` is documented as the encoder's URL, which
  names a listener.
- **A feed that was never audible is healthy,** with a warning. Encoders add silent tracks on purpose, and a health check
  that always fails reports nothing. One burst of loss is only logged and counted, so that it causes no handover.

## What failed

- TrueHD was silent: its decoder needs the channel count that the parser has read. A decoder now opens with the
  parser's parameters.
- libavcodec's HEVC decoder flags no concealed frames. With 2 % of the video packets overwritten and none lost, H.264
  reported 49 of 100 pictures, MPEG-2 68 and HEVC none. `err_detect=explode` reported 5 and lost 6 pictures, so it is off.
- The relevant code grew, although the remultiplexer and the log parsing are gone. Without tests, `ingest/` went from
  3,844 to about 3,300 lines, and the new crate adds about 2,700. That includes what did not exist: RTP, multicast, the SRT
  caller, stream selection, the monitor and the limits.

## Result

Real processes, on a 32-core host with a load average above 30, old and new alternately.

| | ffmpeg processes (`d4570e1`) | libav |
|---|---|---|
| Median delay from the encoder to `/live.webm` at 360p25, RTMP | 4.34, 4.31, 4.38 s | 4.38, 4.38, 4.28 s |
| The same, UDP | 4.33, 4.34, 4.30 s | 4.32, 4.39, 4.33 s |
| The same, SRT with 120 ms | 4.48, 4.52, 4.51 s | 4.47, 4.40, 4.50 s |
| CPU time of the decoding processes for 11 s of 1080p50 at 10 Mbit/s, scaled to 720p | 7.37, 7.46, 7.32 s | 6.61, 6.64, 6.55 s |
| Their resident memory | 152 to 157 MiB | 97 MiB |
| Peak memory of the publisher with an unpaced sender | 1 GiB | 81 MiB |
| Peak memory of decoding a 16000x8000 picture | 2.4 GiB | 98 MiB, refused in 0.2 s |

The delay is unchanged. It is the playout delay and two fixed buffers, and the phase of the chunk clock moves it by
up to 0.2 s between runs.

150 files with up to 2,000 random bytes replaced crashed no ingest process. The RTMP fuzz target ran 5.5 million inputs in
300 s, with debug assertions and without a sanitizer, and found nothing.

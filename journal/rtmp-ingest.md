# RTMP ingest

## Problem

Two valid feeds failed with `rml_rtmp` 0.8 and ffmpeg 5.1 as the FLV reader.

- An encoder may send audio chunks between the chunks of one video message. `rml_rtmp`, which is
  unmaintained, panicked on such a feed.
- Enhanced RTMP carries HEVC, AV1, VP9 and Opus. ffmpeg 5.1 has decoders for them, but its FLV reader
  does not know the enhanced headers. The encoder stayed connected and nothing played.

## The protocol

The candidates were judged from their source, not run.

| Option | Finding |
|---|---|
| `scuffle-rtmp` 0.2.3 | Abort and aggregate messages are marked as not implemented. Needs Tokio. |
| `rtmp-rs` 0.6.0 | Handles Abort, but its server does not unpack aggregates. It reserves the announced length of a message on every chunk stream before the bytes arrive. Needs Tokio. |
| `rtmp` 0.6.6 | Discards aggregate messages. |
| `shiguredo_rtmp` 2026.1.0-canary.6 | A prerelease, with no aggregate messages. |
| **An implementation from the specification** | Chosen. A server that only receives needs a small part of RTMP. |

Three choices keep it small and bounded:

- The server needs a command's name, its transaction id and the stream key, which all precede any
  object. So the AMF parser reads scalars only. The earlier recursive parser needed a 32 MiB stack.
- The handshake is the plain one. With a zero version in S1, ffmpeg 5.1 and 9.0, OBS 29, and GStreamer
  1.22's `rtmpsink` and `rtmp2sink` all publish, so no digest is computed.
- Acknowledgements are sent below the chunk reader. Sending them between messages would deadlock with
  a sender that obeys a window smaller than one keyframe.

The specification repeats an extended timestamp in every continuation chunk, and some senders omit it.
The reader compares the next four bytes with the value that it already has, and treats them as payload
if they differ. The property test sends both forms.

A publisher used to be disconnected after 3 s without data, so a pause needed a reconnection. The
timeout exists to free the slot after a broken connection. It now applies only while another encoder
with the stream key waits.

## The codecs

| Option | Finding |
|---|---|
| Require an ffmpeg that reads Enhanced RTMP | Debian 12 has 5.1. |
| `scuffle-flv` 0.2.2 for the tag headers | It returns parsed configuration records, where a decoder needs their bytes, and brings a parser crate for each codec. |
| Every codec in Matroska | Matroska has no codec id for the Flash codecs, and Sorenson H.263 is what `ffmpeg -f flv` sends by default. |
| **Current codecs in Matroska, Flash codecs in FLV** | Chosen. Frames and configuration records have the same layout in Enhanced RTMP and Matroska, so they are copied without parsing. |

The exceptions are in the configuration. ffmpeg 9 sends FLAC's STREAMINFO without the signature that
the specification asks for, Opus may have no header, and VP9's record becomes colour elements.

Failed: MPEG-4 part 2, under its unofficial FLV id 9. ffmpeg's own FLV writer damages those frames, and
ffmpeg cannot decode the file that it wrote. The codec is refused by name.

## The stream key in `--source`

`rtmp://HOST:PORT/live` is accepted, and its application name is neither checked nor logged. For
`/live/KEY`, ignoring the key would leave the listener open while it looks protected, and using it
would put a secret on a command line. So that form is refused, with an error that does not quote it.

## Opus

`opus` 0.3 depends on the unmaintained `audiopus_sys`. `opus` 0.4 moves to `opusic-sys`, but offers no
way to turn off its `bundled` feature, which compiles a private libopus with CMake. `opusic-c` has that
switch, so the binary still links the system's libopus and the package dependencies are unchanged.

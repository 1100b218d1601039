# HLS

## Problem

TVs and many phones decode no VP9. They need H.264 from a CDN, which must be able to change origins within a match.

## Where to encode

Only the last option was built.

| Option | For | Against |
|---|---|---|
| At the publisher, sent to each origin | One generation of coding loss, and one encoder | Up to 4.5 Mbit/s more per origin, which nearly doubles the publisher's uplink, and cores where they are scarcest, even without an HLS viewer. |
| One continuous encoder at each origin | Rate control across segments | Its output depends on when it started, and it must always run for the first viewer to rewind. |
| One process per segment at each origin | Identical bytes at every origin, no encoding without viewers, and a crash costs one retry | A second generation, no B-frames, and 2 s of delay for the encoding. |

AAC frames of 1,024 samples do not divide 2 s. They lie on a grid of the stream clock, and each job encodes and discards eight frames on either side.
A test joins two origins' segments, and finds no click in a tone.

## Results

Real processes, single runs on a busy host, with the earlier payload of mono sound and 25 frames/s.

| Measurement | Result |
|---|---|
| Child processes' CPU time for both renditions of a 720p stream that fell to 540p | 0.7 cores |
| First byte of a 720p segment that nobody had requested | 1.3 s |
| `benches/hls-flood target/debug/tollbridge 30 12`: 20 HLS clients beside 12 viewers that do not relay, on 30 Mbit/s | HLS got 8.2 Mbit/s. The viewers skipped none of 1,972 chunks, and went from 3.7 to 3.0 layers. |

## What failed

- An idle origin's measured budget was 958 kbit/s on loopback, so it refused its first HLS viewer. It now measures ahead of requests, and reached 70 Mbit/s.
- hls.js stalled on a playlist with one segment. The playlist now appears with three.
- The last segment could not be encoded, because the chunk that marks the end has no payload.
- At nice 19 the encoders got no time beside any busy process. On two cores with two busy loops, the browser's fallback test failed in its one
  run, and passed both runs at five levels below the origin. With five browser tests and compilers on three cores, `hls.test.js` passed 0 of 8 runs
  before and 3 of 4 after. The fallback test failed every run there with both: those cores have no time for the 720p rendition.

# The player

Figures are from real processes and headless browsers without an audio device, on 32 cores at a load average of 33 to 70.

## Where the history lives

A rewind of 60 s needs 34 MB at 4.5 Mbit/s. The viewer's playout log could hold it, but every viewer would pay for it, and
each source would need a seek request. The browser's own media buffer holds it instead, so a source only streams.
A paused browser cannot evict by itself, because nothing has been played, so the player removes the oldest media, also at a
`QuotaExceededError`. A reconnection continues the same buffer at a timestamp offset, which keeps the history.

## The buffer

The page showed 3.7 s while the screen was 4.8 s behind the encoder: it left out the ingest. Its buffer was a fixed 0.6 s
with a tolerance of 0.2 s. A smaller fixed buffer would stall on any device that reads far ahead, so the target starts at
0.42 s and grows with evidence: lateness, measured by the burst that follows it, and stalls before a chunk is due. A skip
has no burst and adds no delay. Other minimums were not tried.

| `benches/player/measure-delay.js 60` | Medians, s | Shown, s | Stalls |
|---|---|---|---|
| 74285ca | 4.79, 4.83, 4.89 | 3.7 | 0 |
| The player's buffer alone | 4.62, 4.68, 4.72 | 3.4 to 3.5 | 0 |
| With the shorter ingest, and its delay in the payload | 3.70, 3.76, 3.79 | 3.7 to 3.8 | 0 |
| The same at a playout delay of 2 s | 2.71, 2.77, 3.02 | 2.7 to 2.9 | 0 |

Firefox had no stall in 50 s with either buffer. The growth of the buffer is tested only in virtual time.

## Clicks

`benches/player/measure-clicks.js` plays a sine of amplitude 0.5, and changes between mono and stereo layers. The first
run had one step of 0.06 at a change down, which looked like the change-over's fault. It was not: in the next 40 changes, all four steps
coincided with a change of the playback rate, at which Chromium enters or leaves its pitch correction.

| Correction of the buffer | Intervals with a rate change | Largest step in those | In the others |
|---|---|---|---|
| 4 %, pitch preserved | 4 | 0.50 | 0.0004 |
| 1 %, resampled | 7 | 0.0004 | at most 0.0005 |

The cost is a sixth of a semitone during a correction, and 20 s instead of 5 s to remove an excess of 0.2 s.

## hls.js

A default URL on a public CDN would send every fallback viewer's address to a third party, so the embedding page names its
own copy. Chromium's native HLS reports no seekable range for a live playlist, so a named library takes precedence.

## Removed media

The test of a long pause failed under load. Playback had resumed at the oldest media of a full buffer, and the next append removed
that media before the seek was complete. After 5 s without a picture, the player discarded the whole history. The same happened with any buffer
when a burst overtook a rewound viewer, which the test now constructs. After each append, a position that was removed moves to the oldest media.

## An iPhone's `ManagedMediaSource`

The rules are from the Media Source Extensions draft, and from WebKit's `ManagedMediaSource.cpp`, `SourceBufferPrivate.cpp` and
`VP9UtilitiesCocoa.mm`. No device was available. `web/player/test/managed-media-source.js` implements them over Chromium's `MediaSource`.

| Rule | Consequence |
|---|---|
| The source opens only with remote playback disabled, or with a second `<source>` for AirPlay. | It is disabled while the peer plays. With an HLS alternative, WebKit would replace the media under the player, which no mock can show to work. |
| Any range may be evicted. WebKit takes the played media first. | `bufferedchange` moves a rewound position to the remaining media. A reconnection after a total eviction continues at the playback position, not at time 0. |
| `streaming` ends with 30 s buffered ahead, and starts again below 10 s. It advises when to fetch, and no append is refused. | Live playback is 0.42 s behind the newest media, so only a pause or a rewind ends it. |
| On iOS, VP9 is supported only with a hardware decoder. | Other iPhones keep HLS. |

There were three ways to answer the end of streaming:

| Option | Cost |
|---|---|
| Stop at once | A live chunk cannot be fetched later, so a fan who rewinds a minute would lose the next 50 s of the match. |
| Hold the chunks in JavaScript | The same memory, which the system could no longer evict, and a second history to seek in. |
| **Stop when the history is full** | None: from then on, every new second would remove an unwatched one. The peer drops to the base layer meanwhile. |

The player reads `streaming` after each append and each status, so it needs no listener for the two events. It also no longer relies on frame
counts or on a canvas there, since a platform that withheld them would make it reconnect every 5 s.

## The useful number of layers

A page learns a layer's height only by receiving it, and heights change with the publisher's load. The limit therefore uses rates, which every
chunk states: the top rate, scaled from 1,080 rows by the 0.75th power of the pixel count. That exponent is the usual rule of thumb, and was not
measured here. Alone, it would also limit a 360p broadcast in a 720-row window, where every layer helps. So it applies only after a picture as high as the display.

The core relays only what it receives, so a limited page forwards only its own layers. It then takes less from the overlay, and gives the same uplink to the lower layers,
which every viewer needs. The effect on an audience in which most strong relays have small windows has not been measured.

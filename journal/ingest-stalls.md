# Hiding a stall of the feed

## Problem

The jitter buffer starts at 20 ms and grows only after media has missed its chunk. So the first stall of a remote feed, such as one TCP
retransmission timeout, held the picture. Only time can hide a stall: either more delay, or a part of the overlay's playout delay.

## Options

Real processes on loopback: ffmpeg sends 360p25 through a proxy that stalls three times, 5 s apart. One run each. The delay is the
publisher's `delay_ms`, before and after the stalls. Without a stall it goes from 133 to 197 ms, as the encoder uses its spare time.

| Design | Feed and stall | Silence | Delay |
|---|---|---|---|
| Before | RTMP, 250 ms | 0 | 126, 197 ms |
| | RTMP, 450 ms | 440 ms | 128, 633 ms |
| | UDP, 450 ms | 440 ms | 190, 650 ms |
| | SRT, 450 ms | 320 ms | 294, 667 ms |
| A buffer of 240 ms, which `--jitter-buffer-ms` still gives | RTMP, 450 ms | 0 | 323, 387 ms |
| **Publish late** | RTMP, 450 and 520 ms | 0 | 133, 202 ms |
| | UDP, 450 ms | 0 | 181, 235 ms |
| | SRT, 450 and 600 ms | 0 | 305, 381 ms |
| | RTMP, 600 ms | 520 ms | 129, 721 ms |

The fixed buffer costs every broadcast 0.2 s. Late publication costs only in a stall, when the overlay has less time and sees a gap of 0.68 s.
In the simulator, a patch delayed one chunk and let the next ones catch up by 60 ms each (generated audiences 101 to 104, 150 viewers):

| Late by | Quality efficiency | Layer switches a minute | Base skip ratio | Broken promises |
|---|---|---|---|---|
| Never | 0.947, 0.936, 0.839, 0.691 | 1.26 | 0.00002 | 0 |
| 240 ms, every 20 s | 0.943, 0.934, 0.851, 0.710 | 1.48 | 0.00002 | 0 |
| 480 ms, every 20 s | 0.931, 0.927, 0.823, 0.748 | 1.82 | 0.00003 | 0 |
| 480 ms, every 5 s | 0.921, 0.931, 0.826, 0.787 | 2.10 | 0.00004 | 0 |

In the fourth audience the origin's CPU is nearly exhausted, and its rise was not examined. The others lose up to 0.026.

## Decisions

**The wait is 0.48 s.** An epoch lapses after 0.8 s without a chunk, and viewers then suspect their parents. The old limit counted from the due
time, so it varied with the encoding time; the new one counts from the read. Pictures are repeated from 0.72 s after the previous chunk.
A longer wait needs a signal in the protocol, and would delay every takeover.

**A hidden stall does not grow the buffer,** unless it recurs within 3 s, as a sender's batches do. Growing it would add up to 0.5 s of delay for a
loss of about 0.01 of efficiency. A hidden stall does keep a grown buffer from shrinking; without that, a stall of 0.7 s every 5 s was missed again.

**The encoder gets time to catch up.** Its limit of 0.3 s of lateness grows by the wait, and falls back by 20 ms per chunk.

**The wait ends 1.4 s after the last packet, and at a disconnect,** so that a standby takes over about as early as before. In three runs each with a
killed UDP sender, that took 2.6 to 2.8 s, against 2.6 to 2.7 s. Stalls of 0.5 to 0.9 s caused no takeover.

**A lasting rise of the feed's delay is hidden too.** If no backlog follows the stall, every read waits until the correction of drift has removed
the rise: after 0.4 s, reads wait for more than 0.16 s during 41 s. Before, the picture was held once for that time. In the simulator, with every chunk
420 ms late (generated audiences 201 to 204, 60 viewers), no promise broke. That costs less than the held picture, except to newcomers at 2 s:

| Playout delay | Late by | Quality efficiency | Base skip ratio | First picture, 95th percentile |
|---|---|---|---|---|
| 3 s | 0, 420 ms | 0.975, 0.972 | 0, 0 | 2.1, 2.1 s |
| 2 s | 0, 420 ms | 0.970, 0.954 | 0.0002, 0.0007 | 2.1, 4.7 s |

**Sparse pictures keep a wait of 0.24 s.** At 1 frame/s, a picture is pending in every second.

## What failed

After a sender had paused for 1 s, every later read waited 0.46 s, for the 90 s in which drift correction removes that. Estimating the feed's
clock anew at a missed backlog counted the pause twice: a stall of 0.6 s held the picture for 1.2 s. The position now moves back by the wait as well.

# HTTP as one more holder

A viewer that the overlay could not serve had no picture, and no CDN could feed a peer. The aims were a picture whatever the overlay supplies, CDN bytes of at most 1.25 times the
shortfall below the paid quality, and under 1 % where uplink is ample. `docs/http-holder.md` has the result.

Unless stated, figures are from the simulator, on one development seed: 200 viewers of `matchday` for 70 s, with their uplinks scaled. *Ample* is unscaled, and
*80 %*, *50 %* and *10 %* roughly name the share of the demand that the uplinks hold. *Paid* is the played rate over the paid quality that each downlink holds, and *ratio* the CDN's bytes over the shortfall.
Differences of 0.02 are within the noise of one seed.

## The resources

| Question | Chosen | Rejected, without a trial |
|---|---|---|
| What names a segment? | The epoch's number, which is unique. | The chunk alone has two contents across a takeover. |
| Which stripes can one request name? | A range of layers, or one stripe. One cache then asks for at most about 100 Mbit/s. | Any set of stripes needs the fewest requests, but has 65,535 names a chunk, so a cache would share little. |
| Where does the clock come from? | One uncached request with a nonce, then shared states as lower bounds. | A cached state alone is up to 2 s old, and can be replayed from an earlier broadcast. |
| Who vouches for the state and the terms? | The origin, by a signature under its session key. | TLS ends at the CDN. Terms in the pong would miss the viewers without a session. |
| What is the budget? | A rate per viewer, which bounds the bill without any report. | A total needs a count of the viewers with only HTTP, which no origin sees behind a cache. |

## The policies

**1. One layer count that follows the overlay's, and exceeds it after 4 s.** It took 1.5 to 2.0 % from the CDN in the ample audience, and lowered its efficiency from 0.997 to 0.984. Most of that
fell in a viewer's first 10 s: it filled in the chunks before the overlay's start of each layer. The rest were stripes that the receiver had paused for a full downlink, which HTTP then
fetched into the same downlink.

**2. Repairs and a shortage as separate states.** A repair only continues what plays, and a shortage needs the receiver's own evidence, an unmet need. The ample audience took
under 0.01 %, at 0.995. This stayed.

**3. Forcing the overlay to subscribe to the fetched layers.** I expected that single stripes of such a layer would use uplink which whole layers leave idle. It only added bids and pulls.

| Overlay's layers | Paid at 10 %, 50 %, 80 % | Control MB | Requests a second at 80 % |
|---|---|---|---|
| Forced to all fetched layers (before the change to the base layer's timeouts below) | 0.62, 0.83, 0.90 | 109, 101, 111 | 2.5 |
| Forced to one above its own | 0.64, 0.84, 0.90 | 91, 96, 112 | 2.5 |
| The same, without pulls for those stripes | 0.67, 0.84, 0.90 | 78, 80, 93 | 2.3 |
| Not forced | 0.69, 0.83, 0.92 | 79, 79, 91 | 1.2 |

Not forcing won. The forced version is in the commit "Add HTTP as a holder to the core". A layer that loses some parents stays subscribed anyway, because HTTP completes it.

**4. Roots.** A viewer with idle uplink fetches a stripe early and offers it. This is the whole gain where the origins cannot seed every stripe, and costs nothing where uplink is short.

| Audience | Without roots | With |
|---|---|---|
| Ample viewers, two origins of 1.5 Mbit/s | 2,644 MB (45 % of all bytes), paid 0.92 | 43 MB (0.7 %), paid 0.995 |
| 80 %, nearly lossless links | Ratio 1.00, paid 0.95 | 1.01, 0.95 |
| 50 %, nearly lossless links | Ratio 0.97, paid 0.95 | 0.97, 0.95 |

**5. Hiding the viewer's own transfers from the downlink's estimator.** The estimator ignored every packet that arrived while an enhancement was in flight, so that it could not take
that for another flow. With forced layers this raised paid at 50 % from 0.74 to 0.77. Without them it lowered it: 0.83 against 0.84 at 50 %, 0.95 against 0.96 at 80 %, and 0.73 against 0.77 on DSL alone.
It was never merged. The estimator thus still sees a transfer's burst as another flow's queue. The fetcher does not depend on that: in a shortage it ignores the receiver's pauses, and takes the
greater of the estimate and its own measured rate. The proper fix needs the arrival times of a response's parts, and belongs in a rebuilt receive controller.

## What the faults showed

| Fault | First behaviour | Change | After |
|---|---|---|---|
| A tenth of the answers 500 ms late, as behind nginx's cache lock | Each late base segment dropped all enhancements: paid 0.56 | A step down needs a backlog, or a late enhancement too | 0.93 |
| 2 % of the requests never answered | A lost state stopped all fetching: a gap of 5.2 s, paid 0.55 | The base layer continues its epoch, and an overtaken request is repeated | 1.9 s, 0.91 |
| 4G with a full uplink queue | Requests for four base chunks timed out and restarted: a gap of 3.5 s | Two chunks, and timeouts that follow recent durations | 1.8 s |
| The CDN hangs (real Chromium) | Each retry carried the live base request: over 20 skips in 24 s | Origins after one timeout, and only the state retries | No skip |
| UDP stops, without a CDN (real Chromium) | Origins only after 3 s without a parent: 15 skips | Origins once the base layer stops while the feed runs | No skip |

## The model against nginx

nginx 1.22 on Linux served one keep-alive connection through a TUN device that delayed, rate-limited and dropped packets, with a request every 400 ms. Each cell is the milliseconds of the first
response, and the mean of the later ones. The lossy row is the mean of three runs, and each other is one run.

| Round trip, rate, loss | Body | Model | CUBIC | BBR |
|---|---|---|---|---|
| 40 ms, 20 Mbit/s | 15 kB | 80, 80 | 82, 82 | 82, 54 |
| 40 ms, 20 Mbit/s | 210 kB | 206, 127 | 210, 143 | 217, 128 |
| 40 ms, 6 Mbit/s | 210 kB | 354, 341 | 356, 334 | 356, 331 |
| 100 ms, 20 Mbit/s | 15 kB | 200, 106 | 202, 107 | 202, 133 |
| 100 ms, 20 Mbit/s | 210 kB | 446, 187 | 450, 201 | 527, 188 |
| 70 ms, 20 Mbit/s, 0.5 % | 210 kB | 393, 527 | 372, 637 | 404, 180 |

The model has CUBIC, the worse of the two. That explains most of what is missing of the paid quality: with only HTTP, cable has 1.00, DSL 0.97 and 4G 0.49, and the audience at 50 % rises from 0.83 to 0.95 on nearly lossless links.
A ratio below 1 is therefore no saving. The lossless rows above are the fair test of the limit of 1.25.

## What is missed

- **The ratio where the shortfall is small.** Generated audience 880002 with 300 viewers has 1.40, with 3.5 % of its bytes from the CDN. Without a CDN it plays 6.4 % below its fair rate, and the CDN
  buys a part of that loss too, which the shortfall does not count. The ratio cannot hold while the overlay's own loss exceeds a quarter of the shortfall.
- **A collapse with only HTTP.** When 60 DSL links fall to 450 kbit/s at once, 7 have a gap of over 3 s, and at most 3.9 s. A cancelled response still drains through the link's queue.
- **Promise 4** had one violator in nine generated runs with a CDN, a DSL viewer in the web audience 880001, which has none without a CDN. I have not traced it.

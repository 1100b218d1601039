# The browser peer

## First picture

`benches.browser_audience.first_picture`, with 11 loads at a round trip of 40 ms, on a development build:

| Version | Downloads complete | First picture, median and range |
|---|---|---|
| Imports found level by level; the first chunk at its playout time | 680 ms | 1,874 ms, 1,526 to 2,673 |
| Preloaded modules, and the starting keyframe shown at once | 595 ms | 1,294 ms, 1,173 to 2,664 |

The two changes were measured together. Preloading gave the 85 ms, and was expected to give 200: 30 files share six HTTP/1.1
connections with the module. The rest is the wait for the keyframe's playout, which is uniform over one keyframe interval. The picture is still during that wait, so
motion starts only 85 ms sooner. About 12 round trips remain between the download and the keyframe: ICE, DTLS, SCTP, Noise, the clock and the backlog.

Not tried: a bundler, HTTP/2, and a start over the WebSocket. At a load average of 210 the median was 4.5 s.

## Size

The module has 398 kB gzipped with fat LTO, and 455 kB without, which made the page 500,076 bytes. Its profile therefore sets LTO itself.

## Chromium's limit of 500 connections

One allocation of 200 MB and an immediate retry failed for 3 of 1,100 connections. Up to ten allocations, 20 ms apart, failed for none.
On a busy machine they failed for 2, so the delay grows by 20 ms with each retry, to 1.1 s in all.

## WebSocket viewers at a full origin

Their base bids had the value of any leaf's, so an overlay viewer that came later could not displace them.

| Option | Result |
|---|---|
| A fixed share of the uplink | Not built. It refuses viewers while the uplink carries enhancements. |
| The allowance that HLS has | Not built. It needs a second pacer for traffic that the allocator already ranks. |
| A base value of 9,500 | Chosen. It is above the highest price, 8,500, and below the least seed, 10,500. |

## The demo

Its peers have virtual addresses that look public, and a browser that is offered one would send real packets to it. Only the first
origin therefore has a real socket, on loopback, and the emulated viewers do not advertise WebRTC.

## Endurance

Two hidden relays served native viewers that joined every 1.5 s. Neither skipped a chunk in 16 minutes. The host's load average then passed 140, and both
skipped about 1,000 chunks in the same minutes, as a starved publisher would cause. Firefox's memory rose from 454 MiB at minute 5 to 560 at minute 22 and 772 at minute 31. A page that only creates and closes 600 connections grows by
0.15 MiB for each, with or without closing the channel in the Worker. The rest was not traced.

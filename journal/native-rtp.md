# The native end of a browser's connection

## Problem

At 767cf0d, str0m's data channel ran on the event loop. A datagram cost 23 to 27 µs there, so an origin sent browsers 250 Mbit/s.
SCTP's congestion window left a browser behind 100 ms and 2 % loss with one layer. The aims were 1 Gbit/s with no thread above half of a core,
32,768 connections, and 4,000 new ones a second.

Unless stated, figures are from real processes in the `dev` profile (optimized, with debug assertions), on four cores of a shared AMD EPYC
virtual machine that also ran the load generator. Compare them with native UDP in the same table.

## str0m or an end of our own

The prototypes' figures, in the release profile, on one thread with the kernel:

| Sender | µs per datagram | KiB per connection | A browser's upload on the channel at 100 ms and 2 % loss |
|---|---|---|---|
| str0m's channel | 22.9 | 65 | 15 % of 4.6 Mbit/s |
| RTP on unpatched str0m | 7.4 | 82 | 15 % |
| `dimpl` with our SCTP | 10.0 | 24 | 98 % |
| `dimpl` with our SRTP | 3.6 | 22 | 98 % |

Our own end was chosen. str0m keeps its window on the channel, which phones and Safari use for everything. Its `Rtc` is one value, so sealing
could not leave the loop without opening leaving it too. 32,768 connections would take 2.6 GB, against 0.6 now. The price is three parsers. They have the
vectors of RFCs 3711, 7714, 5769 and 3720, and fuzz targets, and the node's tests use str0m as an independent client. The vectors were compared with
their copies in several public test suites, since the RFCs' text was not at hand.

## Which thread does what

| Option | Result |
|---|---|
| Threads that own whole connections | Not built. A datagram would return to the loop after later ones, and the peer's clock cannot go back, so its arrival time would be wrong. |
| The loop opens, the send threads seal, the workers run handshakes | Chosen. SRTP's two directions share no state. The channel has one lock. |

All of a thread's time over the datagrams that it sends, in µs, for 1,000 viewers of the base layer:

| Carrier | Event loop | Send threads |
|---|---|---|
| UDP | 2.6 | 2.0 |
| RTP | 3.0 to 3.7 | 3.5 to 3.9 |
| Channel | 6.8 | 5.7 |
| Channel, opening every SACK | 7.8, 7.9 | 5.0, 5.7 |

RTP thus adds 0.4 to 1.1 µs to the loop. With 4,000 RTP viewers and 1,026 Mbit/s, the loop took 37 % of a core and each send thread 20 %, against 27 % and
12 % over UDP. The generator was short of cores in both runs, and skipped 6 % and 1 % of its chunks.

One call with warm caches, from the example `connection_cost`:

| Call | µs |
|---|---|
| SRTP: seal 1,100 bytes with AES-GCM, and with HMAC-SHA1 as for Chromium | 0.5, 1.1 |
| Channel: seal, and open | 1.1, 2.0 |
| Answer a connectivity check | 0.6 |
| A server's DTLS handshake | 211 |

A whole join takes 590 µs on the workers, half of it for Noise, and about 150 µs on the loop with its backlog of media. A connection holds 16 to 18 KiB.
At 600 joins a second all were admitted, the slowest 1 % within 143 ms. More did not fit the generator's cores.

### What stands in the way

An audience with only the channel would take about 75 % of the loop at 1 Gbit/s, and one with 30 % about half. The profile is flat, and mostly cache
misses. A browser returns a SACK for every second packet, which the loop must read and route, and each of its reports needs one of ours.
4,000 joins a second would add about 60 %, as native ones do. The next step is a thread that reads the socket and opens packets in their order of arrival.

## Reordering on the channel

A receiver acknowledges every packet while it has a gap, and discards a chunk that a FORWARD TSN has passed.

| Sender | Reordered packets | A browser's return traffic at five layers: no loss, and 100 ms with 2 % |
|---|---|---|
| A FORWARD TSN in every packet (the prototype) | Lost | 195 kbit/s, 195 |
| One that lags by some packets | Kept | Not built: it advances nothing, which provokes a SACK for every packet |
| One after a SACK has reported a gap | Kept, within a round trip | 194, and 348 in Chromium or 362 in Firefox |

The third was chosen. A lost packet costs a repair and lowers the estimate of the link, and the extra SACKs arise only under loss, in proportion to the rate.
It also saves 8 bytes per packet. Both browsers play five layers on that path. The prototype's receiver also kept only one incomplete message, and now keeps eight fragments.

## Two assumptions

**DTLS adds 22 bytes.** Only in version 1.3: 1.2 adds 37. Each connection now reports its own overhead. Chromium 156 and Firefox 153 both negotiate 1.3.

**Each datagram has its own arrival time.** Receive offload gives merged datagrams one timestamp. Bursts of 28 crossed a shaper and a `veth` pair with GRO on.
The table has the median time from a burst's first timestamp to its last, in µs.

| Link, Mbit/s | True | Without `UDP_GRO` | With it | With it and a `gro_flush_timeout` of 200 µs |
|---|---|---|---|---|
| 2 | 123,336 | 121,537 | 121,533 | 121,533 |
| 20 | 12,334 | 12,163 | 12,162 | 12,152 |
| 100 | 2,467 | 2,435 | 2,434 | 522 |
| 1,000 | 247 | 26 | 0 | 0 |

Only datagrams within one poll of the driver merge, so only a downlink far above the top layer's rate is overestimated. Offload stays on. No real network card was tried.

## Browsers in a swarm

| Choice | Reason |
|---|---|
| A `Node` with a second transport, and not the page's `Driver` | The swarm needs the node's HTTP interface and loop. The page's timers therefore exist twice. |
| One emulated port per connection | With one port, an origin refuses a restarted browser until the old connection's timeout, and the NAT test means nothing. |
| A congestion window of our own, and not `sctp-proto` | It has Chromium's timers, and needs 130 lines. Between two such ends at 100 ms and 2 % loss, a test expects 14 to 24 % of 4.4 Mbit/s, where Chromium delivers 15 to 19 %. A first version that never exceeded the window delivered 12 %. |

`dimpl`'s client offers AES-GCM first, so these browsers have 6 bytes more per packet than Chromium.

One run of `generate 3 --web-audience --match-faults --viewers 100` in each:

| | Swarm | Simulator |
|---|---|---|
| `quality_efficiency` | 0.850 | 0.851 |
| `steady_efficiency` | 0.876 | 0.873 |
| `wire_overhead` | 0.222 | 0.223 |
| `first_picture_p95_s` | 2.19 | 2.06 |
| Broken promises | 0 | 0 |

A process in an audience of 90 % browsers takes 2.1 % of a core, against 1.4 % in a native one.

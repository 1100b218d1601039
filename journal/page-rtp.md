# RTP in the page

## Problem

A browser's SCTP held a lossy connection to about 1 Mbit/s, so a real Chromium behind 100 ms and 2 % loss played one layer of five. A prototype
showed that RTP audio payloads remove that limit. It assumed that every browser receives RTP, and it doubled a relaying Chromium's memory.

All figures are from headless Chromium 156 and Firefox 153 with real processes of the dev profile, in network namespaces with a delay line. The payload is
synthetic, so nothing is decoded. Timed runs had four reserved cores of a 32-core host whose other cores were overloaded.

## Result

| | 767cf0d | RTP |
|---|---|---|
| Layers behind 100 ms and 2 % loss, one run of 40 s: Chromium, Firefox | 1.0, 1.05 | 5.0, 5.0 |
| Skipped chunks there | 8, 0 | 0, 0 |
| The viewer's uplink there, kbit/s | 42, 86 | 19, 18 |

Tollbridge's controller is now the only congestion control. One CUBIC flow ran for 30 s beside one viewer, with a round trip of 40 ms and a queue of 200 ms.
The table has its rate in kbit/s, as the range of three runs.

| Shared link | Native viewer | Chromium | Firefox |
|---|---|---|---|
| 6 Mbit/s down; the viewer keeps five layers | 1,075 to 1,081 | 1,070 to 1,081 | 1,044 to 1,058 |
| 20 Mbit/s down | 14,550 to 14,552 | 14,549 to 14,552 | 14,517 to 14,524 |
| 4 Mbit/s up, of which the viewer relayed 3.5 to 3.8 before | 3,667 to 3,701 | 3,630 to 3,711 | 3,693 and 3,705 |

Firefox's third uplink run had the NAT bug below, and relayed nothing.

## Choosing the carrier

| Option | Verdict |
|---|---|
| A flag in the ticket, and in the ufrag at an origin | It says what a browser claims, not what arrives. With probes it adds nothing. |
| A report packet each second | By count, 0.4 kbit/s and one wake-up per connection: 3 % of a 400 kbit/s link with 30 connections. |
| Start on RTP, and repeat on the channel | It could save one round trip, but duplicates handshakes. |
| **A probe while SCTP opens, and a confirmation byte before a datagram** | No timer and no packet in the steady state. An origin's first answer already uses RTP. |

The first picture took 1.20 to 1.22 s with this, and 1.17 to 1.24 s at 767cf0d.

The first version confirmed only that *some* RTP had arrived. That was a wrong guess about how RTP fails: a policer lets a few packets through. The byte now
also has the amount that has arrived, on a logarithmic scale of 32 levels whose remainder carries over. A count of two bytes was not needed. Bytes, and not packets,
are counted, so that a path that drops only large packets shows too.

| RTP on the path to one Chromium, one run each | Any arrival confirms | Half of the bytes must arrive |
|---|---|---|
| Policed to 128 kbit/s | 39 % of the chunks skipped, gaps up to 12.4 s | No skip in 56 s |
| Dropped above 400 bytes | A gap of 8.4 s | No skip |
| 70 % lost | 20 to 41 % skipped | 7.5 % skipped, in gaps up to 1.6 s |

The right column also has the fix of the MTU prober below. Each retry of RTP still costs about a second of loss and some layers, so the suspensions grow fourfold.

## Memory

Chromium's renderer took 80 MiB without RTP and 180 to 187 MiB with the prototype, while it relayed 6 to 7 Mbit/s on three connections.

| Step | Renderer, MiB | Finding |
|---|---|---|
| The prototype writes one `AudioData` per packet | 180 to 187 | |
| One write makes 16 frames | 146 to 157 | Less garbage. The Worker also falls from 20 to 23 % of a core to 17 to 18 %. |
| A forced garbage collection | 3 less in `malloc` | The first guess, uncollected frames, was wrong. |
| A memory dump | | 15 MiB of 1,536-byte buffers for each busy sender, and 10 MiB for the receiver. |
| `--force-fieldtrials=WebRTC-RtcEventLogKillSwitch/Enabled/` | 97 to 103 | **The cause.** libwebrtc's event log keeps each connection's last 10,000 events with their packets, although nobody records it. |
| Setting `jitterBufferTarget` 10,000 times, to displace them with small events | Unchanged | It takes 46 µs each, and evicts nothing. |

A page cannot switch that log off, so the memory is bounded and not removed: up to 17 MiB for each connection that has carried 10,000 packets. Chromium therefore gives audio sections to at most 48 connections,
and to 6 per GiB of memory. A relay with 150 children stood at 620 MiB after 90 s and was still rising, toward a computed 1.1 GiB. Sending idle connections' keepalives on the channel would keep their logs empty, but
costs slow links 28 bytes and a SACK for each, and was not built.

A relay of 8 Mbit/s, with one new child every 4 s, and the anonymous memory of all of the browser's processes:

| | Minutes | Connections | First and last sample, MiB | Slope, MiB per hour: all, second half | Skips |
|---|---|---|---|---|---|
| Chromium | 64 | 961 | 246, 254 | 8, 0 | 0 |
| Firefox | 50 | 751 | 405, 437 | 43, 30 | 0 |

Firefox's slope matches the 40 kB that it keeps of each closed connection, with or without RTP.

## CPU time

**The aim of halving a relay's CPU time is missed.** Percent of a core for a Chromium that receives 4.7 Mbit/s, at the relayed rate in Mbit/s, in three alternating runs:

| Variant | Runs |
|---|---|
| 767cf0d | 52 at 13.0, 54 at 11.3, 37 at 6.4 |
| RTP, batches of 16 frames, no second encryption; a tick of 4 ms | 42 at 8.7, 48 at 8.5, 45 at 10.3 |
| A tick of 12 ms | 43 at 9.5, 39 at 8.5, 43 at 8.9 |
| A tick of 32 ms | 41 at 10.1, 39 at 8.3, 48 at 10.4 |

A longer tick gains at most a tenth, which is within the spread, and exceeds the pacer's margin of 14 ms, so the tick stays. Receiving alone takes 14 to 21 %, and the sender's pacing decides those wake-ups.
Of a relay's 44 %, the WebRTC thread, the network process and their IPC take 25, and the Worker 14. In the Worker's profile, reading and writing frames take 5, and no function of the peer takes over 0.4.
Even a peer without any cost would thus leave about 38.

The cost per packet falls with the rate, so the ceiling is higher than expected:

| Cores | Children | Relayed, Mbit/s | % of a core | Busiest thread, % | Share of the time in timeouts |
|---|---|---|---|---|---|
| 4 | 16 | 45 to 70 | 110 to 155 | 45 | 0.21 to 0.37 |
| 4 | 150 | 50 | 121 to 147 | 46 | 0.15 to 0.21 |
| 1 | 24 | 41 to 63 | 89 to 99 | 30 | 0.44 to 0.50 |
| 1, with the limiter | 24 | 18 to 27 | 47 to 60 | 20 | 0.14 to 0.23 |
| Half of one | 24 | 20 to 30 | 52 | 16 | 0.52 to 0.57 |
| Half of one, with the limiter | 24 | 8 to 11 | 36 to 41 | 13 | 0.18 to 0.30 |

Without a limit, a relay takes all CPU time that it gets, and leaves none to a decoder. The limiter uses the wall time of the Worker's timeouts, which includes preemption. Their lateness separates the cases too
(at most 2 ms against 4 to 18), but a platform with coarse timers would be late when idle. Dropped video frames were not measured.

## NAT test

Without remote candidates, both browsers stay in the ICE state `new` until a check arrives, so `checking` shows an open filter. Behind masquerading routers, Chromium and Firefox each classified
an open, a cone and a symmetric NAT correctly. Two Chromiums with both address families used IPv6. A Chromium and a Firefox used IPv4 in one direction.

## Bugs on the way

- With an audio section, Firefox gathers a second socket for RTCP. Its port made every Firefox look symmetric, and native viewers stopped dialling it. The page now reads only component 1, and keys mappings by local port.
- Once a session was bound to its connection, a full block was smaller than the MTU prober's threshold. A smaller MTU then cost a gap of 6 to 8 s, and now 2.2 s (one run).

## Firefox's audio pipeline

Firefox runs it for every audio section: 30 idle ones took 18 % of a core in the prototype. Only 12 connections get one. It also opens the audio output and writes silence.
Adding a section only once a connection is busy needs no signal, since each end writes its own SDP, but was not built.

## Download

The page had grown to about 520 kB with gzip. libdeflate's best level saves 17 kB, and leaving out the curve's precomputed tables 36 kB. It now has 467 kB, or 443 kB with Brotli.

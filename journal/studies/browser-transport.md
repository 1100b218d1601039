# Browser transport

The code and the files named here are in `journal/studies/code` of commit `1ea4c2f`. Patches apply to `767cf0d`.

**Carry datagrams as RTP audio payloads.** That removes the congestion window, the acknowledgements and three quarters of an origin's extra CPU time.
It does not lower a browser's CPU time. `browser-transport/README.md` has the commands.

## The real peer

Tollbridge 767cf0d with the prototype patched in. Layers are the mean played, of five, in Chromium, then Firefox.

||Today|Lean SCTP|**RTP**|Native UDP|
|---|---|---|---|---|
|Layers from one origin: 40 ms, 1 % loss|2.2, 2.6|5, 5|5, 5||
|Layers: 100 ms, 2 %|1.0, 1.1|5, 5|5, 5|5|
|Layers there of two Chromiums that share a 6 Mbit/s origin|1.1||5||
|Layers on a 2.5 Mbit/s downlink|2.7||3.2|3.2|
|Used of a 400 kbit/s downlink; nobody skipped in 60 s|369|380|353|339|
|Uplink used by receiving five layers, kbit/s|194|195|11–26|6–12|
|Origin with 12 viewers, % of a core|16.1|9.9|7.9|5.4|
|Chromium relay, 4.7 in and 2.8–4.6 Mbit/s out, % of a core|27–37||**27–38**|1|

## Repeated on a fresh build, with an audience

`integration/apply` on a new checkout. One Chromium behind 80 ms and 1.5 % loss played 5.0 layers, against 1.7 at `767cf0d`.
`benches.browser_audience` (24 browsers and 8 native viewers, NATs, faults and 1 % loss) ran in turn on an otherwise idle machine with 32 cores, once per seed:

|Seeds 8 and 9|`767cf0d`|RTP|
|---|---|---|
|Steady chunks at or above the fair layer, %|82, 85|97, 100|
|Violations of promise 3, all at 400 kbit/s|2, 7|0, 1|
|Violations of promise 4|1, 1|0, 0|
|Longest base gap, s|2.3, 16.6|2.0, 2.9|
|A Chromium that relays about 10 Mbit/s, seed 8: % of a core|68 to 71|72 to 79|
|The same: MiB|208 to 223|**380 to 461**|

## One flow of 4.6 Mbit/s

Percent delivered, and p95 added delay in ms. Without loss, all deliver 100 %. Firefox receives as well as Chromium.

|Sender and carrier|40 ms, 1 %|100 ms, 2 %|Return kbit/s, no loss|Set-up at 40 ms|
|---|---|---|---|---|
|Native: **today**|53, 714|20, 1,638|164|177|
|Native: lean SCTP|99, 2|98, 4|164|171|
|Native: RTP, lean or str0m|99, 2|98, 4|0.5|135|
|Native: WebTransport, fixed window|99, 1|98, 2|37|179|
|Chromium to native: **today**|52, 9,248|15, 16,038|164|180|
|Chromium to lean SCTP|99, 1|98, 235|48|173|
|Chromium to browser: **today**|54, 9,357|19, 15,577|165|255|
|The same: one message per segment|50, 8,527|13, 16,654|165|262|
|The same: four associations|99, 45|70, 6,617|167|250|
|The same: only 0.9 Mbit/s|99, 22|81, 2,457|||
|The same: `maxPacketLifeTime` 35|6, 38|4, 38|165|251|
|Chromium: **RTP audio**|99, 3|98, 3|0.8|180|
|Chromium: RTP video, one frame per segment|100, 49|100, 116|1.3|174|
|Firefox: RTP audio on six tracks|99, 4|98, 6|1.3|146|

RTP audio was unchanged after five minutes in a hidden tab without a gesture, and across a sequence number rollover.
Chromium sent 18 Mbit/s on eight connections, with 58 % of a core against 40 % for data channels. On a 400 kbit/s downlink, every native carrier, the data channel and RTP audio delivered 99 % of one stripe.

## A native sender's cost

Microseconds per datagram on one thread, kernel included, with native clients on loopback.

|Sender|300 connections, 277 Mbit/s|1,200 connections, 1.1 Gbit/s|KiB per connection|
|---|---|---|---|
|Plain UDP|2.9|1.6||
|**Today**|22.9|Saturates at 646 Mbit/s|65|
|Today with GSO|17.2||65|
|WebTransport, unpatched|10.3|7.4|92|
|Lean SCTP|10.0|6.4|24|
|RTP on unpatched str0m|7.4|5.1|82|
|**Lean RTP**|3.6|2.5|22|

Add 0.7 to RTP for Chromium, with which `dimpl` negotiates HMAC-SHA1 instead of GCM.
Today's time is 49 % kernel (one send per packet, one SACK per two), 15 % allocation and copying, 11 % SCTP, 12 % str0m and `dimpl`, and 5 % encryption.

## A browser's cost

The real relay took 35 % of a core when profiled. The published 57 %, from a busier machine and with digest reports, was not reproduced.

|Part|% of a core|
|---|---|
|Network process and IPC|13|
|WebRTC thread: DTLS, SCTP|9|
|Worker: browser code and kernel|7|
|Worker: Noise|3.3|
|Worker: the rest of the peer, with verification|2.2|

The cost follows wake-ups, not bytes. Percent of a core for the sender, then the receiver, of one flow:

|Packets per burst|Data channel|RTP audio|
|---|---|---|
|2|26, 21|30, 18|
|7|15, 12|17, 9|
|7, as one message|16, 13||
|28|7, 6|11, 6|

A downlink bottleneck spreads bursts again: receiving 2 Mbit/s through one took 25 %. In the real relay, a 16 ms Worker tick and `opt-level = 3` (172 kB more download) gained
nothing beyond the spread. The 25 % target remains missed.

|Idle connections, % of a core|Data channel|RTP audio|
|---|---|---|
|Chromium, 30|2.6|4.4|
|Firefox, 5|2.0|8.6|
|Firefox, 30|3.0|**18**|

## Recommended design

1. Each connection bundles one `m=audio` section (PCMU, `a=ptime:10`, no header extensions, no SSRC) with today's channel. One datagram is one RTP payload, with 22 or 28 bytes of overhead instead of 50.
2. Browsers receive through an `RTCRtpScriptTransform` in the peer's Worker, and write nothing back, so nothing is decoded or played.
3. Native nodes send RTP with GSO. Replace str0m's `Rtc` with unpatched `dimpl`, which str0m already uses, and 545 lines: SRTP (175), SCTP (162) and the connection (207). RTP on str0m avoids
   that code, at twice the CPU time and with loss-limited uploads from Firefox and Safari.
4. Chromium sends RTP. It writes silence into a `MediaStreamTrackGenerator`, holds 32 encoded frames, and replaces their payloads.
5. Firefox and Safari send on the channel. A native receiver acknowledges the highest TSN, which hides loss from their congestion window. To browsers they remain limited, so keep `max_buffered_bytes` there.
   Firefox pays for idle audio sections, even with a stopped track, so give them only to its first ten or so connections.
6. Still to build:
   - A ticket flag for "receives RTP", in the ufrag at an origin. Without it, send over lean SCTP.
   - `TransportProperties` per connection and direction, the simulator's model, and new origin load limits.
   - Fuzzing of both parsers, and an SRTP replay window.

Traps:

- **Keep a reference to each transformer.** Under forced garbage collection, 10 of 96 Chromium connections otherwise received nothing, against 0 of 96.
- Attach a sender's transform in the task that creates the transceiver. Chromium ignores a later one.
- Tollbridge's transport packets start with `0x80` and above, as RTP does. Set the top two bits of a receiver index. The receiver chooses it, so the wire format stays.
- Lean SCTP puts a FORWARD TSN in every packet, so a reordered packet is lost.
- Tollbridge's estimator becomes the only congestion control, as it is over UDP. Competing TCP flows were not tested.

## Rejected

|Option|Reason|
|---|---|
|Rarer SACKs from a browser|libwebrtc acknowledges every second packet, and no chunk changes that.|
|str0m on several threads (not prototyped)|It leaves the window and the acknowledgements.|
|WebTransport|It works, and is the cheapest receiver in Firefox. But it is a second stack, costs a sender three times as much as lean RTP, and cannot connect two browsers.|
|`maxPacketLifeTime`|A wrong guess: expiry was expected to hide loss from the window, and throughput collapsed.|
|Video tracks|They need `x-google-min-bitrate` against their pacer, retransmit, and give one arrival time per segment. Firefox delivered 62–72 %, since its source makes about 60 frames per second.|
|Firefox as an RTP sender|A track makes 100 frames per second, even when idle. Six took 37 % of a core.|
|Copying one frame|The standard transform drops copies. Chromium's legacy `createEncodedStreams` sends them, for a third less CPU time, but is not in the standard.|
|Dropping Noise|It saves a tenth of a relay's time.|

## Safari: read, not measured

- It has `RTCRtpScriptTransform` since 15.4, and no audio track generator. `MediaStreamTrackGenerator` is non-standard, so keep the channel as Chromium's fallback (github.com/mdn/browser-compat-data).
- WebKit's `RTCEncodedStreamProducer.cpp` showed no check of a frame's owner, so copies may allow sending.
- It has WebTransport since 26.4 (github.com/Fyrd/caniuse/pull/7475).
- Whether an unplayed audio track changes a phone's audio session is unknown. **Try an iPhone and an Android phone before making RTP their default.**

## Method and limits

Headless Chromium 156 and Firefox 153 with default WebRTC and autoplay settings ran on five cores of a shared virtual EPYC, without video decoding. A TUN device added delay and random loss.
Most cells are single runs of 20 to 60 s, with the baseline in the same batch. CPU figures vary by a quarter. Today's flows queue without limit in a browser, hence their delays.
The patched executable had no LTO. No real network was tried.

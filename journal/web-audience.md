# The web audience

Nine in ten viewers of `--web-audience` are browsers, and 30 % of those use only the data channel. The target is a `quality_efficiency` of 0.90 with no broken promise.
All figures are simulated unless they say otherwise.

## The problem

At 767cf0d, 1,000 viewers scored 0.945 as native programs, 0.66 with 80 % browsers and 0.53 with 100 %, where a fifth broke promises 3 and 4. The first picture took 13.8 s at p95.
[A study](studies/browser-audience.md) removed one limit after another from an audience of 100 % browsers:

| Removed, cumulatively | Efficiency |
|---|---|
| Nothing | 0.12 |
| 27 µs per datagram on an origin's event loop, and the rules that withheld layers because of it | 0.69 |
| Not knowing the NAT | 0.71 |
| SCTP's window at browsers | 0.82 |
| SCTP's acknowledgements | 0.84 |
| 50 bytes per packet | 0.90 |
| The set-up's time and bytes | 0.94 |

Its best package had no SCTP sender, and assumed 12 bytes of overhead. RTP and the native end's costs are decided elsewhere. This entry covers the core, and the mix with SCTP.

## The result

**The target is missed: the mean is 0.874.** These seeds were not used for any choice. The build is 51af811 with the rule on acknowledgements below, and the runs have `--no-origin-floor`.

| Audience | Viewers | Seeds | Efficiency | Violators of promise 3, 4 | First picture p95, s |
|---|---|---|---|---|---|
| `--web-audience` | 1,000 | 391001 to 391003 | 0.857, 0.892, 0.873 | 7, 0 | 6.5, 6.1, 3.3 |
| With `--match-faults` | 400 | 391001 | 0.830 | 0, 0 | 6.5 |
| With `--sctp-share 0.7` | 400 | 391002 | 0.856 | 1, 0 | 6.3 |
| With `--declining-share 0.1` | 400 | 391003 | 0.886 | 0, 0 | 3.3 |

Origins' event loops are about 45 % busy in the steady period, and up to 90 % in a join.

The first picture has since been [fixed](browser-joins.md), and so have two kinds of [violator](sctp-windows.md).

## What each change gains

The short scenario has 400 viewers on four origins for 70 s: a join of 10 s, a crash of the two largest relays, and a steady period from 25 s. Its classes are those of seeds 390001 to 390004, and its
origins have the uplink and the CPU per viewer of 40,000. Each row removes one change from a build that scores 0.88. A mean of four runs varies by about 0.005, so the smallest gains are not established.
These runs precede the limit on audio sections, and charge an origin 0.5 µs per WebRTC datagram.

| Change | Gain | What it does |
|---|---|---|
| Binding the session to the connection | 0.021 | Saves 23 bytes per packet. `wire_overhead` falls from 0.319 to 0.285. |
| 256 connections at a browser, in place of 100 | 0.017 | A fibre home has over 100 children. At the limit, 11 % of all dials got no answer. One audience gained 0.05. Measured with 500. |
| Short bursts after a stall, with a longer wait for the next block | 0.014 | A burst no longer waits in SCTP's buffer with an outdated stamp. |
| The NAT test | 0.013 | Symmetric browsers stop dialling cones, and open ones become suppliers for them. |
| Discounting held packets | 0.013 | A window's delay is no longer taken for a queue in either link. |
| Spreading stripes over parents with a window | 0.012 | About half of that needs the cost on the present parent too, so that a viewer also leaves a crowded one. |
| Padding to viewers | 0.008 | Origins' headroom also rises from 0.39 to 0.48. |
| Transport headers in the budget | 0.005 | It was 0.028 in the study. After the binding, only the data channel has such headers. |

The rules for a window together gain 0.021, and removing the window from the model gains 0.029. In traced runs, the NAT test took no cone for another type, and found an open filter within 2 s of the start.

The rules for a window take a non-zero `bufferedAmount` for a stall. On loopback, in a Worker, it was back at zero within 1 ms after 448 of 450 bursts in Chromium 156, and after all in Firefox 153.

| Tried, and left out | Result |
|---|---|
| A relay admits and sheds stripes by a connection's stalled time | +0.004, for a rule in every grant, request and advertisement |
| A constant cost of 500 for any parent with a window, to pair like with like | −0.005. Offers do not know the carrier, and `wire_overhead` did not fall. |
| Dialling only offers that gain, and closing a connection with its session | −0.003 with RTP everywhere |
| Four pending dials in place of two | −0.007, at 100 viewers |
| Exact timers and timestamps in browsers, as a ceiling | None |
| Padding from a browser whose base layer is late, if it has RTP | On links of 400 and 200 kbit/s, the worst first picture of 16 seeds took 11.6 s in place of 6.2 s |

## The bytes per packet

A full block has 1,056 bytes. UDP over IPv4 adds 72, RTP 94 and the data channel 122.

| Option | Saves | Decision |
|---|---|---|
| Omit the session's header and tag once it is [bound](../docs/sessions.md#binding-to-a-webrtc-connection) | 23 | Built. RTP then takes one byte less than UDP, and a browser runs one cipher in place of two. |
| Keep a receiver index of 2 or 4 bytes | 21 or 19 | It would avoid a look-up by locator, but an origin must check the source anyway before it trusts the index. |
| Put the certificates in the Noise prologue | 23 | It needs no extra packet, but a mismatch would fail the handshake, and a session could not move to another connection. |
| Datagrams of 1,152 bytes | 0.3 % | Not built. It changes the stream format for everyone. |

Every native node has the same, public DTLS key. The binding therefore rests on the browser's certificate, refuses two equal certificates, ends with its connection even if the next has the
same certificates, and drops queued offers then. With real Chromium and Firefox, media packets have a UDP payload of 1,092 bytes over RTP.

## What stands in the way

The same four short scenarios, with the same links and NATs:

| Viewers | Efficiency | Steady | Relays' uplink that carries media | That the transport takes for itself |
|---|---|---|---|---|
| Native | 0.950 | 0.980 | 0.836 | 0 |
| Browsers, all on RTP | 0.911 | 0.954 | 0.795 | 0.014 |
| The mix, without any window | 0.887 | 0.931 | | |
| The mix | 0.880 | 0.926 | | about 0.027 |
| The mix, with audio sections on only 48 connections of a Chromium | 0.866 | 0.911 | | |

- **The data channel's bytes.** If 27 % of the viewers lack RTP, 47 % of the pairs do. Each such packet has 27 more bytes, and returns 41.
- **The limit on audio sections.** libwebrtc keeps the last 10,000 RTP packets of each connection, which take 15 MiB, so the page limits them. Fibre homes hold half of the uplink, and serve most of their children over the
  channel. The last row also has the final padding rule. A page could reuse the sections of connections whose remote end has no RTP.
- **Set-ups.** A viewer opens or accepts about 27 connections a minute, each in about 0.5 s and with 3 kB each way. Checks and set-ups take 5 % of a DSL uplink, and a newcomer plays 0.80 of its fair rate from 10 to 15 s, against 0.88.
- **Symmetric NATs.** With a fifth as many open browsers, these viewers play 0.74 of their fair rate, and their own uplinks are a quarter used.

## The violators

Four runs of 1,000 viewers, seeds 390001 to 390004, had two violators of promise 3, both on downlinks that had collapsed to 400 kbit/s, and ten of promise 4:

| Violators of promise 4 | Cause |
|---|---|
| Seven on the data channel, with 260 to 330 kbit/s of uplink | The acknowledgements of the top layer take 190 kbit/s, and more after each loss. Requests wait 300 ms behind them, and the viewer falls by up to four layers. |
| Two on the data channel, on 4G with 5 to 5.5 Mbit/s of downlink | Not traced. The top layer barely fits with the channel's headers. |
| One native, open viewer | Not traced. Its fair rate needs relays behind symmetric NATs. |

A viewer now leaves out the top layer if its acknowledgements would take over 65 % of the uplink. On eight new seeds of `data-channels-on-narrow-uplinks.toml`, that takes the violators from 40 to 1, and the
efficiency from 0.865 to 0.902. A cap on every layer left 9 of 26 in four runs, probably because a dip of the estimate then cost two layers.

## Set-ups, and other ceilings

In the steady period of the short scenarios, relays that are not behind symmetric NATs grant 0.92 of their uplink, and viewers play 0.98 of what is granted. So the loss is in the bytes beside the media.
These runs have audio sections on every connection, and four seeds each:

| Change | Efficiency | Steady | Granted, over that uplink | Cone relays' uplink for the transport |
|---|---|---|---|---|
| The limit of 48 audio sections, as in the product | 0.873 | 0.908 | 0.946 | 0.038 |
| None | 0.883 | 0.916 | 0.948 | 0.035 |
| Ceiling: set-ups, checks and RTCP take no bytes | 0.903 | 0.931 | 0.968 | 0.018 |
| Offers and parents cost 400 more unless both or neither end lacks RTP | 0.882 | 0.917 | | 0.032 |
| No discount for held packets | 0.881 | 0.913 | | |
| A connection closes with its session | 0.883 | 0.915 | 0.951 | 0.035 |
| That, and a dial per 8 s | 0.884 | 0.916 | 0.953 | 0.033 |
| That, and a dial per 20 s | 0.885 | 0.919 | 0.958 | 0.030 |

Per viewer, the relays' acknowledgements take 40 kbit/s, checks of open connections 15, set-ups 16, and RTCP 2. I had assumed that the search for cheaper parents caused the dials. It causes 5 a minute. A viewer
that lacks its next layer, as most do where uplink is scarce, dialled 25 a minute, of which 1.6 became parents; during the ramp, a quarter did.

A viewer now has a budget of dials, which a new parent refunds. With `--match-faults`, four seeds of 400 viewers each gained: 0.868 to 0.874, and 0.922 to 0.932 in the steady period. Open viewers lost by it
(0.79 to 0.74 of their fair layer, and one violator), as did the 10 s after a partition. Open viewers are therefore exempt, and the loss of a layer refills the budget; those two rules were not measured alone.

Symmetric relays use a quarter of their uplink, but only open viewers can take it, and most of those already play the top layer. Moving the rest of their stripes there would gain at most 0.02.
Letting such a relay forward its next layer without unmet demand changed nothing (0.827 in five runs of 100 viewers).

## A browser's CPU

The model charges a Worker 45 µs per datagram, which is a quarter of its time at the [measured](page-rtp.md#cpu-time) 50 Mbit/s, and runs the page's limiter on that. No generated uplink is faster.

It showed a bug in the limiter. A lower limit takes effect after a handover of 2 s, and the limiter lowered it again every 2 s, which restarted the handover. A relay of 96 Mbit/s kept
every child while its budget fell to zero, and then granted 6 Mbit/s for 13 s. The limiter now takes one proportional step, and skips the next window.

## Wrong guesses

- Audiences of 100 viewers showed no gain from the rules for a window. Their origins have 6 Mbit/s, and their three open viewers decide the result. With 400 viewers the gain is clear.
- The window was expected to be the mix's main cost. With the rules above it is 0.008, and the channel's bytes are 0.024.
- The limit of 100 connections did not show in the study, whose ablations had only 100 viewers.

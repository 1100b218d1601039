# Data channels on collapsed and lossy links

All figures are simulated. [The web audience](web-audience.md) introduced the rules for SCTP's window. Two kinds of violator remained, and each got a small scenario that makes it frequent.

## A collapse to 400 kbit/s

In `data-channel-collapses.toml`, 40 of 120 collapsed viewers broke promise 3. The earlier guess, that discounting held packets hid the queue, was the smallest of four causes:

1. A held packet enters the downlink later than its stamp says, so the gaps beside it resembled another flow. The viewer then took half of its old estimate for its share, and left the collapse.
2. Each former parent's SCTP buffer held a burst. After a timeout its window passes one packet per round trip, so those blocks took up to 10 s of the 55 kbit/s that the base layer leaves.
3. The channels' own acknowledgements, which the peer never sees, resembled another flow too.
4. The discount delayed the detection by up to 1 s.

| Change | Violators of 120, seeds 1 to 20 | Of 240, seeds 101 to 140 |
|---|---|---|
| None | 40 | |
| As a ceiling: no window | 30 | |
| As a ceiling: the buffer drops what is 400 ms old | 31, and 5 with (1) | |
| (1) No gap counts beside a held packet | 18 | |
| (1) and (2): the viewer ends those sessions, and the sender closes the connection | 4 | |
| (2) and (3): another flow must exceed 150 kbit/s | 8 | |
| (1) to (3) | 1 | 6 to 7 |
| **(1) to (4): no discount below a quarter of the subscribed rate** | | 3 |

On new seeds, 30 of 90 became 1 of 180. Efficiency stays at 0.96. `maxPacketLifeTime` would empty the buffer too, but [collapsed Chromium's throughput](studies/browser-transport.md).

Whatever makes another flow harder to detect also hurts a viewer beside a real one. These are 20 runs of nine such viewers behind a download and 600 ms of buffer:

| Beyond (1) to (3) | Violators in the collapse | Beside the download: efficiency, violators of promise 4 |
|---|---|---|
| Nothing | 7 | 0.870, 20 |
| **No discount below a quarter** | 3 | 0.871, 25 |
| No discount below 0.6 | 3 of 180 | 0.857, 48 |
| A detection ends as soon as the channels explain the gaps | 5 | 0.843, 47 |
| Both | 1 | 0.843, 45 |
| No discount below 0.6, and no detection on a data channel | 1 of 180 | 0.60, and 35 of promise 3 in six runs |

(1) and (3) themselves cost about 0.02 there, in six runs, and added no violator. The remaining violators of the collapse are still false detections. A controller that needs no such
verdict is the remedy, and promise 4 beside a download is open.

## Lossy links

On 4G with 1 % loss, a window passes about three stripes. In `data-channels-on-lossy-links.toml`, viewers fell from five layers to one for 15 s, and none did on RTP. I suspected the
narrow uplink and a downlink estimate that had drifted to three times the truth. An ample uplink left 13 of 15 violators, and an ample downlink 11.

The cause was the choice of holders, which knew only their uplinks. One late stripe sent all requests to the fastest relay. Its window then delayed its own pushes, which caused further requests, up to 160 a second.

| Nine seeds, 108 such viewers | Efficiency | Violators of promise 4 |
|---|---|---|
| Before | 0.882 | 33 |
| Each pending request and pushed stripe adds a round trip to the holder's cost | 0.918 | 12 |
| Three round trips | 0.923 | 17 |
| One, and no request beyond 700 ms | 0.950 | 7 |
| **One, and no request beyond 450 ms** | 0.959 | 3 |
| Alone: 2.5 times the cost for sharing a parent | 0.902 | 22 |
| With 700 ms: that, or dispersion samples from held packets | 0.955, 0.952 | 8, 9 |

On ten new seeds, efficiency rose from 0.835 to 0.952, and the violators fell from 64 to 6.

## Idle connections

A page closed a connection after 5 s of silence, while a throttled origin's pings are 4 s apart and its sessions last 7 s. The page, a swarm's browser and the model now share one constant,
which a compile-time assertion ties to the session's timeout. Closing every connection with its session saved no bytes, so only stalled ones close early.

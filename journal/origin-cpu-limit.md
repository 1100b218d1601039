# An origin's budget follows its CPU

All figures are from the simulator: `tollbridge evaluate --first-seed 201 --count 3 --viewers 300 --no-origin-floor --browser-share 0.8`.
Three runs resolve about 0.05.

## Problem

A WebRTC datagram costs the origin's event loop about 27 µs, so the loop carries a quarter of a 1 Gbit/s uplink. The origin
granted by its uplink alone, saturated, and never recovered. Its only answer to an overload was to refuse handshakes.

## Options

The driver already says when its sessions wait over 100 ms. The budget now falls while that lasts, and rises slowly afterwards.

| Limit | Quality | Violators of promise 3 / 4 per run |
|---|---|---|
| None | 0.07 | |
| **After 300 ms of overload, falling by e a second, rising by 5 %** | 0.49 | 47 / 165 |
| After 100 ms, rising by 2 % | 0.52 | 39 / 85 |
| The same, down to 4 % of the uplink in place of 10 % | 0.48 | 23 / 111 |
| After 200 ms, falling twice as fast, rising by 1 % | 0.50 | 30 / 109 |
| For comparison, origins whose work takes no time | 0.69 | |

The variants do not differ in quality. The first is kept, because it is the least likely to shed a native origin's children in a burst.

The loop is still saturated about half of the time, although the origins send only 2 % of all bytes. A lower floor did not change that, so
the rest is probably the browsers' control traffic and acknowledgements. WebRTC has to leave the event loop; that is not built.

# HTTP delivery: the origin's routes, the clients, and the first picture

At 767cf0d a page that the overlay could not serve stayed black. Its only fallback, a WebSocket, needed a session with one particular origin, so a load
balancer broke it and no cache could carry it. The picture moved 2.05 s after the navigation. This file covers the parts with I/O; the core decides what
to fetch and when. The figures are from real processes and browsers, in dev builds on a loaded host. The first picture had four reserved cores.

## Access to a stream with tokens

A cache must share the bodies, a URL must not give lasting access, and any origin must answer any request.

| Option | Result |
|---|---|
| A token in each URL, which the cache checks and leaves out of its key | It needs code at the edge, which differs for each CDN, and a plain cache leaks the stream. Revocations would have to reach the edge. |
| Names that hold a digest of the content, as HLS has | Nobody can name the next segment, so no request can wait for it, and each viewer needs an uncached playlist for every chunk. |
| Keys derived from earlier chunks, which all origins have | Whoever has one chunk derives the next key, for good. |
| A key signed by each origin | Ten origins make ten URLs for one body. |
| Public URLs, and bodies encrypted with a rotating key | It needs the same distribution of keys, and anybody can run up the CDN's bill. |
| A key for each period of the wall clock | A chunk near a boundary has two URLs, and a wrong clock at one origin refuses every viewer. |
| **A key for each 20 chunks of a timeline** | One URL for each body. No wall clock is involved. |

Origins share no secret, so the publishers derive one from the feed key, and it travels in the first update of the token ledger. The key follows the
timeline and not the epoch, because a takeover would otherwise send the whole audience to the origins at once.

The request for keys carries a signature by the token over the device, under a label of its own. The token itself would have been exposed to the CDN.
The `SignedClaim` that a neighbour receives would have let that neighbour fetch. The proof is in a header, since a URL that renews access is lasting access.
The device is also in the path: with one path for all, a cache that collapses requests would answer its viewers one at a time.

A page has no device before its module runs. A grant without one would evade the limit of one device, so a restricted stream has no prefetch.

A 403 or 409 ends a viewer only with an origin's text in the body, and only while it has no session. A proxy that blocks a region also answers 403.

## The origin

The event loop copies references into a catalog every 100 ms, and every 10 ms while a request waits. It only tries the catalog's lock. Requests for one name
share one entry, so an update visits names and not clients, and slow readers share one copy of a body.

| Load | Traffic | The listener's thread | The event loop | Skips |
|---|---|---|---|---|
| 100 direct clients, `--max-upload 900Mbit` | 467 Mbit/s, five layers | 17 % | 3.2 % | 0 |
| The same with `100Mbit` | 31 Mbit/s, the base layer; a viewer in the overlay kept five | 5.1 % | 2.8 % | 0 |
| 100 clients through nginx | 465 Mbit/s, of which 6.4 came from the origins | 0.5 % | 2 % | 0 |

The two direct runs shared their cores with other processes.

nginx wakes the requests that it has collapsed by polling every 500 ms: a waiting `state/N` took 0.99 s at the median and 1.5 s at p99. Viewers ask
for segments after their publication, so those took under 1 ms.

The share of the uplink was a choice between HTTP's clients and the overlay's children. HLS's rule alone, half of what the base children leave, gives a full origin's
CDN nothing, and that is when it is needed. A reserve without a CDN would displace viewers that play and have no other supplier. So the reserve exists only with
`--cdn-url`. Enhancements take little beyond idle uplink, since a relay multiplies the same bytes. Without `--max-upload`, the measured budget of a quiet origin can be
10 Mbit/s on any link, which would add about 0.2 s to a first picture, so responses are unpaced until there is congestion.

The client maps a 503 for enhancements to "not found". As a failure of the server it would also have delayed the base layer.

## Limits for one address

Sixty fans behind one address exceeded 256 connections and 200 requests a second on an idle origin. Higher constants would only have moved that boundary.
An address now holds no more connections than are free, so one takes half of the pool, and forty that fill it leave 90 or more to the next. Before, 32 addresses
left none. Requests for files and media draw on a shared rate once the address's own is used up.

`/health` passes before the broadcast and in an outage of the whole feed. The dashboard's check fails then, which would take `/watch` out of a load balancer at kick-off.

## The first picture

Chromium, empty cache, HTTP/1.1, 40 ms and 20 Mbit/s, in milliseconds from the navigation:

| Build | Element defined | Downloads done | Picture | Motion: median, slowest of 20 |
|---|---|---|---|---|
| 767cf0d | 468 | 580 | 1,246 | 2,050, 4,681 |
| With HTTP | 557 | 793 | 842 | 942, 1,278 |

The wire alone needs about 0.5 s: two round trips for the page, 0.28 s for 700 kB, and three round trips for the manifest, the first chunks and the clock.
The largest remainder is the 40 modules on six connections, which a bundler or HTTP/2 would remove. The listener speaks only HTTP/1.1: a browser keeps an HTTP/2 connection open
for minutes, and would hold its slot. The manual's nginx configuration has HTTP/2.

Starting the core's playout in the middle of a keyframe interval would have changed what `tollbridge-chunk` promises. Instead the page pushes the verified base chunks
from the last due keyframe to the decoder by itself, and only if they run without a gap into the playout's first chunk. That condition also excludes an ended broadcast.

The benchmark used to take the second presented frame for motion. A seek presents one too, which gave 873 ms where continued motion gave 945 ms on a later build.

## The WebSocket

| It covered | Now |
|---|---|
| Blocked UDP, no `RTCPeerConnection` | HTTP: 5 layers at 150 ms of round trip over HTTP/1.1, and 2 at 1 Mbit/s. Chunks are due within 10 ms of a native viewer's, and 73 ms at 150 ms. |
| A path MTU below 1,200, found by probes in 5 to 6 s | The base layer is late, so it comes over HTTP. The probes are gone. |
| An origin that resolves its own name to a private address | HTTP |

## Faults

Each row is one run with real processes.

| Fault | At first | Cause and remedy | Now |
|---|---|---|---|
| UDP or large datagrams stop, no CDN | 15 skips | The viewer waited for its sessions to end before it asked an origin. | 0 |
| The CDN hangs | 20 to 24 skips | Media tried the CDN again. Now only the state does. | 0 |
| Two of three listeners paused | 4 skips, a freeze of 0.57 s | Each costs a timeout. | Not run again |
| All origins restart at once | A freeze of 4.4 s | nginx excluded them for `fail_timeout`. They are now also its `backup` servers, with `max_fails=0`. | nginx answers at once |
| Any failure, where the CDN's URL is also the page's | Five layers where three were paid for | The viewer took the cache for an origin. A URL of the CDN is now only that. | |
| One origin of three without the feed | 36 of 160 chunks skipped | The cache shared that origin's state. It now answers 404, and a viewer ignores a stall that its own chunks contradict. | 0 |
| The only server answers 1.2 s late for 10 s | A freeze of 8 s | Two requests of two chunks carry 3.3 chunks a second. The base layer may now use five. | 0 to 4 skips, at the first timeouts |

An origin cannot tell its own isolation from the loss of every other server. It reports itself cut off in both cases, but only during a broadcast, since the last origin must serve `/watch`
before one. The viewer's rule covers the 2 s before that, and an origin that restarts without any contact.

A page repeats a request with `cache: "reload"`, since its browser would return a corrupt body again. `no-store` on every request would send `Cache-Control: no-cache` to the CDN.

## A new token

A second peer with the new token, and a change of the media stream, would have dropped the page's children, repeated chunk events, and put up to a keyframe interval into
the history twice. A rekey already carries the credential, so the peer replaces its token and rekeys every session. The picture stops for 0.13 s at most, which is the polling interval.
Only a displaced or revoked peer is replaced, and its successor appends to the same media buffer.

## The client library

`reqwest` has cancellation, HTTP/2 and the proxy variables, which matter where UDP is blocked. `ureq` cannot abort a request. Its thread starts at the first request, and then adds
1.7 MB to a viewer. `Cargo.lock` holds `idna_adapter` at 1.0.0, which saves 20 crates of Unicode tables; URLs are ASCII when they reach it.

## The download

The module has grown to 1.3 MB with HTTP, H.264 and the new membership.

| Option | Gain with gzip | With Brotli |
|---|---|---|
| `wasm-opt -Oz` (binaryen 108) | 1 kB | 5 kB |
| No inlining; `opt-level = "z"` for the hashes with `panic = "abort"` | −2 kB; 3 kB | |
| Minified scripts | 29 kB | 28 kB |
| One sort function for all element types, estimated from the sizes of the functions | 20 kB | |
| **Brotli at quality 11, in the build** | | 52 kB |

The download is thus below 500 kB with Brotli, and above it with gzip, which a browser uses only without TLS.

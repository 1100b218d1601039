# The native end of the browser transports

A page that one origin serves must reach all origins, which share no state, and descriptor version 1 has no field for a
DTLS fingerprint. The options were compared by reasoning; none was measured.

| Option | Result |
|---|---|
| A fingerprint per origin in the descriptor | Needs a new descriptor version. |
| The page asks each origin over HTTPS | Every origin needs a public listener and a certificate, and a failover takes three more round trips. |
| One certificate derived from the stream's public key | Chosen. DTLS then authenticates nobody, and the Noise session inside does. A test pins the fingerprint. |

str0m runs on the event loop. A second thread would return datagrams after later UDP ones, and the peer's clock cannot
go back, so their arrival times would be wrong. The cost is that an origin's WebRTC traffic is bound to one core, and
that DTLS handshakes need a rate limit of their own.

str0m's buffered amount includes the bytes in flight, which exceed the peer's threshold of 16,000 on any connection
above 3.2 Mbit/s at 40 ms. The transport therefore reports the bytes written less the bytes sent.

That limit was 200 per second at first. In the simulator, 32,000 browsers then had a first picture after 21 s at p95, against 6 s
without a limit, so it is 1,000. A join also waited only 400 ms before it probed all other origins, each with a DTLS handshake. It now waits for the set-up time.

A native viewer first opened its NAT with a STUN indication, from which a browser learns no address. Behind a symmetric NAT it
was unreachable even for an open browser. It now sends a connectivity check with the ticket's credentials.

With either of its portable providers, str0m depends on aws-lc, since `rust-crypto` enables dimpl's `rcgen`. WebRTC is therefore a cargo feature.

## Cost to a native audience

Four viewers of each build received 4.5 Mbit/s from one origin at the same time, for 40 s, without LTO.

| Build | CPU time against `c25e069` |
|---|---|
| Every wake-up calls the idle transport | +4.3 %, and +2.7 % under `perf`. The calls do nothing, but on cold caches. |
| One flag skips them until a packet, a signal or a send | −1 %, within the spread of 4 % |

## Connections per address

One host could hold all 8,192 WebRTC connections of an origin. A fixed limit of 256, as for TCP, would refuse a stadium's NAT at an idle origin, and
forged connectivity checks could cheaply use up a victim's quota. An address now gets a further connection while four are free for each that it holds.
One address then holds at most 1,639, and it takes about 37 in turn to fill the table. WebSockets are counted by the forwarded address too.

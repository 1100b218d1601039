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

# The native end of the browser transports

A page that one origin serves must reach all origins, which share no state, and descriptor version 1 has no field for a
DTLS fingerprint. The options were compared by reasoning; none was measured.

| Option | Result |
|---|---|
| A fingerprint per origin in the descriptor | Needs a new descriptor version. |
| The page asks each origin over HTTPS | Every origin needs a public listener and a certificate, and a failover takes three more round trips. |
| One certificate derived from the stream's public key | Chosen. DTLS then authenticates nobody, and the Noise session inside does. A test pins the fingerprint. |

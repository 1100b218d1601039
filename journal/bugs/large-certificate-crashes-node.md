# A large DTLS certificate crashed an origin

Found by a developer (a model) in `dimpl`'s source, and shown on a real origin of 767cf0d.

- **Symptom:** One connectivity check and a handshake with a certificate of 3,000 bytes ended the process. It needed no token.
- **Cause:** `dimpl` asserts that the remote certificate fits the caller's output buffer, and str0m's had 2,000 bytes.
- **Fix:** During the handshake, the buffer holds all that `dimpl` can reassemble. Any other panic of the library ends only its connection.
- **Cost:** An allocation of 18 kB per handshake packet. A contained panic still writes its message to standard error.
- **Tests:** `oversized_certificate_is_refused_without_a_panic`, `panic_while_handling_a_packet_ends_only_the_channel`.

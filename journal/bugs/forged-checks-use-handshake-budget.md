# Forged connectivity checks took the handshake budget of native viewers

Listed as a limit at 5b53e60, and shown in a test by a developer (a model).

- **Symptom:** WebRTC's 1,000 handshakes a second and the 1,500 without a cookie add up to one worker's whole rate, and neither proves an address.
- **Cause:** A transport's handshake was charged like one with a cookie.
- **Fix:** It also counts toward the rate without a cookie.
- **Cost:** In a rush of browsers, native viewers need a cookie sooner; a probe's answer has one. Forged checks can still send browsers to the WebSocket.
- **Test:** `flood_of_transport_handshakes_leaves_the_rest_of_the_rate_to_proven_addresses`.

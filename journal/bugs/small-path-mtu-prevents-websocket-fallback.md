# A page behind a path MTU below 1,216 never used the WebSocket

- **Found by** a developer (a model), from the code, and shown with Chromium and Firefox behind a link of 1,150 bytes.
- **Symptom:** No chunk in 40 s, while a native viewer on the link played.
- **Cause:** Any arrival from an origin counted as working UDP, and only the datagrams of full blocks were dropped.
- **Fix:** After 1 s without a full block, the page sends an origin a probe of the largest size, which is answered in the same size. Probes go out
  only at arrivals from an origin, so an outage counts none. Five unanswered ones select the WebSocket, and only a large datagram ends that.
  Both browsers then played after 3 to 4 s of skips. An MTU that dropped during playback cost them 5.4 and 6 s, and they returned to WebRTC
  without a skip.
- **Rejected:** A timeout without chunks cannot tell this path from a feed outage, and the test of UDP would return to it every 15 s.
  A short request with a long answer would amplify.
- **Cost:** Two packet types in wire version 4, only over WebRTC. Without media, 1.2 kB each way every 15 s.
- **Tests:** `page_uses_the_websocket_only_while_large_datagrams_are_lost`, `mtu_probe_is_answered_only_over_webrtc`.

# A path MTU that falls during playback interrupts a page for 5 to 6 s (open)

- **Found by:** a developer (a model), while fixing [the fallback](small-path-mtu-prevents-websocket-fallback.md).
- **Symptom:** With the MTU lowered to 1,150 bytes, Chromium and Firefox reached the WebSocket after 5.4 and 6 s. Promise 3 allows 3 s.
- **Cause:** The page waits 1 s without a full block, and then 3 s for the answers to five probes. The rest is the wait for
  arrivals, which trigger the probes, and the change of transport.
- **Why it is open:** The rest alone takes 1.4 to 2 s, which leaves 1 s to stop waiting for blocks and for answers. A short feed outage
  on a path with a queue would then look the same, and a false fallback ends every session of the page and of its children. No shorter
  timeout was built. A fix needs the WebSocket open beside WebRTC during the probes, and a page has one transport at a time.
- **Test:** `page_uses_the_websocket_within_3_s_after_the_mtu_drops`, which is expected to fail.

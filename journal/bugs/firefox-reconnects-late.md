# Firefox resumed 10 to 22 s late

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** After an outage of 45 s, a WebSocket page resumed 10 to 22 s after the origin, and Chromium after 1.7 s.
- **Cause:** Firefox delays a WebSocket by a time that grows with each failure, and the page failed several times a second. This
  is inferred from the effect of the fix.
- **Fix:** After 4 s without any answer, a page opens a WebSocket only once a listener has sent its manifest again.
- **Cost:** Up to 3 s more in Chromium after a long outage.
- **Test:** `websocket_waits_for_a_manifest_during_a_long_outage`.

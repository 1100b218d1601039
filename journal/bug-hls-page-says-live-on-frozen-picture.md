# An HLS page says "Live" over a still picture

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** The peer says "Still picture" for the same feed.
- **Cause:** Frames are compared only for WebM.
- **Open:** No fix was built. A TV that does not expose its frames would be taken for frozen, and none was at hand.
- **Test:** "hls.js reports a still picture", an expected failure in `web/player/test/element.test.js`.

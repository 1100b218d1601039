# An HLS page says "Live" over a still picture

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** The peer says "Still picture" for the same feed.
- **Cause:** Frames are compared only for WebM.
- **Fix:** HLS frames are compared too, once the canvas has received one that is not black. A TV that withholds its frames thus stays
  "Live", and only the playback position decides "Frozen". The browser's own player requests with CORS, so that another site can read them.
- **Cost:** A feed that is black from the page's start counts as live.
- **Tests:** "hls.js reports a still picture" and its two neighbours in `web/player/test/element.test.js`. It now stops the picture after it
  has moved, since a canvas that never receives a frame is the TV's case.

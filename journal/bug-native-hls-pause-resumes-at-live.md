# Chromium's own HLS player resumes a pause at the live position

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** 25 s were omitted, and the badge said "Replay".
- **Cause:** That player cannot seek in a live playlist.
- **Open:** The badge now says "Live". The position is the browser's, and hls.js keeps it.
- **Test:** "it resumes where it paused", an expected failure in `web/peer/test/fallbacks.test.js`.

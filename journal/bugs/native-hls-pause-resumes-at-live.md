# Chromium's own HLS player resumes a pause at the live position

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** 25 s were omitted, and the badge said "Replay".
- **Cause:** That player cannot seek in a live playlist.
- **Open:** The badge now says "Live". The position is the browser's, and hls.js keeps it.
- **Tried:** `playbackRate = 0` in place of `pause()`, and setting `currentTime` at the resume. After 20 s, both jumped from 2.8 s to the end of
  the buffer, and on to the live segment, as a pause does. The player loads nothing while it is stopped, and `seekable` is empty. A fix needs
  an MPEG-TS demuxer in the page, which `hls-library` supplies.
- **Test:** "it resumes where it paused", an expected failure in `web/peer/test/fallbacks.test.js`. It used to read the page's
  fallback video element, whose position is always 0, and so failed for another reason.

# An hls.js page stayed paused in the next broadcast

- **Found by** a tester, which is a model, in Chromium and Firefox.
- **Symptom:** A page that had played a broadcast to its end showed the next one as "Paused".
- **Cause:** The end of the media pauses the video element. The fix that keeps a pause through a reconnection saved that as the user's pause.
- **Fix:** No position is saved for media that has ended.
- **Cost:** None.
- **Test:** "a page that has played to the end plays the next broadcast" in `web/player/test/hls-recovery.test.js`.

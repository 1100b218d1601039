# An outage across the end discards a paused HLS page's media

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** A paused hls.js page that was disconnected during the end never shows its last 28 s, though the origins list them.
- **Cause:** A fatal hls.js error destroys the buffer, and the player opens no connection in the phase `ended`.
- **Fix:** Open, and none was tried. Connections after the end need their own retry limit and states, since origins may stop then.
- **Test:** "a paused page keeps its media through an outage at the end" in `web/player/test/hls-recovery.test.js`, expected to fail.

# An outage across the end discards a paused HLS page's media

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** A paused hls.js page that was disconnected during the end never shows its last 28 s, though the origins list them.
- **Cause:** A fatal hls.js error destroys the buffer, and the player opens no connection in the phase `ended`.
- **Fix:** A page that has lost a paused or rewound position connects after the end too. Until an origin answers, it says "Ended".
- **Cost:** Such a page repeats its request for as long as it is open, as it does for the status.
- **Test:** "a paused page keeps its media through an outage at the end" in `web/player/test/hls-recovery.test.js`.

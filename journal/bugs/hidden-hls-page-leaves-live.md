# A muted hls.js page left live while its tab was hidden

- **Found by** a tester (a model), on real processes.
- **Symptom:** It returned as "Replay", behind by the hidden time.
- **Cause:** Chromium pauses silent media in a hidden tab, which the player took for the user's pause.
- **Fix:** A pause of silent media in a hidden tab, outside picture-in-picture, counts as the browser's. Playback returns to its mode when the
  tab is visible. A pause with sound, as from a headset, stays the user's.
- **Cost:** None.
- **Test:** "a muted page that is paused while hidden returns to live" in `web/player/test/hls-recovery.test.js`.

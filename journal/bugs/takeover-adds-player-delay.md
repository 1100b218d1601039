# A takeover added 0.4 s to the player's delay

- **Found by:** a developer (a model), in the rehearsal at 1080p50, where the delay to the screen was 4.21 s after the second takeover.
- **Symptom:** It is independent of the format. In six successive takeovers at 360p, Chromium resumed with buffers of 0.5, 0.88, 1.09, 0.5,
  0.89 and 1.10 s. The player sought at 1.1 s, and otherwise took 45 s to return to 0.42 s.
- **Cause:** After each stall, Chromium waits for more media than the last time, until a seek. The player allowed the same excess of 0.6 s as
  during playback.
- **Fix:** While the browser has not resumed, an excess of one chunk causes a seek, as at the start. That happens once per stall, so a device
  that needs more media still resumes, and not within a burst of late chunks, which raises the target. The buffer after six takeovers was
  then 0.48 to 0.55 s. The rehearsal at 1080p50 was not repeated.
- **Cost:** Every second skip is followed by a seek over 0.26 s of media, where every third had one over 0.67 s.
- **Test:** "a takeover adds no delay in a browser that resumes only with 0.8 s"

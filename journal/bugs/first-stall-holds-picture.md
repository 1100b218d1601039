# The first network stall holds the picture

- **Found by:** a developer, which is a model, when the jitter buffer became adaptive.
- **Symptom:** The first stall above 0.18 s repeats a picture. Nothing is omitted, and the buffer then covers such stalls for a minute.
- **Cause:** A chunk is due every 200 ms, and its media has not arrived.
- **Fix:** Open. Only delay can hide a stall, and neither kind was built. A default `--jitter-buffer-ms` of 240 would hide 0.4 s, but take
  the delay from 3.9 s to over the documented 4 s. Waiting 0.34 s for the media, not 0.16 s, leaves up to 0.78 s between two chunks, and a
  standby takes over at 0.8 s.
- **Test:** `first_short_stall_repeats_no_picture`, which is expected to fail

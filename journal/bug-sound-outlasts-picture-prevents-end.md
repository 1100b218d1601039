# A file with longer sound never ended the broadcast

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** The slate took over 2 s after the last picture, and stayed live.
- **Cause:** The last picture counted as frozen.
- **Fix:** The ingest process reports the end of the video, and its last picture is exempt.
- **Cost:** The audio queue of a file holds 8,192 packets, not 1,024. Sound that is longer still, about 3 minutes of
  AAC, hides the end of the video.
- **Test:** `last_picture_is_not_frozen_while_the_sound_finishes`

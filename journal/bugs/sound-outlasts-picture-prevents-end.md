# A file with longer sound never ended the broadcast

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** The slate took over 2 s after the last picture, and stayed live.
- **Cause:** The last picture counted as frozen.
- **Fix:** The ingest process reports the end of the video, and its last picture is exempt. The first version saw that end only
  at the end of the file, so more sound than the audio queue holds, about 3 minutes of AAC, still hid it. Now 4,096 audio packets without
  video make the process open the file again and look for the offset of the last video packet.
- **Failed:** Trusting the seek to the last keyframe. In FLV it lands on the end-of-sequence tag, so a pause looked like the end. If the
  seek finds no video packet, the whole file is read.
- **Cost:** The audio queue of a file holds 8,192 packets, not 1,024. A named pipe cannot be read twice, so its picture counts as frozen
  until the rest of its sound fits in that queue.
- **Test:** `last_picture_is_not_frozen_while_the_sound_finishes`, `picture_before_minutes_of_sound_is_frozen_only_if_the_video_resumes`

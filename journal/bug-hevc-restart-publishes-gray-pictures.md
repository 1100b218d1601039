# Gray HEVC pictures were broadcast after a restart

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** 85 pictures without a reference played, from 5 s after the restart.
- **Cause:** The wait for a keyframe ended after 5 s, for video with intra refresh. An RTMP decoder has its
  configuration, so it returns pictures from any point.
- **Fix:** RTMP waits for 60 s. Other inputs count the 5 s from the first picture, which needs in-band parameter sets.
- **Cost:** HEVC with intra refresh over RTMP resumes after 60 s, not 5. MPEG-TS that repeats its parameter sets between
  keyframes over 5 s apart can still show gray pictures.
- **Test:** `hevc_starts_at_a_distant_keyframe_and_not_with_gray_pictures`

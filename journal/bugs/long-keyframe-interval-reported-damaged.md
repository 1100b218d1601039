# A long keyframe interval counted as damage

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** Joining a feed with a keyframe every 10 s gave 111 errors and a failed health check.
- **Cause:** Errors before the first picture counted after 5 s.
- **Fix:** They never count for video. A feed without any picture has its own conditions.
- **Cost:** None.
- **Test:** `long_wait_for_the_first_keyframe_is_no_problem`

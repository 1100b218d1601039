# An orientation message applied to one picture

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** One picture per second was rotated.
- **Cause:** libavcodec attaches the message only to its own picture.
- **Fix:** It is kept until a keyframe and its successor both lack one.
- **Cost:** A rotation that ends without a message lasts one picture too long.
- **Test:** `orientation_in_the_bitstream_applies_until_the_next_keyframe`

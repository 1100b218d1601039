# Colour tags outlasted a format change

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** Untagged SDR after PQ was tone-mapped to the end of the connection.
- **Cause:** libavcodec keeps the tags that a new SPS omits.
- **Fix:** An IDR picture with another SPS gets a new decoder.
- **Cost:** None.
- **Test:** `colour_tags_end_with_their_sequence`

# An unknown codec shifted `--audio-track`

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** `--audio-track 2` played track 3 when track 1 was MPEG-H.
- **Cause:** Tracks were counted among the streams that libavformat recognized.
- **Fix:** A stream also counts if its stream type or a descriptor declares audio.
- **Cost:** None.
- **Test:** `audio_track_in_an_unknown_codec_has_its_number`

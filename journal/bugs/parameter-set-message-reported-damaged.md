# An RTMP message without a slice counted as damage

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** An intact feed that sent its SPS and PPS in a message of their own failed the health check permanently.
- **Cause:** libavcodec rejects an H.264 packet without a slice.
- **Fix:** Such units are passed with the next packet.
- **Cost:** None.
- **Test:** `h264_message_without_a_slice_is_no_error`

# HLG in an SEI message flickered

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** H.264 at 1080p alternated between HLG and SDR, and counted as damaged.
- **Cause:** Only the decoder threads that had seen the message applied it.
- **Fix:** Each picture takes the transfer function of its keyframe.
- **Cost:** None.
- **Test:** `alternative_transfer_message_applies_on_every_decoder_thread`

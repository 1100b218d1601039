# HEVC stays tone-mapped after a change from HLG to SDR

Found by a tester, which is a model, on real processes at ef10c69.

- **Symptom:** When the alternative transfer message stopped and the SPS stayed equal, the colours on air stayed wrong.
- **Cause:** libavcodec keeps that message, and only another SPS replaced the decoder.
- **Fix:** A change of that message at an IDR or BLA picture replaces it too.
- **Test:** `alternative_transfer_ends_with_its_message_although_the_sps_stays`.

# Over RTMP, HLG outlasted its message

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** After the alternative transfer message had stopped, SDR stayed tone-mapped: luma 136 for 123.
- **Cause:** The decoder was replaced only at a frame with its own SPS and PPS, and RTMP and MP4 have them in the configuration.
- **Fix:** Any IDR or BLA picture can start a new decoder while the configuration has every parameter set that the stream has used.
- **Cost:** None.
- **Test:** `alternative_transfer_ends_with_its_message_without_parameter_sets_in_the_frames`

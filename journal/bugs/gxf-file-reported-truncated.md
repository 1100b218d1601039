# An intact GXF file counted as truncated

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** The publisher exited with "truncated or corrupt: Operation not permitted", and did not end the broadcast.
- **Cause:** libavformat's GXF demuxer returns -1 at the end of a file.
- **Fix:** For that demuxer, -1 is the end. The header's duration still shows a truncation.
- **Cost:** A GXF file that lacks less than the tolerance of that duration counts as whole.
- **Test:** `gxf_file_is_truncated_only_if_it_ends_early`

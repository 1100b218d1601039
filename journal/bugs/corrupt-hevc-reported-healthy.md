# Corrupt HEVC was healthy

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** With 5 % of the packets overwritten, no error was counted.
- **Cause:** A corrupt slice usually just ends early, and libavcodec does not check that a picture is complete.
- **Fix:** Each picture buffer gets a marker in every row of blocks, and a marker that survives is an error.
  `err_detect=explode` was tried again: it reported 4 errors for 177 corrupt packets, and dropped those pictures.
- **Cost:** Corruption that leaves no block undecoded is not counted.
- **Test:** `corrupt_hevc_is_reported_and_intact_hevc_is_not`

# Page downloads bypass `--max-upload`

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** 25 loads a second took 20 Mbit/s at a limit of 15, and viewers skipped chunks.
- **Cause:** The files are sent outside every pacer.
- **Open:** No fix was built. The HLS pacer does not fit: its allowance is zero at a full origin, where a fan can still load the
  page and play from relays, and a browser does not retry a refused script.
- **Test:** `page_downloads_stay_within_the_upload_limit`, an expected failure.

# Page downloads bypass `--max-upload`

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** 25 loads a second took 20 Mbit/s at a limit of 15, and viewers skipped chunks.
- **Cause:** The files are sent outside every pacer.
- **Fix:** The files have their own pacer, which refuses nothing and gets half of what HLS and the base layers leave. The overlay yields its rate. The same
  load then took 14.1 Mbit/s in all, and the viewers played five layers without a skip.
- **Wrong at first:** The files shared one half of the limit with HLS. Beside 12 HLS players at 50 Mbit/s, a tester (a model) saw six pages take 33 s
  while half of the limit was idle (`files_get_half_of_what_busy_hls_leaves_of_the_upload_limit`).
- **Rejected without a trial:** the HLS pacer. Its allowance is zero at a full origin, where a fan can still play from relays, and a browser
  does not retry a refused script. Pacing without `--max-upload`, since an idle origin measures only about 10 Mbit/s.
- **Cost:** Pages load slowly in a rush, and at 1/64 of the limit from a full origin.
- **Open:** `/stream.json`, errors and TLS handshakes are not counted. No fix was built.
- **Tests:** `page_downloads_stay_within_the_upload_limit`, and the expected failure `manifest_downloads_stay_within_the_upload_limit`.

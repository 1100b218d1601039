# A download takes two or three of a viewer's layers

Found by a tester, which is a model, on real processes.

- **Symptom:** Beside one TCP download on 10 Mbit/s with a queue of 600 ms, a viewer plays three layers. 5b53e60 plays five.
- **Cause:** The fix in `viewers-share-one-downlink.md` yields to any long shared queue, and TCP refills it.
- **Fix:** That fix stays, because its bug cost the base layer. [A later one](download-costs-layers.md) leaves only a dip at the download's start, which is open.
- **Test:** `viewer_keeps_all_layers_beside_a_download_behind_600_ms_of_buffer`, expected to fail.

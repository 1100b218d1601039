# A looped image never started

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** No chunk, no warning, and seven ingest processes per second.
- **Cause:** The last picture of a pass lasted 1 ms.
- **Fix:** It lasts as long as its predecessor, and a pass at least 0.6 s.
- **Cost:** An image is decoded by a new process every 0.6 s.
- **Test:** `looped_still_image_plays`

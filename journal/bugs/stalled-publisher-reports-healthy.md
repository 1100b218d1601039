# A stalled publisher reported itself healthy

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** `/health` was 200 while no chunk reached an origin.
- **Cause:** The check used the age of the newest chunk, which at a publisher is its own.
- **Fix:** A publisher in the phase `stalled` gets 503, with the count of delivered layers once that is known.
- **Cost:** Its `/health` can fail about 1 s earlier after its source stops.
- **Test:** `stalled_publisher_is_unhealthy_although_it_signs_chunks`.

# An origin drops the pushes to a large subtree that it has just taken over

A developer (a model) found it in the simulator, on seed 7 of `crash_keeps_promise_3_without_a_skip_behind_a_small_origin` at ef10c69.

- **Symptom:** After the crash of a relay, 2,829 viewers skipped two chunks.
- **Cause:** The origin had granted 1 of its 15 Mbit/s. With the first requests, its uplink estimate rose from 14.7 to 63.3 Mbit/s within 200 ms, and stayed
  above 27 for 1.4 s. Its pushes arrived in parts or not at all, so the leaves sent it over 3,000 requests, and two chunks reached no inner relay in time.
  It refused and shed no base child. The same rise showed at a full relay in a shortage, from 32 to 90 Mbit/s within 25 ms.
  Its model had come to explain a standing queue by a negative depth. When that queue drained, only a higher rate could explain the missing delay.
- **Fix:** A precise estimate first rises by at most 22 %, for 500 ms. A real increase of the rate is followed that much later.
- **Tried:** Resetting the negative depth at such a change. It gained nothing on 12 seeds of the shortage test, and covers only that cause.
- **Test:** `precise_estimate_rises_by_under_a_quarter_before_a_queue_can_refute_it`. Seed 7 itself had passed since other changes altered its course.

# A partition leaves viewers behind symmetric NATs without the base layer

Known from earlier runs. A tester, which is a model, reproduced it on real processes at 5b53e60.

- **Symptom:** One origin with 12 base slots was cut off with ten viewers behind symmetric NATs and ten behind cone NATs. In 4 of 5 runs, a viewer had a gap of 3.7 to 10.6 s. With eight symmetric NATs, the longest gap was 1.2 s.
- **Cause:** Inferred, not traced: only the origin can serve a symmetric NAT there, and viewers that could use each other compete for its slots. In the simulator, ten symmetric NATs broke the promise on 4 of 6 seeds, and nine on none of 4.
- **Fix:** Open. No fix was attempted.
- **Test:** `promise_3_holds_in_a_partition_without_open_viewers`, in the simulator, expected to fail.

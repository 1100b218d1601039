# An origin with a slow clock displaced viewers that played

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** After one origin restarted with a clock that was an hour slow, 8 of 12 viewers were `displaced` by their own earlier runs.
- **Cause:** That origin lowered a repeated claim to its clock, and merging kept each device's lowest time.
- **Fix:** A repeated claim keeps its recorded time, and merging keeps the greatest.
- **Cost:** None.
- **Test:** `origin_with_a_slow_clock_does_not_displace_the_holder`.

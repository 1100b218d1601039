# Varying delay costs layers

Known from earlier runs. A tester, which is a model, reproduced it on real processes at 5b53e60.

- **Symptom:** With episodes of 100 to 400 ms of added delay, 14 and 15 of 16 viewers broke promise 4 in two runs.
- **Cause:** The delay is taken for a queue, so viewers pause layers and change parents.
- **Fix:** Open. No further fix was attempted. The tolerance of recurring episodes ([Delay variation](delay-variation.md)) does not suffice for these.
- **Test:** `promise_4_holds_with_varying_delay`, in the simulator, expected to fail.

# One delay step removed an origin's budget

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** After 90 ms more delay, an idle origin estimated 0.7 to 4.5 Mbit/s for minutes.
- **Cause:** The baseline took the step for a queue. Meanwhile the estimator learned a bucket deeper than any padding train, so nothing tested the rate again.
- **Fix:** The baseline follows a constant step, and a train of the maximum length that proves nothing doubles the estimate.
- **Cost:** Viewers still lose layers for about 5 s. A real bucket that is deeper than a train may make the estimate oscillate, which is untested.
- **Test:** `constant_rise_of_the_delay_becomes_the_baseline_and_a_varying_queue_does_not`, `rate_recovers_when_the_modelled_bucket_is_deeper_than_the_longest_train`.

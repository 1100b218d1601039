# A publisher's crash counted as a steady period

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** 20 of 20 viewers broke promise 4 for the 1 s of a takeover.
- **Cause:** only rows of the timeline ended a steady period, and the publisher has none.
- **Fix:** the `crash_publisher` event ends one too, in `check` and in the reference scorer.
- **Cost:** promise 4 is not scored for 30 s after the crash, as after any other change. Promise 3 still is.
- **Test:** `publisher_crash_ends_a_steady_period_and_hides_no_earlier_violator`.

# `/history` had takeovers between separate broadcasts

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** "Publisher match1 took over from match0" in 5 of 8 transitions.
- **Cause:** the live publisher was forgotten once at the end, and then set again from a report that predated the end.
- **Fix:** a publisher whose broadcast has ended is neither the previous nor the new live one.
- **Cost:** none.
- **Test:** `next_broadcast_is_no_takeover_and_does_not_miss_the_previous_publishers`.

# The report omitted an outage of half the audience

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** a partition 3 s after a pause of the origins hit "0 of 0" viewers.
- **Cause:** one skip in the preceding 5 s excluded a viewer, and the next fault cut the count of an outage short.
- **Fix:** the baseline starts when the picture last returned, and an outage counts until it ends. The row has 15 viewers for
  up to 13 s.
- **Cost:** none.
- **Test:** `outage_counts_in_full_despite_an_earlier_skip_and_a_later_fault`.

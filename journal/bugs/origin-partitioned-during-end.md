# An origin that missed the end never learned it

Found by a tester, which is a model, on real processes (`origin_partitioned_during_end.py`).

**Symptom.** An origin that was cut off for 5 s at the end stayed `stalled`, with a critical alarm.

**Cause.** Only publishers passed an end on, and they exit.

**Fix.** Origins ping each other and merge the ends in the pongs.

**Cost.** A few small datagrams per second between each pair of origins.

**Test.** `origin_that_misses_the_end_learns_it_from_another`.

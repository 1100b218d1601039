# A viewer whose virtual machine paused across the end omitted chunks

Found by a tester, which is a model, on real processes.

**Symptom.** The viewer exited with 0 after chunk 38 of 154. The others were neither played nor skipped.

**Cause.** Its monotonic clock omitted the pause, and so did the age of its newest chunk. It therefore took its own clock for more recently fed than the origin's, and
kept it. The last chunk was then in its future, and it ended at once.

**Fix.** A reading that is over 1 s ahead counts if its newest chunk is no older in stream time than the viewer's.

**Cost.** None is known. An origin that lost the feed earlier still cannot move the clock.

**Test.** `viewer_whose_host_pauses_across_the_end_reports_every_chunk`.

# A slate's `--duration` ended the match from a split

Found by a tester, which is a model, on real processes (`split_standby_duration_ends_match.py`).

**Symptom.** The slate signed for one of three origins when it expired, and the match stopped at the heal.

**Cause.** Any publisher that signed could end the broadcast with its source.

**Fix.** One that has not replaced the previous publisher at all of its origins needs answers from most origins for that.

**Cost.** See [the end of a source](origin-down-prevents-duration-end.md).

**Test.** `source_of_a_standby_that_signs_in_a_split_does_not_end_the_broadcast`.

# A slate's `--duration` ended the match from a split

Found by a tester, which is a model, on real processes (`split_standby_duration_ends_match.py`).

**Symptom.** The slate signed for one of three origins when it expired, and the match stopped at the heal.

**Cause.** Any publisher that signed could end the broadcast with its source.

**Fix.** One that has stood by needs answers from most origins for that.

**Cost.** If half of the origins are down after a takeover, only `POST /end` ends the broadcast.

**Test.** `source_of_a_standby_that_signs_in_a_split_does_not_end_the_broadcast`.

# The slate beat a healthy standby

Found by a tester, which is a model, on real processes (`slate_wins_takeover_race.py`).

**Symptom.** After 5 of 13 crashes, viewers played 10 s of the slate.

**Cause.** Without a live rival every publisher could start, and origins followed the greater random epoch number.

**Fix.** An answer names the best rank of another publisher that is ready, and a lower one waits for it for up to 2 s.
After 700 ms without any answer, a standby waits 1 s for the live publisher to return too.

**Cost.** A takeover is 2 s later if the better standby is ready and fails to start.

**Test.** `slate_signs_nothing_after_a_crash_while_a_standby_is_healthy`,
`short_outage_of_every_origin_causes_no_takeover`.

# The slate stayed while the main publisher lacked one origin

Found by a tester, which is a model, on real processes (`slate_blocks_failback.py`).

**Symptom.** A healthy publisher that reached nine of ten origins never replaced the slate.

**Cause.** Replacing a slate counted as a failback, which needs as many origins and waits for up to 320 s.

**Fix.** A feed replaces an unselected slate after 1 s, with any number of origins. That doubles, up to 10 s, with each
consecutive epoch that it loses within 4 s.

**Cost.** A feed that reaches few origins replaces a slate that reaches all.

**Test.** `feed_replaces_a_slate_although_it_lacks_an_origin`, and `check_healthiest_signs` in the random schedules.

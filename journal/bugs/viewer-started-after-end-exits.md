# A viewer that started after the 202 exited

Found by a tester, which is a model, on real processes (`viewer_started_after_end_exits.py`).

**Symptom.** It played the buffered input of the ended broadcast, and missed the next.

**Cause.** Origins announced an end only after its last chunk, and the signed last chunk applied regardless.

**Fix.** Pongs carry an end at once, marked as not final. A viewer that started after it ignores every chunk up to the
final one.

**Cost.** If the next broadcast starts at once, such a viewer starts at its next ping, up to 2 s later.

**Test.** `viewer_that_starts_during_the_buffered_input_waits_for_the_next_broadcast`.

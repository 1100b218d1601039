# A second takeover never applied

Found by a tester, which is a model, on real processes (`second_takeover_never_applies.py`).

**Symptom.** A request right after the 200 of another got 504, and its publisher stayed a standby.

**Cause.** It was numbered from an answer that predated the first selection.

**Fix.** A request sends statuses at once, and raises its number above a selection that reached the origin before it.
200 needs that answer, and a request that is superseded while it waits gets 409.

**Cost.** None.

**Test.** `selection_right_after_another_wins_whatever_the_wall_clocks_say`.

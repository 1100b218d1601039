# A takeover that got 200 was reverted

Found by a tester, which is a model, on real processes (`takeover_selection_reverted.py`).

**Symptom.** A publisher that had been selected earlier returned from a partition and took over.

**Cause.** Selections were learned only from live rivals, so two publishers used the same number.

**Fix.** Origins keep the greatest number. A new one exceeds that and the publisher's wall clock.

**Cost.** Selections that no origin has seen together are ordered by wall clocks.

**Test.** `publisher_that_was_selected_earlier_and_cut_off_does_not_revert_a_selection`.

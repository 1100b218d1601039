# An old selection put the slate on air indefinitely

Found by a tester, which is a model, on real processes (`superseded_takeover_selection.py`).

**Symptom.** The operator selected the slate and then the main publisher. After that publisher restarted, the slate
stayed live.

**Cause.** A publisher kept its selection when it saw a later one.

**Fix.** Origins and publishers pass on the greatest selection number, and any lower one counts as none.

**Cost.** The wire format changes.

**Test.** `superseded_selection_does_not_return_when_its_successor_restarts`, and `check_latest_selection_holds` in the
random schedules.

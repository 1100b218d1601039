# A resumed origin ended the live match

Found by a tester, which is a model, on real processes (`resumed_origin_vm_ends_live_match.py`).

**Symptom.** An origin whose virtual machine had been paused since a rehearsal stopped the match. So did its file
(`paused_host_stored_end_stops_match.py`).

**Cause.** The monotonic clock had not counted the pause, so the end seemed younger than the match.

**Fix.** An end applies by its stream time. For processes on another timeline, origins and publishers raise its age to
what their wall clocks give. Using only the paused origin's wall clock was tried first, and fails until that clock is
corrected. See [broadcast-identity.md](../broadcast-identity.md).

**Cost.** With wrong wall clocks, a process that never met the timeline can outlive the end.

**Test.** `resumed_origin_does_not_end_a_broadcast_on_another_timeline`.

# A repeated end spares processes that started in between

Found by a tester, which is a model, on real processes (`repeated_end_spares_running_processes.py`).

**Symptom.** After 504, a takeover and a repeated request with 202, a slate and a viewer that had started meanwhile
continued.

**Cause.** The end dates from its first request.

**Fix.** A repeated request moves the end to that request, or to its arrival at an origin if that was earlier. It keeps its number, so it is
still discarded if a standby's end came first. Dating every end from its delivery would stop a next broadcast that nobody asked to end.

**Cost.** The repeated request waits for the disks again.

**Test.** `repeated_request_ends_a_viewer_that_started_after_the_first`, `repeated_request_spares_the_next_broadcast`.

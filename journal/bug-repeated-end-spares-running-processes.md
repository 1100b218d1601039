# A repeated end spares processes that started in between

Found by a tester, which is a model, on real processes (`repeated_end_spares_running_processes.py`).

**Symptom.** After 504, a takeover and a repeated request with 202, a slate and a viewer that had started meanwhile
continued.

**Cause.** The end dates from its first request.

**Fix.** Open, and not attempted. Dating it from its delivery would stop a next broadcast that started after the 504.

**Cost.** None.

**Test.** `repeated_request_ends_a_viewer_that_started_after_the_first` is expected to fail.

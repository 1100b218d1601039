# A standby that had reached no origin outlived the end

Found by a tester, which is a model, on real processes (`unconnected_standby_outlives_end.py`).

**Symptom.** It went live after every origin had rebooted, or with a wall clock that was 2 minutes fast. The fixes for
reboots and paused origins caused it.

**Cause.** Only the age applies to it. A reboot loses that, and a fast wall clock raises it.

**First attempt.** After a reboot, a publisher estimated the age from its own wall clock and that of the end's publisher. If one of them
was 25 s wrong, the next broadcast's publisher exited. Viewers had no estimate, and outlived the end.

**Fix.** No single wall clock decides.

- After a reboot, the origin estimates the age from two readings of its own wall clock. The process, publisher or viewer, makes a
  second estimate from its clock and the end's. The greater counts, so both must be wrong to stop a later broadcast.
- A publisher does not raise the age of an end that precedes its first contact, since it cannot have heard of that one.
- An origin dates an end by its own wall clock if the publisher's is slower.
- For viewers, the servers' median wall clock checks the age. A disputed age is withheld and not raised, so the viewer decides once a third clock answers.

**Open.** A publisher that signs on another timeline, and has a fast wall clock, outlives the end. It receives the same answer as from an origin whose
virtual machine was paused since an old end, where the other verdict stops a live match. An origin's fast clock has the same effect.

**Cost.** The end file has two more optional fields. Two wrong wall clocks and a reboot of every origin can stop a later broadcast.

**Test.** `unconnected_standby_ends_after_every_origin_reboots`, `unconnected_standby_with_a_fast_wall_clock_ends`,
`end_on_another_timeline_outlasts_a_reboot`, `one_wrong_wall_clock_does_not_end_the_next_broadcast_after_a_reboot` and
`wrong_wall_clock_of_a_publisher_spares_no_process_on_another_timeline`.
`standby_with_a_fast_wall_clock_that_signs_on_another_timeline_ends` and `two_wrong_wall_clocks_do_not_end_the_next_broadcast_after_a_reboot`
are expected to fail. In the second, no clock is left that could tell the end from one that followed the start, as in `unconnected_standby_ends_after_every_origin_reboots`.

# Viewers can choose a new timeline's first chunk number

Found by a developer, which is a model, with the hostile neighbour's property test.

**Symptom.** One host that changed its key outvoted two honest viewers, in 1 of 369 cases.

**Cause.** An origin counted readings by session.

**Fix.** It counts them by address, IPv6 by /64. The test's harness again permits no jump of the clock, and 3,000 new cases pass.

**Open.** 32 addresses, or most, still succeed, and an honest minority still cannot restore the clock. No threshold repairs both: a viewer that has outlasted
the servers sends the same reading as one that invents it. A signed chunk would be no proof, since anyone can replay one, and the time since
it is the viewer's word. Storing the clock at the origins would need viewers less often, and was not built.

**Cost.** Viewers behind one NAT have one vote.

**Test.** `sessions_of_one_host_count_once`, `peers_keep_their_invariants_and_recover`. `invented_readings_correct_nothing` and
`viewer_among_new_viewers_keeps_the_signed_numbers_after_every_server_restarts` are expected to fail.

# A paused host rewound the stream clock

Found by a tester, which is a model, on real processes (`paused_host_rewinds_stream_clock.py`, `paused_origin_delays_next_broadcast.py`).

**Symptom.** After a virtual machine with the publisher and an origin had paused for 15 s, viewers reported nothing for 15 s more. An origin's
pause between two broadcasts delayed the next one as long.

**Cause.** Every node accepted any step back on its timeline. [The earlier fix](paused-publisher-vm-rewinds-clock.md) covered only a
publisher whose own origins were all ahead.

**Fix.** A monotonic clock can only omit time, so the later reading counts at origins, publishers and viewers. If every server has paused,
viewers step back after 2 s, and renumber. A first version ignored only readings over 2 s behind: after a pause of 1.5 s, a waiting publisher
then alternated between two clocks.

**Cost.** An origin whose clock has gained over 1 s and the drift bound while it was cut off advances the stream by that much.

**Test.** `paused_host_with_the_publisher_and_an_origin_does_not_rewind_the_stream`, `viewers_renumber_after_a_pause_of_every_server`,
`origin_that_pauses_between_two_broadcasts_does_not_delay_the_next`.

# A resumed origin rewound the timeline below an end

Found by a tester, which is a model, on real processes (`resumed_origin_blocks_next_broadcast.py`).

**Symptom.** The next broadcast's viewers and standbys exited at their start.

**Cause.** An origin that had been paused across the end kept a clock before it, which the next publisher adopted.

**Fix.** An origin that learns of an end over 1 s ahead of its clock discards that clock.

**Cost.** A process that starts before the resumed origin has heard from another server can still get the old clock.

**Test.** `origin_that_was_paused_across_an_end_does_not_rewind_the_next_broadcast`.

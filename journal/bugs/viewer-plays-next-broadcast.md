# A viewer played past its end

Found by a tester, which is a model, on real processes (`viewer_plays_next_broadcast.py`).

**Symptom.** The publisher died after 202, and the viewer played a next broadcast that ended within its playout delay.

**Cause.** Any signed last chunk replaced the announced one.

**Fix.** Beyond the announced chunk, only a last chunk of the epoch that plays counts.

**Cost.** None.

**Test.** `last_chunk_of_the_next_broadcast_does_not_replace_the_announced_one`.

# Viewers played up to three chunks of the next broadcast

Found by a tester, which is a model, on real processes.

- **Symptom:** The publisher was killed after the 202, the next one started, and the origin restarted twice.
- **Cause:** Each restart reopened the end for buffered input. A viewer set no bound until its next ping, 2 s later.
- **Fix:** While its end is open, a viewer ends at the first chunk of another epoch beyond the last chunk so far.
- **Cost:** It can omit chunks that a standby signed after the end.
- **Test:** `viewer_plays_nothing_of_the_next_broadcast_before_its_last_chunk_is_final`.

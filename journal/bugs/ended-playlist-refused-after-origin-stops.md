# Stopping one of two origins made the other refuse the ended playlist

- **Found by** a tester (a model), on real processes. [An earlier fix](resumed-origin-lists-gaps.md) caused it.
- **Symptom:** 90 s after the end, the remaining origin answered 503.
- **Cause:** It took the silent origin for one behind a partition, which may have the next broadcast.
- **Fix:** An origin that closed its session while it still answered has exited, and does not count.
- **Cost:** None. After a crash the 503 remains, since that cannot be told from a partition.
- **Test:** `ended_playlist_stays_after_the_other_origin_has_exited`.

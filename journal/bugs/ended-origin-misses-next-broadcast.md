# An origin stayed `ended` during the next broadcast

Found by a tester, which is a model, on real processes (`ended_origin_misses_next_broadcast.py`).

**Symptom.** An origin that the next publisher did not reach was healthy, and served the previous playlist with `EXT-X-ENDLIST`.

**Cause.** Only a publisher's status told it of a new broadcast, and an ended playlist was exempt from the check for isolation.

**Fix.** So does another origin that has all of its ends and a live publisher. For HLS, origins [compare their playlists](resumed-origin-lists-gaps.md).

**Cost.** None.

**Test.** `origin_that_the_next_publisher_does_not_reach_leaves_the_ended_phase`,
`origin_without_the_next_broadcast_refuses_the_playlist_of_the_previous_one`.

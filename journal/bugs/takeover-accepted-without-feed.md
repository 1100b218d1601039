# A standby without a feed accepted a takeover

Found by a tester, which is a model, on real processes (`takeover_accepted_without_feed.py`).

**Symptom.** For 2 s after its start it was healthy, and stored the selection.

**Cause.** The start of the process counted as a chunk.

**Fix.** Until its first chunk, for at most 2 s, it is `joining`, and a request waits.

**Cost.** None.

**Test.** `new_standby_without_a_feed_is_never_a_standby_and_refuses_a_takeover`.

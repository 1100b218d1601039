# A suspended viewer reported chunks that never existed

Found by a tester, which is a model, on real processes (`suspended_viewer_reports_unpublished_chunks.py`).

**Symptom.** It reported skips up to chunk 130, where the last was 47.

**Cause.** It reported its overdue chunks before any origin had answered.

**Fix.** After a suspension of 1 s or more, a viewer reports no chunk beyond the newest that it has seen until an origin
answers, for up to 5 s.

**Cost.** Those skips come a round trip later. A viewer that reaches no origin still reports a skip for each due chunk,
since it cannot know of the end.

**Test.** `suspended_viewer_reports_no_chunk_after_the_last`.

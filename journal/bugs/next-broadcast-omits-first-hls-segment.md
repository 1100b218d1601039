# HLS omitted the next broadcast's first segment

- **Found by** a tester, which is a model, in the second reading of a changed assertion.
- **Symptom:** A next broadcast that started at a segment boundary lost its first 2 s.
- **Cause:** [An earlier fix](restarted-origin-changes-segment-bytes.md) started a playlist only at a segment whose preceding chunk is
  present. A broadcast's first chunk has none, and the test's assertion was changed to accept the loss.
- **Fix:** After an end, the playlist starts at the first complete segment. The assertion expects that segment again.
- **Cost:** An origin that has no ended playlist cannot distinguish that start from its own late start, and begins one segment later.
- **Test:** `lost_chunks_are_gaps_and_a_new_epoch_is_a_discontinuity`.

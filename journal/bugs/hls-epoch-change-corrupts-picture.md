# HLS served corrupt pictures after an epoch change

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** After a split between two publishers healed, a segment without `EXT-X-GAP` had 5 to 20 pictures that neither had
  encoded.
- **Cause:** The window required a keyframe only after a lost chunk, and never compared epochs.
- **Fix:** `ChunkHeader::is_decodable_after` has the rule of playout, so such a segment is a gap.
- **Cost:** That segment is skipped.
- **Test:** `epoch_change_between_keyframes_is_a_gap`.

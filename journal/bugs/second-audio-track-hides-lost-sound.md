# A second audio track hid lost sound

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** When the commentary stopped, the next track went on air, and `/health` stayed 200.
- **Cause:** The rule for a track that has never had data also applied to one that had played. Video tracks, files and
  Enhanced RTMP had the same fault.
- **Fix:** A less preferred track that was declared with the playing one never replaces it. A track that leaves the PMT
  keeps its number, so `--audio-track` does not shift either.
- **Cost:** Silence and a fault, where another track used to play.
- **Test:** `track_that_pauses_or_leaves_the_tables_is_not_replaced_by_a_concurrent_one`,
  `concurrent_track_does_not_replace_one_that_pauses`

# The next broadcast deleted listed HLS segments

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** `EXT-X-ENDLIST` lasted 1.9 s, and the last segments were then 404.
- **Cause:** A new playlist reset the whole window.
- **Fix:** Segments outlast their playlist and leave only as new ones arrive, as RFC 8216, section 6.2.2 requires.
- **Cost:** Three more segments in memory. For its first 8 to 10 s, the next broadcast has the ended playlist in place of 503.
- **Test:** `ended_playlist_lasts_until_the_next_one_plays_and_its_segments_for_its_duration`.

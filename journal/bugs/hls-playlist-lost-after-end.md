# An end erased the HLS playlist

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** Two seconds after `POST /end` at a publisher that had not signed last, every playlist was 503 and every segment
  404.
- **Cause:** The origin learned of the end before the empty last chunk arrived, and took that chunk for the next broadcast.
- **Fix:** The ended playlist is a separate list, which only a playlist with three segments, or a later ended one, replaces.
- **Cost:** None.
- **Test:** `signed_end_after_an_announced_end_keeps_the_playlist`.

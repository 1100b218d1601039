# The phase `unreachable` came one playout delay late

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** at a playout delay of 10 s it came after 15 s, of which 5 s had no picture.
- **Cause:** each played chunk, even from the buffer, restarted the 5 s.
- **Fix:** only an answer restarts them. A viewer that still plays is not `unreachable`.
- **Cost:** none.
- **Tests:** `viewer_without_an_origin_is_unreachable_by_its_first_skip`.

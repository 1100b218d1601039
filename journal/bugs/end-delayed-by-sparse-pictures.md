# A file with few pictures outlasted its end

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** 17 s were published after `POST /end`.
- **Cause:** The buffer played up to its last picture, which was far beyond the read limit.
- **Fix:** A closed file ends at the read limit.
- **Cost:** None.
- **Test:** `end_does_not_wait_for_a_distant_picture`

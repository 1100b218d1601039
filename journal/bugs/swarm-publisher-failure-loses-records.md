# `swarm` discarded its records when the publisher died

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** SIGKILL to the publisher gave exit status 2 and no file.
- **Cause:** every error of a step returned before the records were finished.
- **Fix:** once a peer has delivered a sample, such an error ends the run with its records and status 1. That covers a late
  joiner that cannot start too.
- **Cost:** none.
- **Test:** `failure_of_the_publisher_keeps_the_records`.

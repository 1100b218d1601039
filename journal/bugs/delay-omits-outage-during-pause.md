# The shown delay omits an outage during a pause

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** 18.1 s in place of 28.6.
- **Cause:** The delay is computed from media time, in which skipped chunks take none.
- **Fix:** The player logs when each part of the history arrived, and takes the age of a paused or rewound position from that log.
  The script then showed 28.5 s for 28.6.
- **Cost:** At most one entry for each chunk of the history.
- **Tests:** "the delay includes an outage during a pause" in `web/player/test/element.test.js`, and `arrival-log.test.js`.

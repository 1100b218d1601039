# The shown delay omits an outage during a pause

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** 18.1 s in place of 28.6.
- **Cause:** The delay is computed from media time, in which skipped chunks take none.
- **Open:** No fix was built. It needs the arrival time of each position in the history.
- **Test:** "the delay includes an outage during a pause", an expected failure in `web/player/test/element.test.js`.

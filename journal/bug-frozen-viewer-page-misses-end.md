# A native viewer's frozen page misses the end

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** It says "The viewer is not running".
- **Cause:** Only `/status` reports the end, until the viewer exits. `/live.webm` ends alike for an end and a drain.
- **Open:** No fix was built.
- **Test:** "a page that was frozen at the end shows it", an expected failure in `web/player/test/player.test.js`.

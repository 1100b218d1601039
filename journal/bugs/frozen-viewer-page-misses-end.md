# A native viewer's frozen page misses the end

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** It says "The viewer is not running".
- **Cause:** Only `/status` reports the end, until the viewer exits. `/live.webm` ends alike for an end and a drain.
- **Fix:** At `freeze`, the page requests `/exit`, which the viewer answers when it stops. Chromium keeps the status of that response for
  the resumed page, also after 70 s. It refused the same request without `keepalive`.
- **Rejected:** A mark in `/live.webm`, of which a resumed page receives no further byte. A permanent request would take one of the
  browser's six connections in each tab.
- **Cost:** One route.
- **Test:** "a page that was frozen at the end shows it" in `web/player/test/player.test.js`, which now dispatches `freeze` as a browser does.

# A failed module request was never repeated

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** After one 502 for hls.js or a static import of `peer/source.js`, the player does not start until a reload.
- **Cause:** Firefox caches the failure by URL. The player's retry changes only the URL of `peer/source.js`.
- **Also:** A failed request for any of the element's own 22 modules left it undefined, in Chromium too.
- **Fix:** The embedded script has no imports of its own, and loads the element. It and the peer's import repeat below `retry-N/`, which
  the listener serves too, and which reaches static imports where a query does not. hls.js is repeated with another fragment.
  A failed style sheet is requested again.
- **Cost:** One more round trip on a broadcaster's site, and none on `/watch`, which preloads. The element can be defined after the page's
  `load` event. The script tags of the page itself are still requested once.
- **Tests:** "Firefox repeats a failed module request" in `web/player/test/hls-recovery.test.js`, and "Firefox repeats a failed request for ..."
  in `web/peer/test/start.test.js`.

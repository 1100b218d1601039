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

## Further faults at the start

A tester, which is a model, found these on real processes. The tests are in `web/peer/test/start.test.js`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Firefox never started after a connection closed within a module's response | It runs a body that is shorter than its `Content-Length`. A syntax error counted as an old browser, and an empty module as a success | Every error is retried, and so is a module without its expected export | "Firefox repeats a truncated request for ..." |
| After one 502 for `peer/watch.js`, `/watch` refused a valid token | That second script tag was not repeated | The embedded script applies the token | "the token of the URL needs no script but the player's" |
| A fallback video that the fan had started played on, invisibly | The element ignored its children | It unloads them | "the fallback video stops when the element is defined" |

The first version of that reset called `load` on every child. That overrides `preload="none"`, so each Chromium page downloaded seven HLS
segments and polled the playlist, as a second tester found. Now only a started video, or one with `autoplay`, is reset, without its source
("a peer's page does not load the fallback video", "a fallback video that waits to autoplay is unloaded").

A module that is cut exactly between two declarations, after its last export, still goes unnoticed.

**Open:** A restart of the player creates a Worker, which requests its scripts again. If their origin is down, the page changes to HLS, or
waits for that origin. Loading them from another origin of `src` would let that host run code on the broadcaster's site, and a site's
content security policy would refuse it. Keeping the Worker for the next viewer was not built. "a peer restarts without the origin of its
scripts" is expected to fail.

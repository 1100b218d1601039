# The page's download outgrew 500 kB

- **Found by** a developer (a model), with the existing test.
- **Symptom:** `/watch` downloaded 506 kB, where the previous release had 447.
- **Cause:** The WebAssembly module had the publisher's and the origin's code, which the compiler cannot prove unreachable.
- **Fix:** On that target, `Peer` dispatches only to the viewer. The compressed module fell from 455 to 420 kB.
- **Cost:** None.
- **Test:** "/watch plays over WebRTC, follows the sharing switch, and ends" in `web/peer/test/chromium.test.js`.

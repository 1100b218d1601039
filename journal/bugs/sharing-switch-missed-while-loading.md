# A tab said "Not sharing" while it uploaded

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** A tab that was loading when another switched sharing off uploaded 3 MB in 15 s and exposed its address.
- **Cause:** The choice was read before the downloads, and the notice showed the switch and not the peer.
- **Fix:** The choice is read when the peer starts. The notice says "Not sharing" only once the peer reports it.
- **Cost:** None.
- **Test:** "a tab that is loading follows the sharing switch" in `web/peer/test/start.test.js`.

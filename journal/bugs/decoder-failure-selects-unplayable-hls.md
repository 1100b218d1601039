# Two decoder errors moved a page to HLS that it could not play

- **Found by:** a tester, which is a model, by reading. A developer, which is a model, showed it in Chromium with its HLS support hidden.
- **Symptom:** In a browser without an HLS player or `hls-library`, such as Firefox, the page closed its peer and stayed without a picture.
- **Cause:** That change of source checked only the playlist, unlike the one after a failed start.
- **Fix:** Both require a player. The page otherwise keeps restarting its decoder.
- **Cost:** None.
- **Test:** "repeated decoder failures keep the peer in a browser that cannot play HLS"

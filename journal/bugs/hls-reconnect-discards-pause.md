# An origin's failure unpaused an HLS player

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** A paused or rewound player started at the live position.
- **Cause:** Each connection of hls.js returned to live.
- **Fix:** The next connection continues at the same program date, and stays paused.
- **Cost:** None.
- **Test:** "hls.js keeps a pause and its position through a reconnection" in `web/player/test/element.test.js`.

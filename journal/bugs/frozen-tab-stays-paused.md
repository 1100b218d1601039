# A live page stayed paused after a tab freeze

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** It said "Paused" until a key was pressed.
- **Cause:** Chromium pauses the media of a frozen tab, which the player took for the user's pause.
- **Fix:** A page that was live at `freeze` returns to live at `resume`.
- **Cost:** None.
- **Test:** "a live tab plays again after the browser has frozen it" in `web/player/test/element.test.js`.

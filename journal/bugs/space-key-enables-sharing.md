# Space switched sharing on again

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** After a click on the switch, Space toggled it and did not pause.
- **Cause:** Only a click in the control bar returned the focus to the picture.
- **Fix:** A click in the notice does too.
- **Cost:** None.
- **Test:** "Space pauses after a click on the sharing switch" in `web/player/test/element.test.js`.

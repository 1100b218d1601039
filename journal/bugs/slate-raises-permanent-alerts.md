# A healthy slate keeps two alerts firing

Found by a tester, which is a model, on real processes at ef10c69.

- **Symptom:** A PNG file as a slate raised `TollbridgeInputLacksPictures` and `TollbridgeAudioSilent`.
- **Cause:** The rules did not know of slates.
- **Fix:** Both omit a publisher with priority 0.
- **Test:** "A slate needs neither new pictures nor sound" in `packaging/prometheus/alerts.test.yml`.

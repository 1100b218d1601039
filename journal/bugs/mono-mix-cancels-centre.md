# The mono mix cancelled the commentary

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** After 0.5 s of opposite phase, a centre signal below the crowd noise stayed inaudible.
- **Cause:** The return to normal polarity also needed three times the energy.
- **Fix:** The inversion ends once it gives less than 1.5 times the energy.
- **Cost:** None.
- **Test:** `centre_returns_after_opposite_phase_although_the_ambience_is_louder`

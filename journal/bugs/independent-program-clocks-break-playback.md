# A multiplex with independent program clocks does not play

Found by a tester, which is a model, on real processes at ef10c69.

- **Symptom:** With three programs whose clocks were 9 hours apart, a file ended the broadcast without a picture, and a UDP feed was refused.
- **Cause:** One reference unwrapped the 33-bit timestamps of all programs, so each round through them added a wrap.
- **Fix:** Only a packet that plays advances the reference.
- **Test:** `clocks_of_other_programs_do_not_disturb_the_selected_one`.

# An origin of wire version 1 was not named

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** an upgraded publisher or viewer logged only that no origin answers.
- **Cause:** version probes had only the prologue of version 2, which version 1 drops silently.
- **Fix:** they use the two prologues in turn.
- **Cost:** version 1 is named at the second probe, after about 4 s, and version 2 half as often.
- **Tests:** `second_version_probe_detects_a_responder_of_version_1`.

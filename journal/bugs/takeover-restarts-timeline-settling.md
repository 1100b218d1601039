# A takeover restarted the settling of a timeline

Found by a developer, which is a model, in seed 919328 of the random schedules on an unsettled timeline.

**Symptom.** Two takeovers followed in a timeline's first 5 s. It was still unsettled after 7 s, when a younger timeline from the other side of a split
replaced it, and the viewers renumbered their chunks.

**Cause.** An origin counted the 14 chunks that settle a timeline from the start of the current epoch.

**Fix.** It adds the chunks of that timeline's preceding epochs.

**Cost.** None is known. A split within the first 14 chunks [remains open](../../README.md#ends-and-the-stream-clock).

**Test.** `takeover_does_not_restart_the_settling_of_a_timeline`.

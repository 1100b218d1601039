# A resumed origin moved the next broadcast to the ended timeline

Found by a tester, which is a model, on real processes.

- **Symptom:** One origin paused across an end, and the others restarted. When it resumed, viewers renumbered their chunks, and each new viewer exited at once.
- **Cause:** Its clock had stopped, so its timeline seemed to run, and was the older one.
- **Fix:** Publishers and origins ignore a clock that is before a known end. A timeline whose newest chunk belongs to an ended broadcast does not run.
  With that rule only at publishers, 2 of 500 schedules did not converge, since origins kept the ended timeline for 5 s.
- **Cost:** None.
- **Test:** `origin_that_pauses_around_an_end_does_not_disturb_the_next_timeline`.

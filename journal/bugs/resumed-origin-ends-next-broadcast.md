# A resumed origin made an old end stop the next broadcast

Found by a tester, which is a model, on real processes.

- **Symptom:** The origins' virtual machine paused after an end. A publisher and a viewer that started in the pause exited at their first answer.
  So did a live publisher, when one such origin resumed after the others had rebooted.
- **Cause:** A process dates its start by an origin's stream time minus its own uptime. A clock that had omitted the pause dated it before the end.
- **Fix:** The stream time alone decides only if the process read it before it learned of the end. Otherwise the end's age, which the origin's wall clock
  raises, must agree.
- **Cost:** A process that first reaches an origin after an end can outlive it if that origin's wall clock is fast, or its own. That failed 1 of
  30,000 new schedules of consecutive broadcasts (seed 800396), which passes with correct wall clocks.
- **Open:** If the origin's wall clock has omitted the pause too, the answer equals that of an end which followed the start.
- **Test:** `origins_that_pause_after_an_end_do_not_end_what_starts_in_the_pause`. `origins_whose_wall_clocks_pause_too_do_not_end_what_starts_in_the_pause`
  is expected to fail.

# A timeline restored from the viewers loses to the other side of a split (open)

Found by a developer, which is a model, in 100,000 new random schedules at 430ac97: seeds 1000000 to 1049999 with consecutive broadcasts, the next 25,000 plain, and the last
25,000 on an unsettled timeline. Four failed. At ff5bdc8, the same seeds without 1088309 failed.

| Seeds | Trace |
|---|---|
| 1010043, 1050319 | This bug. |
| 1013823 | A publisher with a fast wall clock outlives an end on a timeline that it has not met. That was a known issue. |
| 1088309 | A split and restarts in a timeline's first 3 s. That was a known issue too. |

**Symptom.** One side of a split starts a timeline with a wrong clock. Then every server of the viewers' side restarts, and continues from the viewers' clock. At the heal, the
viewers move to the wrong clock and renumber their chunks. Their reported numbers stay consecutive.

**Cause.** The restored timeline starts with the age 0, so the other one is senior.

**Why it is open.** The age would have to come from the viewers. A few false viewers could then make a new timeline senior to a running one, and today none can move a settled timeline.

**Test.** `restored_timeline_survives_a_split_in_which_every_server_restarts`, which is expected to fail.

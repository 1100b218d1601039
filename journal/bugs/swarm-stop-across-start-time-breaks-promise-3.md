# A stop of the swarm runner across the start time broke promise 3

- **Found by:** a tester, which is a model, on real processes.
- **Symptom:** After SIGSTOP from 0.5 s before `--start-time` to 5.5 s after it, `check` reported a break of promise 3, and the records had no stall.
- **Cause:** The runner installed its SIGCONT handler and began to time its steps only after the wait. The timeline had the peers start on time.
- **Fix:** The handler precedes the wait, and the first step is timed from when it is due. If a suspension delays that step, the actions of time 0
  are recorded at its end too. A late start without SIGCONT excuses nothing, and SIGINT, SIGTERM and SIGHUP still end a waiting runner at once.
- **Cost:** The reader's eight threads are idle during the wait.
- **Test:** `stop_of_the_runner_across_the_start_time_delays_the_first_actions`

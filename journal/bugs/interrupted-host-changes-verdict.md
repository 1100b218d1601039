# Directory names decided the verdict on an interrupted swarm

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** after SIGTERM at one host, promises 2 and 3 were broken, or 1 and 2 if its directory sorted first.
- **Cause:** the merged run took the first directory's duration, and the killed peers had no exit in the timeline.
- **Fix:** the run lasts as long as the publisher's host, and the peers of a host that ended earlier stop then. Cutting the
  run at the first interruption would hide later violations, and a refusal would make stored runs unreadable.
- **Second fault,** shown by a developer, which is a model: `check` still reported a break of promise 4. The runner ended at the
  signal, without the lines that were last due, and lines that it read late after SIGSTOP counted as skips. Eight runs with
  SIGTERM alone on idle cores did not show it; a stop of 1.5 s before SIGTERM did.
- **Second fix:** an interrupted runner reads on for 300 ms, as at a normal end. A pause of the runner that ends with SIGCONT is
  recorded like a freeze of its host. Other pauses are not, so overload excuses nothing.
- **Cost:** an interruption takes 300 ms longer.
- **Third fault,** found by a tester, which is a model: after a stop of 4 s, the late lines still counted against promise 3, as 3.8 s of skips.
  A developer, which is a model, then showed that a stop of 12 s also broke it for viewers whose start or resume it had delayed.
- **Third fix:** the runner judges a line that waited for it by the stop's start, and records the delayed actions at the stop's end.
  Extending the checker's allowance for freezes to promise 3 would have hidden real outages. With the origins or all peers stopped
  together with the runner, `check` still reports their gaps of 7 and 8 s.
- **Cost:** 8 bytes of the runner's memory per late line. A played line that the viewer itself wrote late goes unnoticed if its
  deadline and its writing both fall within the stop. A viewer reports a skip instead beyond 0.25 s in its playout, or 2.2 s in its response.
- **Tests:** `interrupted_host_breaks_no_promise_and_hides_no_earlier_violation`, `stop_of_the_runner_delays_the_recorded_actions_and_no_chunk`,
  `suspension_of_the_reader_excuses_only_the_lines_that_it_can_have_delayed`,
  `runner_that_is_interrupted_while_it_is_stopped_records_that_stop_and_every_due_chunk`.

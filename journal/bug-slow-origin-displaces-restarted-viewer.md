# Clock skew between origins displaces a restarted viewer

Found by a tester, which is a model, on real processes.

- **Symptom:** With one of three origins 10 minutes slow, 5 of 42 starts were `displaced`, against 18 at 5b53e60.
- **Cause:** The viewer takes its time from the slow origin, and claims at a correct one, where the holder's time is not in the future.
- **Fix:** Open. The logical clock of `bug-clock-correction-locks-out-holder.md` covers only the other direction. A claim that carries its age is untried.
- **Test:** `device_with_the_time_of_a_slow_origin_holds_the_token_at_another`, expected to fail.

# Clock skew between origins displaces a restarted viewer

Found by a tester, which is a model, on real processes.

- **Symptom:** With one of three origins 10 minutes slow, 5 of 42 starts were `displaced`, against 18 at 5b53e60.
- **Cause:** The viewer takes its time from the slow origin, and claims at a correct one, where the holder's time is not in the future.
- **Fix:** A claim carries its age. If the origin knew the holder before that start, by its own clock, it records the claim 1 ms after the holder's.
  A margin of 0.5 s covers the claim's transit; without it, two devices that start together could each lose at one origin.
- **Wrong at first:** The age came from the monotonic clock, which in a page omits a system sleep. A tester (a model) woke a page after the servers had
  restarted, and it displaced a later device. The age is now the greater of the monotonic and the wall clock's (`device_whose_monotonic_clock_omits_a_sleep_does_not_displace_a_later_one`).
- **Rejected without a trial:** deriving the time from the age and the receiving origin's clock. It still loses when the holder's time falls between that start and the claim.
- **Cost:** Up to 5 bytes per claim. Wall clocks still decide at an origin that lacks the holder's claim, and for a claim that a relay forwards.
- **Tests:** `device_with_the_time_of_a_slow_origin_holds_the_token_at_another`, which now passes the start, and
  `device_with_the_time_of_a_slow_origin_holds_the_token_only_if_it_started_last`.
- **Still open:** `later_device_at_a_slow_origin_holds_the_token_after_a_partition` is expected to fail. Each origin would have to compare
  replicated claims by their ages. Those differ by the transit time at each receiver, so origins could disagree on the holder. No such fix was built.

# A slew of an origin's clock stopped the base layer

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** After a correction of 250 ms or a guest's pause of 0.3 s, viewers skipped for 45 to 70 s.
- **Cause:** A changed offset between two clocks counted as a queue in one direction.
- **Fix:** The peer whose inbound baseline falls adds that fall to its send times, as far as the neighbour reports it as delay. On a path younger than 8 s, only the detection of route changes applies.
- **Tried:** The detection of route changes alone passed both pauses, but left gaps of 22 s after the slew, whose ramp resembles another flow's queue.
- **Cost:** A shorter route can hide a real queue of the other direction for 2 s.
- **Test:** `slew_of_a_clock_is_no_queue_and_a_shorter_route_is_no_slew`.

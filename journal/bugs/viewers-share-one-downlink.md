# Two viewers on one link cost each other the base layer

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** Behind 1 Mbit/s with a queue of 1.5 s, both kept skipping, up to 28 of 205 chunks.
- **Cause:** Each took the other for a download that would yield, and kept its layers while the queue overflowed.
- **Fix:** Beyond 400 ms of a shared queue, a viewer that takes over a third of the link drops layers. It tries them again one at a time, without a backlog.
- **Tried:** In the simulator, pausing the enhancements for 3 s after a late base segment left up to 6 to 22 skips, depending on its threshold, and pausing them by the queue left 2. Dropping layers at 700 or 500 ms left 3 or 2.
- **Cost:** A slow viewer yields to a download behind a deep buffer. Both viewers can still skip while the second joins.
- **Test:** `two_viewers_that_share_a_deep_queue_skip_nothing`.

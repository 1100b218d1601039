# The feed did not recover from an uplink collapse on a path with jitter

Found by a tester, which is a model, on real processes at 73dcb91, 6454434 and 5b53e60.

- **Symptom:** The publisher's path to two origins adds 0 to 200 ms in each direction. After its uplink had fallen from 40 to 1.4 Mbit/s for 5 s,
  a viewer still skipped 50 s later. With 60 ms of jitter, it stayed at one or two layers. In virtual time, an outage of 1.5 s sufficed.
- **Cause:** The collapse started pacing, and the estimator took the jitter for a queue. On real processes the estimate fell from 1,344 to
  190 kbit/s, where the base layer needs 650. The withheld layers renewed the pacing, and the same jitter failed each layer trial at its queue limit of 100 ms.
- **Fix:** While the round trips show jitter, a paced feed has a *rate floor* that does not use the estimate. It is at least the base layer and 80 % of the
  rate that arrives, and grows by 25 % a second. Only a delay of 400 ms, a loss of 25 % or a saturated path resets it, and it then waits for 6 s.
- **A second bug:** With a sole origin, a lost base layer limited the estimate to two layers. An uplink below that rate never drained a queue of 2 s, and
  cost up to 243 skips in 50 s without any jitter. While answers are delayed, the limit is now 80 % of the rate that arrives.
- **Cost:** On a slow uplink with jitter, the floor overflows the queue or fills 400 ms of it about every 8 s. Below the base layer's rate, more chunks are skipped.
- **Limit:** Jitter of 400 ms in each direction resets the floor too. With 5 % loss as well, at least one of 12 runs had not recovered after 45 s.
  With two origins and a queue of 1 s, 5 of 16 runs lack layers then, and two of those skip. Without a collapse, 2 of 8 lack layers, and none skips.
  `all_layers_return_after_a_collapse_on_a_lossy_path_with_400_ms_of_jitter` is expected to fail.
- **Tests:** `all_layers_return_after_a_collapse_on_a_path_with_jitter`, `all_layers_return_after_an_outage_on_a_path_with_jitter` and
  `full_queue_of_2_s_to_a_sole_origin_drains`.

Whole peers in virtual time: one or three origins, 600 or 2,000 kbit/s each for 50 s, queues of 20 ms to 2 s, and 200 ms of jitter.

| Version | Runs | Skips in the collapse, per run | Skips after it | Time until four layers |
|---|---|---|---|---|
| Before | 36 | 102 | 3,643 | Over 40 s |
| With the floor, on new seeds | 48 | 2 | 0 | 13 s, at most 21 s |

On real processes, three runs of the first case had 2 to 4 skips in place of 94 to 257, and all layers were back 12 to 20 s after the recovery.

**Failed attempts.**

- Growing only while the estimate is below the floor left 60 ms of jitter to the layer trials, which took up to 53 s.
- A floor on every path cost up to 0.4 layers behind a queue of 200 ms, and delayed one recovery beyond the 4 s that a test allows.
- A reset at 5 % loss left a path with 8 % random loss as bad as before. Judging the loss over 350 ms took reordering for an overflow.
- Without the base layer as its minimum, a collapse to 100 kbit/s cost 177 skips after the recovery in 18 runs, against 39.

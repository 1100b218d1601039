# A deep buffer in the downlink stops the picture

Known from earlier runs. A tester, which is a model, reproduced it on real processes at 5b53e60. Other figures are from the simulator.

## The viewer's own queue

- **Symptom:** On fading cellular links with 800 kB of buffer, the base layer was absent for up to 27 s, long after the link had recovered. On real processes,
  up to 9 of 48 viewers skipped for 10 to 55 s after a dip from 400 to 100 kbit/s. A tester, which is a model, found that regression at 0fb011e.
- **Cause:** The viewer did not see its own queue of 4 to 13 s. A link below 280 kbit/s counts as idle, a baseline takes 2 s of delay for a clock jump, and the gaps of a
  fading link resemble another flow. The late answers were then attributed to the uplink, so the viewer kept its base credit and took a second base subscription.
- **Fix:** The stream clock shows the queue. While even the newest block is 1.2 s old and answers are overdue, the window is closed (`stale_blocks.rs`).
- **Tests:** `promise_3_holds_after_a_dip_below_the_minimum_downlink`, `own_queue_on_cellular_links_rarely_breaks_promise_3`. The tester's script passes.

| `cellular-links`, 12 runs | Violators of promise 3 | Skips per million |
|---|---|---|
| None | 55 | 4,595 |
| No second subscription behind stale blocks | 37 | 4,005 |
| That, and the window closes | 2 | 2,037 |
| Those, and stale blocks withdraw even a flowing base credit (not kept) | 4 | 2,731 |

Eight new seeds of the final form have 5 violators against 33, so `promise_3_holds_on_cellular_links` is still expected to fail. Two guards came from other workloads:

- A parent's backlog is old too, and a viewer behind an upload must not withdraw its base credit for it. So one block must have queued for 700 ms.
- Beside a download, the second subscription repairs losses that no request can. Without it, skips behind a 2 s buffer rose from 7,500 to 20,000 per million.
  So the rule does not apply while another flow dominates the queue.

## Another flow's queue

Beside a TCP download on 4 Mbit/s, viewers behind a buffer of 3.5 s had gaps of 13 to 18 s. Behind 2 s they skipped too, and 1 of 4 broke promise 3.

**No fix is possible where that queue alone exceeds the playout delay.** A chunk does not exist before its publication, and each of its packets waits for the whole FIFO
queue. So a chunk that is published while the queue exceeds 3 s is late, whoever sends it and however often. CUBIC keeps 70 to 100 % of a buffer, and spends most
of each cycle near the maximum. Behind 3.5 s, the queue exceeds 3 s for far more than 3 s in 10 s. Receiving less does not help, because the download takes what the viewer leaves.
Two means remain, and neither is a fix. A longer playout delay for that viewer changes the deadline that the promise is checked against. Overflowing the buffer
on purpose, so that TCP backs off, drops the viewer's own base layer, and takes the link from its household.
`promise_3_holds_during_a_download_behind_a_deep_buffer` stays as an expected failure.

**Behind 2 s the bug is open** (`promise_4_holds_during_a_download_behind_a_2_s_buffer`). Pushes arrive in time, but each overflow of the download drops some of their blocks,
and a repair has to pass the queue again: 2 × 1.9 s. One such loss costs its layer until the next keyframe, which is the 5 % that promise 4 allows.
Letting the layers take 45 % of the link in place of a third raised the efficiency from 0.75 to 0.90, and left 29 violators of 31 in six runs.
Only redundancy in the pushes would help, which needs a new stream format.

# A household upload costs layers, and delays the recovery from a parent's crash

Known from earlier runs. A tester, which is a model, reproduced it on real processes at 5b53e60.

- **Symptom:** Beside a TCP upload on 300 kbit/s with a buffer of 128 kB, all 12 viewers played one or two of five layers. After their parents' crash, 10 had a gap of 3.5 to 4.3 s.
- **Cause:** Credit, bids and requests wait for 2.4 to 3.4 s in the upload's queue. Parents took that for a collapse.
- **Fix:** A queue that stands counts as credit, and the viewer holds a second base subscription ([the rules](../../docs/protocol.md#a-long-queue-in-the-uplink)).
- **Test:** `promise_3_holds_after_a_parent_crash_during_an_upload` and `promise_4_holds_during_an_upload`, which were expected to fail before.
  The tester's script passes on real processes.

## Steps

The start was 1d0470f ([Bulk uploads](../bulk-uploads.md)), without its shorter layer backoff, which was the suspect of its two untraced failures.
It allowed only 700 ms of queue. Figures are from the simulator, on seeds 1 to 8.

| Change | Violators of promise 3 after the crashes | What the trace of one showed |
|---|---|---|
| None | 20 on four seeds | |
| 1d0470f for any queue, and upgrades that allow for it | 13 | A pushed block resembled the answer to a request, which ended the state. Sessions that opened behind the queue took it for their round trip. A small origin's seeds outbid the second subscription. |
| Only reports are answers, and the subscription outbids the top layer's seeds | 1 | The origin was silent when the backup was chosen, and both relays crashed. A leaf noticed the queue after 3.9 s, since it only pinged every 2 s. |
| **The backup moves to an origin, and a question every 800 ms** | 0 | |

Three variants of the workload showed faults of the fix itself:

- At the upload's start, late renewals were ignored, so all subscriptions expired. The backlogs of the new bids then overflowed the downlink.
  Late renewals now count, and delayed bids ask for no backlog: efficiency rose from 0.88 to 0.94.
- On downlinks of 1 to 6 Mbit/s, the duplicate and the trials of layers overloaded the link: 2 violators of promise 3 and 3 of promise 4 on 8 seeds.
  With a limit of 85 % of the estimate and a base credit that stays, 16 seeds had 0 and 2. The one that I traced followed an estimate that rose without evidence.
- A crash 2.5 s after the upload's start leaves a longest gap of 2.86 s.

## Cost

| Workload, before and after | Efficiency | Violators | Skips per million |
|---|---|---|---|
| Three audiences of 80 with `--real-links`, 30 % uploads and a crash, two seeds each (before the last two rules) | 0.762, 0.775 | 8, 0 | 5,306, 2,378 |
| 200 viewers, seeds 52001 to 52008 | 0.918, 0.919 | 0, 0 | 18, 14 |
| The same with `--near-base` | 0.819, 0.814 | 1, 0 | 113, 156 |
| `narrow-downlinks` | 0.848, 0.851 | 0, 0 | 105, 122 |

Each such viewer takes one more base slot, mostly at an origin, where it can displace a WebSocket viewer as any overlay viewer can.

## What remains

Feedback that takes the whole playout delay can repair and pause nothing in time.

- **A lost packet** costs its layer until the next keyframe (`promise_4_holds_on_a_lossy_link_during_an_upload`). Only forward error correction would help.
  The base layer has its duplicate: at 0.1 % loss, skips fell from 2 % to none.
- **A downlink that falls to a third** has a gap of 3.5 s (`promise_3_holds_when_the_downlink_slows_during_an_upload`). This is new, since the viewer
  used to play only the base layer. Promise 4 requires four layers before the fall, and no parent can learn of it sooner.

  Leaving out the best layer during an upload, as promise 4 allows, took that scenario from 27 violators to none on eight seeds. It is not kept. A fall to 1 Mbit/s still had
  10 violators in two runs, the efficiency of `steady-upload` fell from 0.95 to 0.77, and without a margin one late segment broke promise 4 in one of its 24 runs, with no fault at all.
- **Both base suppliers fail at once** (`promise_3_holds_after_an_origin_crash_during_an_upload`): 23 violators in eight runs, against 37 at 5b53e60. No bid leaves the queue in time,
  and a third subscription would only raise the number of failures that it takes. The tester's script kills up to three parents, which may be origins. It failed one of two later runs
  with gaps of 3.9 to 4.3 s, each at a viewer that had lost its origin.

## An undetected queue

A developer, which is a model, traced this in the simulator.

- **Symptom:** 3 of 40 runs of `parent-crash-during-upload` had a gap of 3.1 to 4.0 s, at a viewer without a second subscription.
- **Cause:** A late answer resembles an early answer to a later question, and cleared every question before it. No report then found its question, so the queue never counted as long.
- **Fix:** Only a report clears the requests for reports. The late reports of two neighbours overrule other answers. The same 40 runs have no violator.
- **Test:** `late_reports_of_two_neighbours_show_an_uplink_delay_despite_an_early_answer`.

# A confirmed downlink estimate blocks its trial

Found by a developer (a model).

- **Cause:** Each confirmation restarted the 15 s until a trial, so an estimate that was too low could last.
- **Fix:** A trial is due after 26 s without congestion or a change of the layer count.
- **Cost:** None on six seeds of `downlinks-near-a-layer-rate`, whose results are unchanged. Long runs were not measured.
- **Test:** `estimate_that_stays_confirmed_still_allows_a_trial`.
- **Follow-up:** In long runs, a correctly measured link was then overloaded every 26 s: 3.3 layer switches a minute in
  `viewer_holds_the_layer_that_its_downlink_allows`. Waiting 120 s after a failed trial left 2.2. The wait is now 120 s whenever the estimate agrees with the last overload.

# A confirmed downlink estimate blocks its trial

Found by a developer (a model).

- **Cause:** Each confirmation restarted the 15 s until a trial, so an estimate that was too low could last.
- **Fix:** A trial is due after 26 s without congestion or a change of the layer count.
- **Cost:** None on six seeds of `downlinks-near-a-layer-rate`, whose results are unchanged. Long runs were not measured.
- **Test:** `estimate_that_stays_confirmed_still_allows_a_trial`.

# A backoff kept a viewer at a parent of another epoch

Found by a developer (a model), in a simulated test that failed on seeds 4 and 6 once origins measured their uplink for a
[whole layer](idle-origin-budget-stays-at-base-layer.md). That change altered the seeds' course and exposed this older bug more often.

- **Symptom:** In a lasting split, a viewer played one layer until 15 s after the split began. That breaks promise 4.
- **Cause:** In seed 4, one origin was silent briefly 0.7 s before the split. The viewer moved two stripes away from it, and so backed it off for
  15 s for those stripes. In the split, that origin was the only supplier of the viewer's epoch. `EpochFilter` excluded the other on time, but the
  viewer had nobody to bid at, and the excluded parent kept pushing segments that cannot play.
- **Fix:** While the parent of a stripe is excluded for its epoch, the backoffs for that stripe last at most 1 s, as after a refusal.
- **Failed attempt:** Restricting the origin's measurement to budgets that the upload limit does not bound changed nothing.
- **Result:** On seeds 100 to 195, the test failed 3 times before the origin's change, 19 times with it, and never with this fix. Not run on real processes.
- **Cost:** In a split, a parent that has failed may be tried again sooner. Its delivery ratio still counts in its cost. Nothing changes until two epochs
  have coexisted for 2.5 s. A neighbour that advertises a false epoch affects only the stripes that it pushes.
- **Tests:** `viewer_leaves_the_parent_of_another_epoch_in_a_lasting_split`, unchanged, and
  `failed_parent_gets_a_bid_soon_only_if_its_replacement_carries_another_epoch`.

# A viewer behind a policer lost the picture

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** Behind 1 Mbit/s with a 250 kB bucket, viewers skipped three quarters of the chunks and estimated 19.5 Mbit/s.
- **Cause:** Loss counted as an overload only beside a queue, which a policer does not build.
- **Fix:** The rate that arrives between losses caps the subscriptions, and the cap rises by one layer at fixed deadlines. Loss that lasts through several samples counts as background loss, until a chunk is incomplete.
- **Tried:** Counting any loss as an overload left 1 to 5 skips of 170. A guard on late base segments lowered the simulated efficiency on real links from 0.897 to 0.853 and added violators. Background loss without an upper bound confirmed itself, and left single viewers with 180 skips. Learning it only from samples with a deficit cost two layers at 19 % of random loss.
- **Cost:** A trial every 15 to 20 s empties the bucket. A sample that is too low costs one layer for 12 s.
- **Test:** `viewer_behind_a_policer_of_1_mbps_skips_nothing`, its three variants, and `random_loss_is_no_policer`.

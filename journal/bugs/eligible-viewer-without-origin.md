# A viewer without an origin on its side seemed eligible

- **Found by** a developer, which is a model.
- **Symptom:** `search` schedules 947 and 2463 broke promise 3 during a partition.
- **Cause:** not confirmed. Both scorers give no fair rate on a side without a running origin, and schedule 2463 passes at
  5b53e60.
- **Fix:** none: the rule is as documented. The earlier runs were not repeated at their own commits.
- **Cost:** none.
- **Test:** `viewer_is_eligible_only_while_an_origin_runs_on_its_side_of_a_partition`, which passes.

# The first overlay viewers made HLS answer 503

- **Found by** a developer (a model).
- **Symptom:** At an idle origin with a limit of 900 Mbit/s, the allowance of HLS fell below 1 Mbit/s when viewers joined.
- **Cause:** Once they held half of the measured budget, which was still growing, that budget replaced the limit.
- **Fix:** The budget replaces the limit only for a minute after a queue, or after the estimate has fallen by a third.
- **Cost:** With a limit above the link's rate, HLS can congest the link once a minute.
- **Tests:** `first_children_leave_the_allowance_of_a_large_upload_limit`, `queue_or_falling_capacity_counts_as_congestion_for_a_minute`.

# HLS made an origin exceed `--max-upload`

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** 34 Mbit/s for 5 s at a limit of 30.
- **Cause:** HLS lowered only the budget for grants, by a rate that is smoothed over 4 s.
- **Fix:** The overlay's token bucket also yields the HLS rate of the last 200 ms. The script's peak over 3 s was then 26 Mbit/s.
- **Cost:** At a full origin, a burst of HLS delays enhancement layers.
- **Test:** `packets_get_what_the_external_rate_leaves_of_the_limit`,
  `pacer_reports_a_burst_at_the_allowance_for_as_long_as_it_is_sent`.

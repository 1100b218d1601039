# Token buckets mislead the link estimates (open)

Found by a developer, which is a model. The figures are the share of the time in which the estimate is within 15 % of the rate, over
eight emulated links. No fix has been tried.

| Link | Share | Control |
|---|---|---|
| A downlink with a bucket of 30 kB | 65 %, with 37 layer changes a minute | Without a bucket, at 1.5 to 4 Mbit/s: 100 %, with 1.2 changes |
| An uplink whose rate and bucket of 120 kB fall to a fifth | 73 % | If the bucket stays: 50 %. Without a bucket: 81 to 84 %. If both only halve: 94 % |

- **Cause:** A bucket shows its rate only while it is empty. On the uplink, the size of the drop and the bucket's depth matter, and its shrinking adds nothing.
- **Tests, expected to fail:** `downlink_estimate_shows_the_rate_of_a_token_bucket`, `uplink_estimate_follows_a_token_bucket_that_shrinks_with_its_rate`.

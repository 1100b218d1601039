# A rush of newcomers costs all viewers their enhancements

A developer (a model) found it in the [full-size run](../full-size-run.md). The figures here are from the simulator.

- **Symptom:** When the audience doubled within 1 s, the others played only the base layer for about 4 s, although relays had uplink to spare.
- **Cause:** A newcomer bid as soon as its origin answered, one round trip before it reached the offered relays. It kept that parent for 2 s.
  In a traced run, 23 of 30 newcomers held origin slots and had displaced every enhancement seed.
- **Fix:** For at most 800 ms, a newcomer with offers pays less than a seed is worth. Requests deliver its backlog meanwhile.
- **Superseded:** by [the origins' seeds in a rush](../origin-seeds.md).
- **Test:** `viewers_lose_at_most_one_layer_when_the_audience_doubles`.

| Variant | Runs in which viewers lose over one layer on average |
|---|---|
| None | 8 of 8, by 3.6 to 4 layers |
| Waiting for the first relay | 1 of 24, by 2.6 |
| With the limit on the price | 2 of 24, by up to 3.2. Like the row above, this missed the bids of the periodic search for a cheaper parent. |
| Both, for every bid | 1 of 24, by 1.5. But `slow_viewer_skips_nothing_after_its_first_picture` failed 4 of 48 seeds, against none without it. |
| **Only the limit, for every bid** | 3 of 24, by up to 3.2 (seeds 9, 13 and 24, untraced); seven more lose exactly one. The slow viewers pass 24 of 24. |

## A burst into an empty overlay stays open

`each_viewer_of_a_join_burst_has_its_first_picture_within_4_s` still fails, with first pictures after up to 5.95 s. The handshake budget is not the
cause: in a traced run, all 80 viewers had a session within 2 s. Their backlogs of 2 s need 2.6 s of the origin's whole uplink, the origin had measured only half
of that uplink for the first 2.4 s, and hardly a viewer relayed in that time. No fix was attempted.

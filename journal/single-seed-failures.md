# Tests that fail on single seeds

Every change of the core alters every seed's course. These tests failed on a fixed seed at 73dcb91, so each was run on seeds 901 to 924,
there and at 822b470. A developer (a model) ran them. The violators were not traced.

| Test | Failing new seeds at 822b470 | At 73dcb91 |
|---|---|---|
| `crash_keeps_promise_3_on_400_kbps_downlinks` | 3 | 2 |
| `two_viewers_that_share_a_deep_queue_skip_nothing` | 3 | 2 |
| `origin_serves_every_viewer_behind_a_symmetric_nat_that_it_has_a_slot_for` | 1 | 0 |
| `base_layer_returns_within_3_s_when_the_parent_crashes_as_the_uplink_collapses` | 0 | 0 |
| `publisher_outage_is_a_run_of_explicit_skips_that_leaves_the_trees_intact` | 0; mean 0.14 bids per subscription | 3; mean 0.15 |
| `viewer_keeps_its_half_of_a_link_with_600_ms_of_buffer_after_a_download_has_started` | The test did not exist | 3 |

Only the fifth may have become more frequent. The faster change of the primary origin is not its cause: the results are equal without it.
Each test is marked for its failing fixed seeds alone.

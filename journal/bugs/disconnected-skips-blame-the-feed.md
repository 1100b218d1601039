# A disconnected viewer reported `no_feed`

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** a viewer that lost its network during a feed outage gave that reason long after the feed had returned.
- **Cause:** the stall outlived the origin that had reported it. It also disabled the urgent search for another.
- **Fix:** a stall counts only while the primary origin answers.
- **Cost:** none.
- **Tests:** `viewer_that_loses_its_network_in_a_feed_outage_reports_disconnected`.

# A relay revoked its children during a publisher's outage

- **Found by** a developer (a model), with a simulated test, when a change to the origin search altered the course of its seeds.
- **Symptom:** one relay revoked 79 or 135 subscriptions at once, 2 s into the outage. They were bid for again when the feed returned.
- **Cause:** the relay paused its enhancements for a moment, while its requests for chunks that did not exist filled the receive
  window. A paused stripe loses its children at a lag of 1 s, and in an outage every stripe has that lag.
- **Fix:** paused stripes keep their children during an outage of the feed, and for half a horizon after it.
- **Cost:** a relay whose downlink collapses in that time keeps those children up to 1.5 s longer.
- **Test:** `publisher_outage_is_a_run_of_explicit_skips_that_leaves_the_trees_intact`.

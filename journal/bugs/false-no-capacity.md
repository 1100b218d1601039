# Any base gap was reported as `no_capacity`

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** a throttled downlink, a download or a slow publisher gave that phase, skip reason and alarm beside idle origins.
- **Cause:** a gap of one horizon sufficed at a viewer, and any unmet base demand at an origin.
- **Fix:** both need the same evidence, `Supplier::lacks_uplink`: the origin's advertisement has no room for the viewer's base
  bid. It counts for one horizon.
- **Cost:** none measured. An origin that underestimates its uplink does refuse, and its viewers say so. The simulator shows such
  dips when a quarter of its children have 128 kbit/s.
- **Tests:** `path_that_drops_blocks_is_no_lack_of_capacity`, `downlink_below_the_base_layer_is_no_lack_of_capacity`.

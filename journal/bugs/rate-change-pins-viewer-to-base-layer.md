# A rate change pinned a viewer to the base layer

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** After one incomplete chunk and a higher rate of layer 1, a viewer played one layer indefinitely.
- **Cause:** The shortfall blocked upgrades, and did not decay with one layer.
- **Fix:** The base layer alone is judged too.
- **Cost:** None.
- **Test:** `shortfall_decays_after_a_layout_change_leaves_only_the_base_layer`.

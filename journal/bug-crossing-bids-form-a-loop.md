# Viewers that move at the same time form a loop

A developer (a model) found it in a search of fault schedules. The figures are from the simulator.

- **Symptom:** 7 of 8 runs of 300 viewers had a loop in the base tree, in 74 samples of 50 ms in all. Most had two viewers.
- **Cause:** Inferred from that size: two viewers bid at each other, and each granted by a path that did not show its own move yet.
- **Fix:** A viewer refuses a new bid of its parent, or of the receiver of its own bid. One of the 8 runs then had a loop, for 20 samples.
- **Remains:** Two relays that move into each other's subtrees still form a loop, until the paths show it.
- **Test:** `only_a_new_bid_of_the_own_supplier_crosses`. `moves_form_no_loop_in_the_base_tree` is still expected to fail, and runs 24 seeds.

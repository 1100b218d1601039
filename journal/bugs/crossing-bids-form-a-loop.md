# Viewers that move at the same time form a loop

A developer (a model) found it in a search of fault schedules. The figures are from the simulator.

- **Symptom:** 7 of 8 runs of 300 viewers had a loop in the base tree, in 74 samples of 50 ms in all. Most had two viewers.
- **Cause:** Inferred from that size: two viewers bid at each other, and each granted by a path that did not show its own move yet.
- **Fix:** A viewer refuses a new bid of its parent, or of the receiver of its own bid. One of the 8 runs then had a loop, for 20 samples.
- **Second cause:** Two relays moved into each other's subtrees for a lower price, on most of 24 seeds.
- **Second fix:** A viewer with base children moves that layer voluntarily only to a supplier with less lag than its own. Lags grow along a
  tree, so such moves form no loop. None of the 24 seeds then had one, and two have after later changes, about 1 s after the origins' restart. Forced moves can still form a loop, which the paths end.
- **Tests:** `only_a_new_bid_of_the_own_supplier_crosses`, and `moves_form_no_loop_in_the_base_tree`, which runs 24 seeds.
- **Tried:** Requiring no more lag than the *parent's* also ended the loops. Relays then never left a small origin, and `uplink-outage` had 75 violators of promise 3
  on eight seeds, against 46 without any rule. With the present rule it has 89 on 20 seeds, against 88. Exempting subtrees below eight left loops on 4 of 24 seeds.

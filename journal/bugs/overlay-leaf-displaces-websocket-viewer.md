# An overlay leaf displaces a WebSocket viewer's base layer

A developer (a model) had listed it as a limit. It was not run on real processes or in the simulator.

- **Symptom:** At a full origin, any overlay base bid or seed took the slot of a WebSocket viewer, which has no other supplier.
- **Cause:** One low value served both to admit such a viewer and to keep it. It kept a crowd that relays nothing from taking the seeds' uplink.
- **Fix:** The bid keeps its low value. The granted subscription gets one that only the base seed or a subtree of 64 outbids.
  That holds for as many viewers as leave the rate of one seed per stripe, so for none at an origin below about 5.3 Mbit/s.
- **Test:** `websocket_viewer_keeps_its_base_layer_against_a_leaf_of_the_overlay`, `fallback_viewers_keep_all_base_slots_of_an_origin_except_the_budget_of_the_seeds`.
- **Cost:** An origin that WebSocket viewers have filled has only 15 base slots for overlay viewers with small subtrees.
- **Remains:** A full origin refuses a WebSocket viewer that fails over to it. HLS viewers have no such protection.
- **Still open:** A tester (a model) saw a WebSocket page skip about 40 % at an origin of 1.5 Mbit/s, while two viewers played two layers. Such an
  origin protects no slot, so the seed of an enhancement displaces the page. A higher rank for all such viewers would let a crowd of them
  take every enhancement from the overlay, and was not built. `websocket_viewer_keeps_its_base_layer_against_the_seed_of_an_enhancement` is expected to fail.

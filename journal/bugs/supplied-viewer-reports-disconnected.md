# A viewer that its neighbours supplied reported `disconnected`

Found by a tester, which is a model, in a record of random faults on real processes.

- **Symptom:** Chunks that a takeover had lost were `disconnected` skips at viewers whose primary origin had just failed, although later chunks kept arriving.
- **Cause:** The reason depended on the primary origin alone.
- **Fix:** It also needs a base layer that has been silent for 800 ms. Otherwise the skip is `late`.
- **Cost:** None.
- **Test:** `viewer_that_a_neighbour_supplies_is_not_disconnected`.

# A lone viewer did not find a small relay that consented after its join

- **Found by:** a browser test of consent, which stalled in 7 of 14 runs on real processes.
- **Symptom:** The viewer stayed on the origin, although a page had begun to share.
- **Cause:** A viewer that knows no relay asked the origins only for a stripe that it lacked, and the new relay lacked it too.
- **Fix:** After four queries without an offer, every second query names a stripe that the viewer holds.
- **Cost:** Such a viewer asks half as often for the stripe that it lacks. No gate has measured that.
- **Test:** `leaf_finds_a_small_relay_that_consents_after_its_join`

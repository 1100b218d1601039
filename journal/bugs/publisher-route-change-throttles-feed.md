# A longer route throttled the whole broadcast

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** After an outage of 1.5 s and 80 ms more delay, the publisher's estimate fell to 230 kbit/s and stayed there.
- **Cause:** The delay baseline took the step for a queue, the least round trip never expired, and the layers that the pacer withheld renewed the pacing.
- **Fix:** A raised least delay that is constant for 2.5 s replaces the baseline. The least round trip expires. A paced feed tries the next layer every 20 to 60 s, whatever its estimate.
- **Tried:** Ending the pacing every 20 s cost 5 to 57 skips in two minutes on slow uplinks. Doubling the estimate periodically fixed nothing by itself.
- **Cost:** A trial overloads a slow uplink for seconds. Behind a 40 ms queue, a competing upload kept 76 % in place of 81 % (one run each).
- **Test:** `all_layers_return_after_an_outage_on_a_longer_or_reordering_route`.

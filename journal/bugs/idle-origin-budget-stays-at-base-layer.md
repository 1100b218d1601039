# An origin's budget stayed at two base layers under a still picture

Found by a tester, which is a model, on real processes at 401abfc. It passed 70 of 70 starts at 73dcb91, and came back on busy cores.

- **Symptom:** A sole origin estimated 8 to 9 Mbit/s and offered 653 kbit/s. Its only viewer played one layer for 40 s or more in 2 of 30 starts,
  and for at least 8 s in 2 of 42 others. That breaks promise 4.
- **Cause:** Noise in the first measurements left a large error, and so a small budget. Its spare part held one stripe of the second layer, so the
  origin saw no unmet demand and sent no train. It did not hold both stripes, so the viewer never bid. A still picture measures nothing.
- **Fix:** An origin whose estimate has an error above 25 % counts as in demand once a neighbour's whole layer has not fitted for 3 s.
- **Result:** 90 of 90 starts left that budget within 8 s.
- **Cost:** Further trains in that state. Generated audiences of 100 viewers run exactly as before. Viewers that relay are unchanged.
- **Test:** `sole_origin_whose_first_measurements_are_noisy_serves_every_layer_of_a_still_picture` failed on 4 of its 16 seeds.

# A delay spike disabled the pacing for a short queue

Found by a tester, which is a model, on real processes at 6454434. It is reduced, and still open.

- **Symptom:** Behind a queue of 6 kB at 2 or 3.5 Mbit/s, with 170 ms of delay for 1 s in every 15 s, viewers played 2.4 and 3.2 layers in place of 3 and 4.
- **Cause:** Any delay of 120 ms [counted as a deep queue](full-downlink-taken-for-a-plateau.md), and ended the pacing for 30 s.
- **Fix:** Such a delay only discounts the losses within 3 s of it. Pacing also needs gaps in the packet sequences, so late blocks do not start it.
- **Result:** 2.8 and 4.0 layers in one real run. At 2 Mbit/s, two of four viewers were still two layers low for about a tenth of the chunks. That is untraced.
- **In the simulator:** With a spike every 15 s, no viewer is two layers low. With one every 5 s at 3.5 Mbit/s, some are on every seed of eight, and none without spikes.
  `delay_spikes_cost_at_most_one_layer_behind_a_queue_of_6_kb` is expected to fail.
- **Tests:** `deep_queue_ends_pacing_and_suspends_the_detection`, `repairs_of_late_blocks_start_no_pacing`.

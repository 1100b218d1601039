# A relay kept downloading the layers above a lowered limit

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** 40 s after `max_layer` fell to 0, a relay still received 4,900 kbit/s. Two testers found it independently.
- **Cause:** a stripe with two descendants, or in a forwarding trial, was retained without regard to the limit.
- **Fix:** the relay stops advertising those stripes and asks their children to move. It releases each stripe when its last child
  has left, or after 2 s. The rule is evaluated against the current layout, so it also holds after a change of the layer rates.
  The relay now receives 335 kbit/s.
- **Cost:** the audience loses that relay's uplink for those layers.
- **Tests:** `relay_receives_no_layer_above_a_lowered_limit_after_the_handover`,
  `children_of_a_relay_that_lowers_its_layer_limit_keep_every_layer`.

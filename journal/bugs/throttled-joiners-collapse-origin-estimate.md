# Viewers on throttled downlinks collapse an origin's uplink estimate (open)

Found by a tester, which is a model, on real processes at 0fb011e and 5b53e60.

- **Symptom:** With 16 viewers at 64 to 128 kbit/s beside four healthy ones, estimates of 40 Mbit/s fell below 1 Mbit/s. The healthy viewers
  lost two to four layers in three runs of four, and the slow ones reported `no_capacity`.
- **Cause:** Below 280 kbit/s a viewer does not take its queue for its own. Its late and lossy reports then resemble a collapsed or full uplink,
  if most of an origin's children send such reports. In the simulator, 25 of 45 collapses were a full queue and 19 a silence.
- **Tried:** A punctual report of a later packet bounds the uplink's delay, since the queue is FIFO. Attributing any excess and its losses to the receiver
  lowered the seconds with a collapsed estimate from 39 to 28 on eight seeds, which is within the noise. Many collapses have no such report.
- **Test:** `throttled_downlinks_leave_the_uplink_estimate_of_an_origin`, which is expected to fail.

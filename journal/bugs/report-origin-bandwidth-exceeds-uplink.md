# The report's origin bandwidth exceeded the uplinks

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** a mean of 8.69 and a peak of 12.6 Mbit/s on uplinks of 3.
- **Cause:** the counters include the packets that a full uplink drops.
- **Fix:** both figures are scaled by the share that the uplinks carried, from the origins' traces: 2.92 and 3.00 Mbit/s.
  This corrects older records too.
- **Cost:** none. `origin_share` and `wire_overhead` still count dropped packets, as the reference scorer does.
- **Test:** `origin_bandwidth_omits_what_a_full_uplink_drops`.

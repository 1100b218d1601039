# A takeover from a slightly slow uplink took 10 s

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** At 4,500 of 4,900 kbit/s, the standby took over after about 10 s, and the viewer lost a layer meanwhile.
- **Cause:** The queue took 3 s to fill, repairs hid its overflow for 2 s more, and a shortage must then last 3 s.
- **Fix:** A queue that has stood for 3 s and now overflows at most origins counts as a missing layer, and starts pacing. Without the pacing, 3 of 24
  takeovers lost a chunk that the old publisher had not repaired yet.
- **Result:** In 32 new runs each, the takeover took at most 5.4 s with one origin and 6.0 s with three, against 10.4 s.
- **Cost:** A route that gains 50 ms and about 18 % of random loss together counts as a slow uplink for up to 10 s. Behind a deeper queue the
  takeover still waits for a delay of 400 ms, and no layer is lost until then.
- **Test:** `standby_takes_over_within_6_s_from_a_slightly_slow_uplink`. The manual promises about 5 s, so
  `standby_takes_over_within_5_s_from_a_slightly_slow_uplink` is expected to fail.

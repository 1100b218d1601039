# A takeover from a slightly slow uplink takes 10 s

Found by a tester, which is a model, on real processes at 5b53e60.

- **Symptom:** At 4,500 of 4,900 kbit/s, the standby took over after about 10 s, and the viewer lost a layer meanwhile.
- **Cause:** A small deficit takes seconds to delay the top layer by the 1 s at which it is checked, and a shortage must then last 3 s.
- **Fix:** Open, and not attempted.
- **Test:** `standby_takes_over_within_6_s_from_a_slightly_slow_uplink`, which is expected to fail.

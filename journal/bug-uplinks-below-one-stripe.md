# Uplinks of 200 kbit/s leave viewers without the base layer

Known from earlier runs. A tester, which is a model, reproduced it on real processes at 5b53e60.

- **Symptom:** With 14 % more uplink than the base layer needs, 8 or 9 of 20 viewers skipped up to 48 % of the chunks. With 300 kbit/s up, none did.
- **Cause:** Only whole stripes are granted, and the base stripe takes about 350 kbit/s.
- **Fix:** Open. No further fix was attempted. 40a311c granted parts of stripes, and cc4a944 took it out for untraced violators ([Chunk masks](chunk-masks.md)).
- **Test:** `promise_3_holds_with_uplinks_below_one_stripe`, in the simulator, expected to fail.

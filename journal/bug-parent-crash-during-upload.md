# A household upload costs layers, and delays the recovery from a parent's crash

Known from earlier runs. A tester, which is a model, reproduced it on real processes at 5b53e60.

- **Symptom:** Beside a TCP upload on 300 kbit/s with a buffer of 128 kB, all 12 viewers played one or two of five layers. After their parents' crash, 10 had a gap of 3.5 to 4.3 s.
- **Cause:** Credit, bids and requests wait in the upload's queue.
- **Fix:** Open. No further fix was attempted. 1d0470f fixed much of it, and 312ee52 took it out for two untraced failures ([Bulk uploads](bulk-uploads.md)).
- **Test:** `promise_3_holds_after_a_parent_crash_during_an_upload` and `promise_4_holds_during_an_upload`, in the simulator, expected to fail.

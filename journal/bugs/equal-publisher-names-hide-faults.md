# Publishers with one name hid a takeover and a crash

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** no takeover incident, and the survivor's restart cleared the other's `publisher_down`.
- **Cause:** takeovers compared names, and a new process replaced every earlier one of its name.
- **Fix:** takeovers compare run IDs, and a new process replaces only the oldest. Replacing the newest failed a test: that
  can be a running namesake.
- **Cost:** none.
- **Test:** `publishers_with_one_name_hide_neither_a_takeover_nor_a_crash`.

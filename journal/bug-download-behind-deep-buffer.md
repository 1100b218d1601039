# A download behind a deep buffer stops the picture

Known from earlier runs. A tester, which is a model, reproduced it on real processes at 5b53e60.

- **Symptom:** Beside a TCP download on 4 Mbit/s, viewers behind a buffer of 3.5 s had gaps of 13 to 18 s. Behind 2 s they skipped too, and 1 of 4 broke promise 3.
- **Cause:** The download keeps a FIFO queue 70 to 100 % full. While that queue alone exceeds the playout delay, no packet that crosses it can be on time. The skips behind 2 s are below that bound, and untraced.
- **Fix:** Open. No further fix was attempted. [Cross traffic](cross-traffic.md) has the earlier work.
- **Test:** `promise_3_holds_during_a_download_behind_a_deep_buffer` and `promise_4_holds_during_a_download_behind_a_2_s_buffer`, in the simulator, expected to fail.

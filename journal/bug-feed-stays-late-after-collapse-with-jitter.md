# The feed does not recover from an uplink collapse on a path with jitter (open)

Found by a tester, which is a model, on real processes at 73dcb91, 6454434 and 5b53e60.

- **Trigger:** The publisher's path to two origins adds 0 to 200 ms in each direction. Its uplink falls from 40 to 1.4 Mbit/s for 5 or 22 s, behind a queue of 1 s.
- **Symptom:** A viewer still skipped 34 to 51 s after the recovery, in five runs of five. Either fault alone costs no chunk.
- **Cause:** Not traced. No fix was tried, and no test shows it.

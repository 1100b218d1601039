# Fixes that are in the history but not applied

Each was measured alone, by a developer that is a model, and has not passed the whole test suite. Apply one with `git cherry-pick`.

| Commits | Fault | Result (simulator, new seeds) |
|---|---|---|
| 14c855f | Large PES packets corrupt the demultiplexer's memory | Not simulated |
| c79f2da | Varying delay, and a download behind 600 ms of buffer | Violators of promise 4 per run: about 16 to 0.2 |
| e754591 | Dips on narrow, lossy or distant downlinks; short pauses | Violators of promise 4: 164 to 21. Three fault tests fail on single seeds |
| 4a00e6b to a96d8a3 | Uplinks below one stripe; no skips before a first picture | Violators of promise 3: 203 to 18 |
| 44a6c1b | Browsers saturate an origin | Violators of promise 3 per run: 34 to 6 |
| 724bc6e | Weakened tests | Tests only |

# Fixes that are in the history but not applied

Each was measured alone, by a developer that is a model, and has not passed the whole test suite. Apply one with
`git show 6955715:journal/patches/NAME.patch | git am -3`.

| Name | Fault | Result (simulator, new seeds) |
|---|---|---|
| demultiplexer-and-tests | Large PES packets corrupt the demultiplexer's memory | Not simulated |
| varying-delay | Varying delay, and a download behind 600 ms of buffer | Violators of promise 4 per run: about 16 to 0.2 |
| steady-dips | Dips on narrow, lossy or distant downlinks; short pauses | Violators of promise 4: 164 to 21. Three fault tests fail on single seeds |
| small-uplinks | Uplinks below one stripe; no skips before a first picture | Violators of promise 3: 203 to 18 |
| browser-origin | Browsers saturate an origin | Violators of promise 3 per run: 34 to 6 |

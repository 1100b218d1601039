# The time of `make test`

## Problem
`make test` took 23 minutes on 32 idle cores, without a build from scratch.

| Part | Before | After | Change |
|---|---|---|---|
| Real-time tests | 505 s, and about 100 s of other tests with sockets | 138 s for both | Side by side; each reserves 2 to 12 cores. |
| Browser tests | 203 s | 92 s | One file per eight cores. |
| Simulations and unit tests | about 390 s | not measured | All programs share the cores, and the longest tests start first. |
| Linters | one after the other | Rust beside the scripts | |

The later figures are from a machine that other work kept about two thirds busy. On two cores, the real-time tests
still run one at a time.

## Options
- **cargo-nextest** schedules all test programs together and has weights per test, so it was chosen. It runs no documentation
  tests, which Cargo still does.
- **Simulations beside the real-time tests** would save another two minutes. At a load of 50, the layer-rate test and the unpaced
  RTMP test failed, so the two sets run one after the other.
- **A faster simulator.** The profile of one run is flat: no function has over 4 %, and allocation has about 5 %. The test build is 19 % slower than
  the release build, with or without incremental compilation. Its overflow checks and assertions are worth that.

- **Fewer cores for each test.** The real-time tests used 1.1 of 8 cores on average, and three browser test files 2.4. A test with an encoder
  now reserves two cores instead of four, and a browser test file three instead of eight. On 8 cores the two phases take 375 s and 161 s.
  On 32 cores, which was not measured, each is limited by one test or file of 90 s.

## What failed
Tests chose an origin's port by binding port 0 and closing the socket. Side by side, another socket once took that port before the origin
started. A test now takes a port below the ephemeral range, and holds the TCP port of the same number as a lock.

## Tests under load
Each row is from two cores, with busy loops at the tests' priority. The cells are single runs unless they give a count.

| Test | Passes with | Fails with | Cause |
|---|---|---|---|
| Unpaced RTMP | 0 to 24 loops, four runs | 12 or 24 loops, before the fix | [A bug in the publisher](bugs/decoder-restarts-hide-unpaced-sender.md). |
| `hls.test.js` | 4 loops | | |
| The page's HLS fallback | 2 loops | 4 loops | The page was not live in 60 s. The encoders of the renditions [need about one core](hls.md#what-failed). |
| Layer rates | No loop | 4 loops | The layers reach 80 % of their rates, so they fit the downlinks before the change, which then gains nothing. |

The last two measure real-time encoding, so they keep their limits and their reserved cores.

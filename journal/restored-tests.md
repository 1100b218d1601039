# Restoring weakened tests

A model compared the tests with their strictest earlier versions. All figures are from the simulator.

| Test | Weakness | Result when restored |
|---|---|---|
| `slow-steady-downlinks` | 200 viewers in place of 1,000 | Passes. On an earlier core, 26 of 8,000 viewers broke promise 4, and 2 promise 3. It costs 14 core-minutes. |
| `slow-changing-links` | The same | No violator among 8,000, on that earlier core. It costs 15 core-minutes, so CI keeps 200 viewers. |
| Six scenarios without a steady period | Promise 4 was not exercised | Five pass with 100 viewers. [One fails](bugs/slow-recovery-after-partition.md). |
| Handovers | A constructed tree, in which most children do not relay | The busiest relay of 300 viewers passes on seeds 1 to 8. Over 40 seeds, an exit's longest gap is just within the limit of 0.5 s, and a lowered upload limit exceeds it on three, by up to 0.03 s. |
| Downlink collapse | The harness derived the limit | A real viewer's parents send 114 to 172 kbit/s from 0.3 s after a drop from 6,000 to 400 kbit/s. |
| Browser joins | From 2 s in place of 0 s | The old test was wrong. A native viewer asked for the clock before the origin had one, and again 0.5 s later, so it seemed slower than a browser. At 0 s, the test now times the session. |
| `short_queue_does_not_overflow_persistently` | One seed | With eight, two cases pass. After drops to 4 %, the estimate is accurate 88 % of the time, and 80 % on eight other seeds, against a limit of 90 %. That is open. |

The large-subtree tests keep their early relays pinned: otherwise the 2,000 descendants that they require depend on the seed.

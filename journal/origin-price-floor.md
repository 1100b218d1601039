# A higher price floor at the origins

All figures are from the simulator. The floor stays at 900.

## Problem

With ample uplink, the origins send 4.8 % of all bytes, against a target of 1.5 %. Their floor of 900 is about the margin of a move,
so a child that has attached there stays.

## Options

`matchday` ran on two seeds at 1,000 viewers, and its quality was 0.998 in every row. Generated audiences 101 to 124 ran at 250 viewers
with `--no-origin-floor`. They use all of the origins' uplink, so their share stayed at 8.1 to 8.2 %.

| Floor | `matchday`: origin share | Generated: mean, worst | Fault tests that fail |
|---|---|---|---|
| **900** | 4.8 % | 0.939, 0.892 | None |
| 2,200 | | | Five. A handover avoids the origins, and leaves gaps of up to 1.3 s on most seeds. |
| 2,000 to 2,200, and every price counts 0.4 to 0.45 for the base layer | 2.6 % | 0.929, 0.853 | Three, on one seed each |
| 2,200 for enhancements only | 2.3 % | 0.936, 0.863 | Not run |

A weaker price for the base layer costs 0.01, probably because open viewers then keep it on contended uplink. The last row halves the
origins' bytes, but lowers the worst audiences, which are below their target already. Not tried: a floor that rises only while the origin's
neighbours advertise idle uplink, which would leave poor audiences as they are.

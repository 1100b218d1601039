# Protecting the base layer

## Problem
When a relay with thousands of descendants fails, all of them should have the base layer back within
1.5 s, none should skip, and only about its direct children should reattach. The protection must fit
a 400 kbit/s downlink, so a second copy of the 300 kbit/s layer is ruled out.

## Options
- **Standby:** warm sessions to two relays on other base paths, so that a bid needs no handshake.
- **Neighbour repair:** after 0.5 s without a base segment, request it from other neighbours or an origin.
- **Two stripes:** the base layer travels on two trees of 150 kbit/s. Both are needed to play.

All figures are measured in the simulator, on one seed each. Differences of 0.1 s or 0.005 of
efficiency are within what a change of seed does.

### A relay with 2,500 to 2,800 descendants crashes
2,851 viewers receive only the base layer, from one origin of 30 Mbit/s. The relay has 56 direct
children, or 62 to 74 on two stripes. In the second run, 280 leaves have 400 kbit/s downlinks with a
1.5 s queue. Commit `ab41bc1`:
`cargo test -p tollbridge-sim --test faults compare_base_protection -- --ignored --nocapture`.

| Stripes | Standby | Repair | Longest gap | Viewers that skip | Moved | Thin: longest gap | Thin: viewers that skip | Thin: received before the crash |
|---|---|---|---|---|---|---|---|---|
| **1** | **yes** | **yes** | 1.24 s | 0 | 67 | 1.33 s | 3 | 351 kbit/s |
| 1 | yes | no | 1.30 s | 0 | 73 | 1.44 s | 3 | 348 kbit/s |
| 1 | no | yes | 1.32 s | 0 | 63 | 1.53 s | 5 | 350 kbit/s |
| 1 | no | no | 1.96 s | 1 | 79 | 1.95 s | 4 | 349 kbit/s |
| 2 | yes | yes | 1.32 s | 0 | 109 | 1.98 s | 1 | 360 kbit/s |
| 2 | no | yes | 1.16 s | 0 | 162 | 2.01 s | 1 | 360 kbit/s |

*Moved* counts descendants that changed a base parent in the next 5 s, for any reason. *Received*
counts whole IP packets, and includes the catching up of viewers that joined 7 to 21 s earlier.

### Scenarios at 500 viewers
Commit `04d362a`: `tollbridge simulate scenarios/NAME.toml --viewers 500`, with `--base-stripes` and
`--disable standby,neighbour-repair`. Gaps and first pictures are in seconds.

| Scenario | Stripes | Standby | Repair | Efficiency | Gap p99 | Gap max | Skip ratio | Promise 3 violations | First picture p95 | Overhead |
|---|---|---|---|---|---|---|---|---|---|---|
| relay-loss | **1** | **yes** | **yes** | 0.944 | 0.90 | 1.10 | 0.00000 | 0 | 1.60 | 0.145 |
| relay-loss | 1 | yes | no | 0.947 | 1.51 | 1.93 | 0.00000 | 0 | 1.60 | 0.147 |
| relay-loss | 1 | no | yes | 0.947 | 0.97 | 1.10 | 0.00000 | 0 | 1.60 | 0.144 |
| relay-loss | 1 | no | no | 0.945 | 1.69 | 2.63 | 0.00000 | 0 | 1.64 | 0.148 |
| relay-loss | 2 | yes | yes | 0.942 | 1.04 | 2.28 | 0.00003 | 0 | 2.12 | 0.151 |
| relay-loss | 2 | no | yes | 0.932 | 1.07 | 1.36 | 0.00000 | 0 | 2.08 | 0.150 |
| home-networks | **1** | **yes** | **yes** | 0.992 | 2.00 | 2.04 | 0.00038 | 0 | 2.20 | 0.121 |
| home-networks | 1 | yes | no | 0.990 | 1.94 | 2.64 | 0.00041 | 1 | 2.04 | 0.123 |
| home-networks | 1 | no | yes | 0.990 | 2.01 | 2.65 | 0.00060 | 0 | 1.92 | 0.122 |
| home-networks | 1 | no | no | 0.992 | 2.01 | 2.25 | 0.00065 | 0 | 2.00 | 0.122 |
| home-networks | 2 | yes | yes | 0.992 | 2.07 | 3.68 | 0.00055 | 1 | 2.76 | 0.127 |
| home-networks | 2 | no | yes | 0.990 | 2.03 | 3.68 | 0.00055 | 1 | 2.60 | 0.128 |

## Choice
One stripe, with both mechanisms.

- **Neighbour repair gains most.** Alone, it takes the p99 gap of `relay-loss` from 1.69 to 0.97 s.
- **A standby gains little beside it:** 1.69 to 1.51 s alone, and 0.97 to 0.90 s with repair. On the
  large subtree either one is enough. It stays because its cost does not show in the overhead.
- **Two stripes lose.** A viewer needs both, so it depends on twice as many relays. They cost 9 kbit/s
  of a thin downlink's 50 spare, and 0.5 s of first picture. Stall detection and standbys watch only
  stripe 0, so this variant is less tuned. It is deleted; commit `e71ec7e` has it as `--base-stripes 2`.

## What the large subtree showed
The figures are from single runs during development, each after the changes above it.

| Fault | Change | Result |
|---|---|---|
| Earliest deadline first let the catching up of joining leaves delay the pushes to relays by 0.7 s, and the tree fell apart while 200 to 300 viewers joined per second. | Base segments for relays leave first. | The largest subtree grew from 264 to 2,168, with a slower join in the same step. |
| *Wrong guess:* a lead of 7 chunks in place of strict priority, so that no leaf can starve. | Reverted. | The tree fell apart again (158). |
| A relay's request from before its grant stayed at a leaf's priority. | A repeated request moves it up. | 38 viewers that skipped became 0. |
| Stalled descendants sent the origin 20,000 requests a second, and the resulting backlog made it decline its own children. | No retry for 600 ms after a refusal; relays are exempt from the catch-up limit. | 4,700 a second at the peak; 152 viewers that skipped became 0. |
| The lag after the stall started voluntary moves. | None for 3 s after a stall. | With the row above, 580 moves became 136. |
| Children left a parent that had reattached and was catching up, or in the middle of a segment. | A stall notice holds until a block arrives; an arriving segment gets 400 ms more. | The longest gap with thin leaves fell from 1.86 s to between 1.40 and 1.63 s. |

## Relays that a shortage left unserved
In `base-shortage` at 400 viewers, a cable viewer with 5 Mbit/s of uplink waited 30 s for a base parent. Its bid counted a quarter of its
spare slots, as if four stripes shared them, so it needed 14 slots to outbid a leaf that played. A viewer for which no uplink is left
relays only the base layer, and now counts every slot. On eight simulated seeds, the viewers without a skip per slot rose from between
0.78 and 1.01 to between 0.90 and 1.01.

A later build scored 0.42 on one seed. A fiber viewer with 46 Mbit/s had a budget of 1.3, because its first padding trains left a large
error and no neighbour's demand reached it to cause more. An unserved viewer now counts as in demand. Twenty seeds score 0.91 to 1.02.
In the lowest runs a large relay's debt lowers its budget; that is not traced.

## Misses
- **Thin downlinks skip.** On four of five seeds, the longest gap is 1.52 to 1.63 s, and on three, one to
  three thin viewers skip. A 400 kbit/s downlink has 50 kbit/s to spare, so a 1.3 s gap becomes a
  standing queue for about 10 s. A duplicate segment then overflows the queue. The likely remedy is for
  the parent to pace a thin child's backlog, oldest chunk first. Promise 3 holds, and the test for thin
  downlinks asserts only that. Without thin leaves all five seeds meet the targets (1.14 to 1.36 s).
- **An origin without room for the direct children is slower.** The case was first run with a
  15 Mbit/s origin, which had 37 slots for 56 children while over 90 % of the audience was stalled.
  Nobody skipped, but the longest gap was 1.6 to 1.9 s and about 140 viewers moved. The test uses
  30 Mbit/s, about 4 % of what the scenarios give an audience of this size. Measured again at
  `e829bc4` with 15 Mbit/s, seeds 1 to 3 meet the targets (1.21 to 1.37 s, 64 to 76 moves), and seeds 4
  and 5 do not (1.70 and 1.60 s, 323 and 223 moves). Nobody skips, which a separate test asserts.

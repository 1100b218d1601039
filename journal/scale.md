# Scale

## Problem
The simulator runs the real protocol but has no CPU, no kernel and no cryptography. Do its results hold on real
processes, at the full audience, and for a whole match? [Benchmarks](../docs/benchmarks.md) has the current figures.

## The baseline
The baseline is commit `39d2494dacc7e52c126565362a77c88f46051b6f`, the first version that carried a match end to
end. On real processes it scored 0.990 on `smoke` with all promises kept, and 0.994 on `matchday` at 500 viewers with
promises 1 to 3 kept and one steady violator. `tollbridge check` and the reference scorer agreed on both.

At 1,000 real processes, in two separate runs:

| Scenario | `quality_efficiency` | `steady_efficiency` | Steady violators | Switches per minute | `wire_overhead` |
|---|---|---|---|---|---|
| `matchday` | 0.995, 0.956 | 0.998, 0.870 | 1, 118 | 1.1, 3.0 | 0.13, 0.18 |
| `tight` | 0.723, 0.714 | 0.655, 0.624 | 345, 379 | 6.2, 6.3 | 0.27, 0.28 |
| `scarce` | 0.736, 0.731 | 0.704, 0.690 | 192, 154 | 6.3, 6.9 | 0.29, 0.30 |
| `herd` | 0.617, 0.608 | 0.651, 0.562 | 401, 522 | 8.4, 8.0 | 0.33, 0.32 |
| `flash-crowd` | 0.989, 0.992 | 0.995, 0.999 | 2, 1 | 1.4, 1.6 | 0.15, 0.16 |

The second runs had four 8-core hosts each and reported that the hosts were the limit, so they understate the baseline.
It collapsed wherever uplink was short, through the estimator fault in [link measurement](link-measurement.md).

## From 1,000 to 40,000 processes
Commit `ab5b3e9`, on virtual machines. The last column is the simulator.

| Viewers | Scenario | `quality_efficiency` | Promises | Simulated |
|---|---|---|---|---|
| 1,000 | `matchday` | 0.996 | all kept | 0.996 |
| 1,000 | `scarce` | 0.911 | all kept | 0.913 |
| 5,000 | `full-scale` | 0.996 | all kept | 0.996 |
| 40,000 on 250 hosts | `full-scale` | 0.994 | 1 to 3 kept; 4 broken for 105 viewers | 0.996 |

The efficiency carried over at every size. The gate of promise 4 did not. Some hosts froze for up to 2 s, and the run
reported itself as limited by its hosts. The violators were on 17 of the 250 hosts, about two-thirds of them on two.
The gate allows 5 % of a 15 s window, so one freeze is enough. That the freezes explain every violator was not shown.
Steady parent changes were 1.5 a minute, against 0.1 in the simulator.

The simulator shows how short a freeze is enough. We paused 3 % of 200 viewers once, in 32 runs, and counted those that then
played two layers less for four chunks or more, which is the gate's limit:

| Pause | Of 192 paused viewers | Of 6,208 others, whose links kept changing |
|---|---|---|
| 0.3 s | 97 | 36 |
| 0.6 s | 187 | 38 |
| 1.0 s | 191 | 45 |

A chunk that is over 300 ms late counts as a skip, and the layers count again from the next keyframe. So no protocol keeps
the gate on a host that freezes for 0.6 s in that window. A repeat needs hosts that do not.

The run was not repeated, so whether 40,000 real processes keep promise 4 is open.

## 200,000 viewers
`headroom` in the simulator, at commit `12ac076`, kept all promises with an efficiency of 0.988, and the origins sent 1.1 %
of the bytes. It took about 130 kB of memory a peer, against 120 kB at 40,000. Control bytes were 0.62 % against 0.44 % at
1,000 viewers, and parent changes 17 a minute against 8. The smaller run had twice the origin uplink per viewer, because
scaling stops at 10 Mbit/s an origin, so size and seed capacity were not separated.

## Control bytes by audience size
The first 50 s of generated audience 50001 in the simulator, shortly after `332d1ff`, with `--no-origin-floor`, one run each. The origins have
250 kbit/s per viewer as at 40,000 viewers, or 50 kbit/s as at 200,000. Bytes are per viewer and second.

| Viewers | 1,000 | 4,000 | 16,000 | 1,000 | 4,000 | 16,000 |
|---|---|---|---|---|---|---|
| Origin kbit/s per viewer | 250 | 250 | 250 | 50 | 50 | 50 |
| Headers of control packets | 2,712 | 2,771 | 2,796 | 2,366 | 2,342 | 2,242 |
| Advertisements | 845 | 879 | 894 | 720 | 725 | 687 |
| Handshakes | 409 | 455 | 477 | 400 | 416 | 396 |
| Bids | 210 | 208 | 209 | 173 | 168 | 163 |
| Reports | 170 | 164 | 161 | 142 | 136 | 131 |
| Offers | 85 | 88 | 89 | 77 | 74 | 68 |
| `control_share`, % | 1.07 | 1.12 | 1.16 | 1.21 | 1.25 | 1.27 |
| Mean played kbit/s | 3,620 | 3,563 | 3,482 | 3,001 | 2,888 | 2,713 |
| `quality_efficiency` | 0.938 | 0.936 | 0.933 | 0.816 | 0.797 | 0.764 |

No kind of message grows with the audience in a way that could be removed. Handshakes grow most, by less at each step, as an offer
names a current neighbour less often. At equal origin uplink per viewer, the share grows by 9 % and 5 % up to 16,000, and by about 15 % and
8 % up to 200,000 (extrapolated). Between the first column and the last, it grows by 19 %, because less media flows and not more control.
That probably explains much of the 40 % above. The low efficiency behind small origins, which falls with the size, was not examined.

## Endurance
Two hours of `two-hours` on real processes, at commit `77c0eef`: 200 viewers at a time and 1,397 in all.

| Minutes | Resident MiB, median | Lag of the slowest stripe, p50 / p99, ms |
|---|---|---|
| 10 to 20 | 12.1 | 400 / 700 |
| 55 to 65 | 12.1 | 400 / 700 |
| 110 to 120 | 12.1 | 450 / 750 |

The lag is in steps of 50 ms. The runner, which keeps every record in memory, grew by 40 MiB an hour; no peer did.

# Evaluating on generated audiences

## Problem

The first protocol was tuned to 25 scenarios, 24 of them without a NAT. It scored 0.91 to 0.996 on
them and 0.82 on random audiences with NATs. Small runs hid more: rescaling stops at 10,000 kbit/s per
origin, so 100 viewers had four times the origin uplink per viewer of the full audience. All figures
below are from the simulator, with that first protocol.

## Generator

The distribution existed as a Python script, and earlier figures name its seeds. `fastrand` would have
given the same distribution on other seeds, with only statistical evidence that nothing was narrowed.
The generator instead uses MT19937 and consumes it as Python does, which costs 30 lines. Seeds 0 to
2,999 and two large ones gave the same value for every key.

To make a small audience faithful, the origins could be fewer or thinner. The faults select up to four
of ten origins, so they become thinner: `--no-origin-floor`. At 200 viewers an origin then carries one
copy of the stream, which is harder than at full size: seeds 1 to 6 scored a mean of 0.76.

For near-base scarcity, shrinking every uplink was rejected: at the floor of 200 kbit/s the mean supply
is still about 450 kbit/s, and hardly any uplink holds a base stripe. The variant combines viewers that do not
relay with a smaller reduction. Seeds 1 to 6 at 200 viewers have fair rates of 441 to 617 kbit/s.

## The linear program

The earlier program had one flow per viewer, so it was cubic and stopped at about twelve viewers. The
new one drops the flows, since a relaxation is still an upper bound, and is linear in the audience.

With total rate as the objective every dual is 0 or 1, which ranks almost nothing. Weights that fall
with the layer give each uplink the weight of the lowest unserved layer that it can reach.

The first two audiences with different duals were unfair to any protocol. Their optimum had viewers
behind symmetric NATs relay upper layers that they did not play, by an estimated 5 and 12 % of the total. The
protocol reached 0.64 to 0.70 on them, and 0.76 to 0.80 once the audiences no longer needed that. It
reached 0.82 to 0.88 where all duals are equal. Its prices ordered 80 to 100 % of the pairs correctly,
although they hardly influenced its decisions.

## The fault search and the range of links

Of 3,000 schedules, 9 broke promise 3. In 7 the viewer had at least 400 kbit/s down and 200 kbit/s up:
four at a downlink of exactly 400, one at an uplink of 400, and two on fast links. A change to
another part of the protocol made 7 of the 9 pass, so a failing seed is not a regression test.

The schedules pin one direction at a time, and never an uplink of 200 kbit/s. One added fault that cuts
both directions to those limits, shortly before another fault, failed 216 of 500 schedules, 214 of them
inside the range. It is the option `--minimum-links`, so that the standard seeds keep their schedules.

## Simulator speed

Generated seed 3 at 500 viewers runs at 0.64 million packets a second on one thread. The profile is
flat: 15 % engine, 8 % links and NATs, the rest mostly the peer, and no function above 8 %. The hot
instructions are cache misses. NAT lookups, the largest item outside the peer, are about 5 %.

CPU seconds of variants that ran at the same time, at a load average of about 20 on 32 virtual cores:

| Variant | 100 s of seed 3, five runs | `evaluate`, three seeds, three runs |
|---|---|---|
| As released | 25.4, 26.8, 28.0, 28.5, 30.0 | 120, 124, 126 |
| Fat LTO, one codegen unit | 22.7, 23.3, 26.0, 27.7, 29.6 | |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 21.2, 22.7, 23.5, 24.9, 26.0 | 111, 124, 130 |

Fat LTO took the release build from about one minute to nearly three, and huge pages gained nothing
reliable on several runs at once. Neither was adopted.

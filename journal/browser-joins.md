# Browsers in a rush of joins

All figures are simulated. *Kept* is the earlier viewers' played rate during a rush over their rate before it.

## Problem

[An origin leaves a rush of joins to the relays](origin-seeds.md). That took the first picture of one web audience from 3.1 to 6.2 s at p95, at only 235 joins a second
per Gbit/s. A browser has its clock after 0.8 s and a relay about 1.4 s later, so it lost the keyframes of its join. It then moved to the live chunk, and waited for the next
keyframe and a whole playout delay. With keyframes every 2 s, even a perfect origin gives about 2.95 s.

No rush had run with browsers either. At 2,000 joins a second per Gbit/s, earlier viewers kept 0.92 on average and 0.52 at worst: the join's 1.5 s ended before the relays answered.

## Options

The first column has two seeds of 400 viewers at 235 joins a second, and the others five to ten seeds of `browser-rush.toml`, at 2,000.

| Change, cumulative unless stated | First picture p95, s | Kept: mean, worst | Rush: first picture p95, p99 |
|---|---|---|---|
| None | 6.2 | 0.92, 0.52 | 3.4, 5.8 |
| Instead: no viewer counts as joining | 3.1 | Not run; native viewers kept 0.18 | |
| Instead: segments due within 1.4 s get an eighth of the budget, however many ask | 3.1 | 0.73, 0.49 | 3.4, 5.8 |
| **They are answered unless their own demand is a rush** | 3.1 | 0.93, 0.58 | 3.4, 5.8 |
| Instead, within 1 s | 4.8 | | |
| **A browser's join lasts 2.2 s** | 3.1 | 0.98, 0.83 | 5.5, 6.1 |
| **One later keyframe is tried before the live chunk** | | 0.98, 0.85 | 3.8, 4.4 |
| Instead: only by a viewer with a parent | | 0.98, 0.85 | 4.1, 5.8 |
| Not added: a joining viewer never pulls the newest chunk first | 3.1 | 0.99, 0.88 | 3.7, 4.4 |

By estimate, the urgent segments are a sixth of a backlog, so an origin can supply them to several times as many newcomers. Rationing them was a wrong guess: a first picture needs four
chunks, so a share of the answers starts nobody, and still takes the seeds' uplink.

On twelve new seeds of the rush, kept rose from 0.91 (worst 0.53) to 0.95 (0.73), and p99 fell from 5.8 to 4.5 s. Native viewers keep 0.997.

That figure varies by build. A later one kept only 0.91 on twelve seeds (worst 0.63), and 0.99 with half the urgent share, which took the first picture of `browser-joins.toml` from 3.1 to 3.9 s.
After the downlink got its single budget, the full share kept 0.98 on 23 seeds (worst 0.83), and 0.92 to 1.00 in six replicates of the test; I did not trace why. Declining urgent requests above a debt of 600 ms
gave 0.99 for 0.4 s of first picture, and a limit on all demand of a quarter of the budget gave nothing for 0.7 s. Neither was kept.

## The slowest newcomers

In the rush of `--match-faults`, at 640 joins a second, 7 of 1,500 newcomers still took over 7 s, and one in four runs broke promise 3. Each had a parent, and had requested a keyframe
when it moved to the live chunk. Keeping a keyframe that has *arrived* left 4, since its first block was often the lost one. A viewer with a parent now abandons nothing that can still play,
and the slowest takes 6.0 s.

## What stands in the way

At 640 joins a second, p95 is 4.5 s, against 5.6 s before. The urgent requests exceed their eighth there, and a larger share costs the protection at 2,000:

| Share of the urgent requests | p95 at 640 joins, s | Efficiency of those 31 s | Kept at 2,000: native, browsers |
|---|---|---|---|
| **An eighth** | 4.5 | 0.784 | 0.997, 0.937 |
| A quarter | 4.0 | 0.775 | 0.942, 0.900 |
| Half | 3.1 | 0.750 | Not run |

HTTP through a CDN supplies a first picture without that trade-off.

# Benchmarks of d20312e

These simulated figures precede version 0.2.0. [Benchmarks](../docs/benchmarks.md) has the current ones. A bold value misses its target.

## Generated audiences

Seeds 9301 to 9348 of the [generator](../docs/evaluation.md#generated-audiences), which draws NATs, layer rates and three faults.

```sh
tollbridge evaluate --first-seed 9301 --count 48 --viewers 1000
```

| | Target | Tollbridge | `d4570e1` | `e71ec7e` |
|---|---|---|---|---|
| `quality_efficiency`, mean | 0.93 | 0.943 | 0.925 | 0.819 |
| `quality_efficiency`, worst | 0.88 | **0.860** | 0.824 | 0.711 |
| `steady_efficiency`, mean | 0.96 | 0.979 | 0.955 | 0.881 |
| Runs that break a promise | 0 | **1** | 4 | 23 |
| Viewers that break promise 3 / 4 | 0 / 0 | 0 / **1** | 0 / 5 | 1 / 89 |
| `base_skip_ratio`, mean | | 0.000009 | 0.000044 | 0.000027 |
| `first_picture_p95_s`, mean | | 1.89 | 1.78 | 2.60 |
| `origin_share`, mean | | 0.085 | 0.087 | 0.096 |
| `control_share`, mean | | 0.013 | 0.011 | 0.008 |
| Parent changes per minute, whole run and steady | | 12.6, 1.5 | 10.9, 0.9 | 9.5, 0.6 |

The releases ran the same scenario files with `simulate`, and have no model of the origins' CPU. The next table adds one option to
the command, and takes the first seeds.

| Option | Seeds | `quality_efficiency`, mean | Worst | Viewers that break promise 3 / 4 |
|---|---|---|---|---|
| [`--real-links`](../docs/evaluation.md#variants) | 48 | **0.860** | 0.677 | **539 / 1** |
| `--misbehaving` | 24 | 0.942 | 0.860 | 0 / 0 |
| `--distant` | 24 | 0.931 | 0.813 | **2 / 8** |
| `--playout-delay-ms 2000` | 24 | 0.930 | 0.867 | 0 / **2** |
| None | 8 | 0.944 | 0.904 | 0 / **1** |
| `--playout-delay-ms 10000` | 8 | 0.926 | 0.886 | 0 / 0 |
| `--near-base` | 8 | **0.784** | 0.582 | **1 / 3** |
| `--read-interval-ms 16 --timestamp-noise-ms 5` | 8 | 0.940 | 0.902 | 0 / **1** |
| `--chunk-sizes builtin`, with or without `--adapt-layer-rates` | 8 | 0.923 | 0.900 | 0 / 0 |
| `--disable window` | 8 | 0.937 | 0.899 | 0 / 8 |
| `--disable pull` | 8 | 0.910 | 0.853 | 0 / 28 |
| `--disable prices`, which also removes the origins' floor | 8 | 0.677 | 0.587 | 0 / 0 |
| `--disable push` | 8 | 0.125 | 0.096 | 368 / 7,684 |

`tollbridge search --minimum-links --first-seed 93001 --count 500` failed 22 schedules.

## Simulated browsers

The [model](../docs/simulator.md#browsers) with 80 % browsers. The target is every gate, and the native efficiency less 0.05.

```sh
tollbridge evaluate --first-seed 201 --count 3 --viewers 300 --no-origin-floor --browser-share 0.8
```

| At `b398a4e` | Native | Browsers | With `--unlimited-origin-cpu` |
|---|---|---|---|
| `quality_efficiency`, mean | 0.958 | **0.486** | **0.696** |
| Viewers that break promise 3 / 4, mean | 0 / 0 | **47 / 165** | **4 / 65** |
| `wire_overhead` | 0.14 | 0.58 | 0.43 |
| `first_picture_p95_s` | 2.3 | 10.5 | 4.3 |

The origins' event loops are the first limit, and SCTP's congestion window is the second.

## Real browsers

`benches.browser_audience` at `4e7ab45`, on an overloaded host.

| Viewers that break | Seed 1 | Seed 2 | Seed 3, on 16 cores |
|---|---|---|---|
| Promise 1 or 2 | 0 | 0 | 0 |
| Promise 3, of the 3 browsers with 400 kbit/s; their longest gap | **3**; 9 s | **3**; 15 s | **3**; 6 s |
| Promise 3, of the other 21 browsers | **4** | **5** | 0 |
| Promise 3, of the 8 native viewers | 0 | 0 | **1**, with 400 kbit/s |
| Promise 4, of the browsers and of the native viewers | **15**, 0 | **18**, **2** | **5**, **1** |

The browsers with 400 kbit/s skip 2 to 41 % of their chunks. The other browsers that break promise 3 had no base gap over 3 s. All are Chromium, whose Worker reported
stalls while no core was idle, so the machine is the likely cause.

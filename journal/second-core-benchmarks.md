# Benchmarks of the second core

The figures of release `d4570e1`. All are from commit `3760f8b`, beside release `e71ec7e` where stated. [Metrics](../docs/metrics.md) defines each figure, and
[Scenarios](../docs/scenarios.md) each audience. Playout is 3 s behind the publisher. The machines are virtual, with 8 cores and
32 GiB each. Every section but "Real processes" uses the simulator.

## Generated audiences

Seeds 1001 to 1048 of the [generator](../docs/evaluation.md#generated-audiences), which draws NATs, layer rates and three faults.

```sh
tollbridge evaluate --first-seed 1001 --count 48 --viewers 1000
```

| | Target | Tollbridge | `e71ec7e` |
|---|---|---|---|
| `quality_efficiency`, mean | 0.93 | 0.933 | 0.835 |
| `quality_efficiency`, worst | 0.88 | **0.861** | 0.740 |
| `steady_efficiency`, mean | 0.96 | **0.959** | 0.888 |
| Runs that break a promise | 0 | **4** | 17 |
| Viewers that break promise 3 / 4 | 0 / 0 | **1 / 3** | 1 / 77 |
| `base_skip_ratio`, mean | | 0.000067 | 0.000038 |
| `first_picture_p50_s`, mean | | 1.13 | 1.59 |
| `origin_share`, mean | | 0.083 | 0.090 |
| `control_share`, mean | | 0.011 | 0.007 |

A bold value misses its target.

### What each mechanism gains

The same command with `--count 16` and `--disable`. Without push, peers keep no subscription, and this scheduler's
requests alone do not carry the stream; [mesh-pull](#layered-mesh-pull) is the tuned pull design.

| Disabled | Nothing | `prices` | `pull` | `window` | `push` |
|---|---|---|---|---|---|
| `quality_efficiency`, mean | 0.927 | 0.666 | 0.896 | 0.923 | 0.063 |
| Runs that break a promise | 1 | 6 | 5 | 1 | 16 |

## 40,000 viewers

Seed 1001 of each named scenario.

```sh
tollbridge simulate scenarios/matchday.toml --seed 1001 --output runs/m && tollbridge check runs/m
```

| Metric | `matchday` | `tight` | `scarce` | `herd` | `flash-crowd` | `partition` |
|---|---|---|---|---|---|---|
| `quality_efficiency` | 0.996 | 0.993 | 0.923 | 0.943 | 0.995 | 0.992 |
| `steady_efficiency` | 0.999 | 0.999 | 0.946 | 0.999 | 0.999 | 0.999 |
| `base_skip_ratio` | 0.000002 | 0.000005 | 0.000011 | 0.000013 | 0.000007 | 0.000003 |
| `base_gap_violation_count` | 0 | 0 | 0 | 0 | 0 | 0 |
| `steady_violator_count` | 0 | 0 | 2 | 1 | 0 | 0 |
| `base_gap_p99_s` | 0.87 | 0.90 | 1.00 | 1.32 | 0.85 | 1.19 |
| `base_gap_max_s` | 2.13 | 2.06 | 2.10 | 2.14 | 1.69 | 1.81 |
| `first_picture_p50_s` | 0.80 | 0.80 | 0.81 | 0.80 | 0.79 | 0.80 |
| `first_picture_p95_s` | 1.26 | 1.27 | 1.28 | 1.26 | 1.25 | 1.26 |
| `layer_switches_per_minute` | 0.64 | 0.75 | 0.71 | 3.82 | 0.74 | 0.99 |
| `parent_changes_per_minute` | 4.1 | 7.5 | 11.7 | 14.0 | 12.7 | 7.3 |
| `steady_parent_changes_per_minute` | 0.21 | 0.21 | 0.54 | 0.07 | 0.08 | 0.12 |
| `origin_share` | 0.042 | 0.060 | 0.091 | 0.069 | 0.058 | 0.049 |
| `wire_overhead` | 0.125 | 0.128 | 0.139 | 0.152 | 0.147 | 0.127 |
| `control_share` | 0.0076 | 0.0080 | 0.0123 | 0.0108 | 0.0082 | 0.0082 |
| `probe_share` | 0.0012 | 0.0014 | 0.0021 | 0.0017 | 0.0021 | 0.0011 |
| Target of `quality_efficiency` | 0.999 | 0.998 | 0.95 | 0.98 | 0.998 | 0.997 |

Not measured at this size: `relay-loss`, `home-networks`. Generated audiences, from `tollbridge generate SEED`:

| Seed | `quality_efficiency` | `steady_efficiency` | Viewers that break promise 3 | Viewers that break promise 4 |
|---|---|---|---|---|
| 2001 | 0.895 | 0.933 | 2 | 0 |
| 2002 | 0.961 | 1.000 | 2 | 0 |
| 2003 | 0.935 | 0.998 | 0 | 0 |
| 2004 | 0.936 | 0.973 | 0 | 0 |

### Simulator

Each of these runs takes 12 to 29 minutes on one machine.

## Harder scenarios

1,000 viewers, seed 1001. Each cell is Tollbridge / `e71ec7e`.

| Scenario | `quality_efficiency` | `base_skip_ratio` | Viewers that break promise 3 | Viewers that break promise 4 |
|---|---|---|---|---|
| `misbehave` | 0.994 / 0.994 | 0.000001 / 0.000001 | 0 / 0 | 0 / 0 |
| `other-rates` | 0.990 / 0.980 | 0.000012 / 0.000000 | 0 / 0 | 0 / 0 |
| `long-keyframes` | 0.994 / 0.986 | 0.000028 / 0.000003 | 0 / 0 | 0 / 0 |
| `deep-queues` | 0.992 / 0.965 | 0.000018 / 0.000000 | 0 / 0 | 0 / 0 |
| `mobile-swings` | 0.970 / 0.970 | 0.000466 / 0.000273 | 0 / 0 | 0 / 0 |
| `marginal-downlinks` | 0.993 / 1.000 | 0.000012 / 0.000000 | 0 / 0 | 0 / 0 |
| `origin-loss` | 0.996 / 0.905 | 0.000018 / 0.000000 | 0 / 0 | 0 / 0 |
| `uplink-collapse` | 0.825 / 0.817 | 0.001516 / 0.000634 | 3 / 0 |  |
| `downlink-collapse` | 0.831 / 0.766 | 0.011852 / 0.006904 | 5 / 0 |  |
| `uplink-double-fault` | 0.866 / 0.862 | 0.002118 / 0.009832 | 4 / 4 |  |
| `downlink-double-fault` | 0.919 / 0.883 | 0.019839 / 0.013584 | 15 / 0 |  |
| `matchday`, 150 ms core delay | 0.678 / 0.337 | 0.000980 / 0.000005 | 0 / 0 | 320 / 440 |

**When a viewer's own link collapses, promise 3 breaks more often than in `e71ec7e`.** `tollbridge search --count 1000`
fails 9 schedules, against 6. `tollbridge search --minimum-links --count 500` fails 193.

## Real processes

200 viewers, one process each, behind emulated links. Three runs of each version, alternating on one machine.

```sh
tollbridge generate 1001 --viewers 200 > g.toml && tollbridge swarm g.toml --output runs/g && tollbridge check runs/g
```

| Seed | `quality_efficiency` | `e71ec7e` | Runs that break a promise | `e71ec7e` |
|---|---|---|---|---|
| 1001 | 0.892 to 0.920 | 0.797 to 0.809 | 0 | 0 |
| 1002 | 0.969 | 0.926 to 0.930 | 0 | 1 |

## Layered mesh-pull

[A tuned pull scheduler](../benches/mesh-pull/README.md) on the same links: 1,000 viewers, seed 1001.

| Tollbridge / mesh-pull | `quality_efficiency` | `origin_share` | `control_share` | Quality of `e71ec7e` |
|---|---|---|---|---|
| `matchday` | 0.996 / 0.999 | 0.042 / 0.062 | 0.0076 / 0.0204 | 0.995 |
| `tight` | 0.994 / 0.998 | 0.059 / 0.062 | 0.0079 / 0.0216 | 0.991 |
| `scarce` | 0.930 / 0.934 | 0.095 / 0.094 | 0.0123 / 0.0337 | 0.913 |
| `herd` | 0.947 / 0.969 | 0.070 / 0.070 | 0.0105 / 0.0248 | 0.927 |
| `flash-crowd` | 0.995 / 0.999 | 0.057 / 0.101 | 0.0079 / 0.0204 | 0.993 |
| `relay-loss` | 0.986 / 0.989 | 0.061 / 0.067 | 0.0087 / 0.0244 | 0.953 |
| `partition` | 0.994 / 0.997 | 0.046 / 0.062 | 0.0080 / 0.0205 | 0.978 |
| `home-networks` | 0.994 / 0.878 | 0.055 / 0.071 | 0.0075 / 0.0208 | 0.992 |

**The target of at least the mesh's quality is missed in seven of eight scenarios.** Tollbridge breaks promise 4 for two
viewers in `scarce`. The mesh breaks promises in `home-networks` and `partition`.

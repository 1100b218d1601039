# Benchmarks of the first core

The figures of release `e71ec7e`, whose core [Push and pull](push-pull.md) replaced. A bold value missed its target.

| Hardware | |
|---|---|
| A | One machine with 32 AMD EPYC cores and 125 GiB |
| B | Machines with 8 cores and 32 GiB each |

## 40,000 viewers in the simulator

The worst of seeds 101, 102 and 103. This section's figures are from commit `44a4f18`, except
those of `headroom`, which are from `12ac076`.

```sh
tollbridge simulate scenarios/matchday.toml --seed 101 --output runs/m && tollbridge check runs/m
```

| Metric | `matchday` | `tight` | `scarce` | `herd` | `flash-crowd` | `relay-loss` | `partition` | `home-networks` |
|---|---|---|---|---|---|---|---|---|
| `quality_efficiency` | 0.995 | 0.987 | 0.907 | 0.923 | 0.995 | 0.944 | 0.982 | 0.992 |
| `steady_efficiency` | 0.999 | 0.999 | 0.937 | 0.999 | 0.999 | 0.993 | 0.999 | 0.999 |
| `base_skip_ratio` | 0.000002 | 0.000002 | 0.000003 | 0.000004 | 0.000003 | 0.000004 | 0.000002 | 0.000250 |
| `base_gap_violation_count` | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `steady_violator_count` | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `base_gap_p99_s` | 0.85 | 0.86 | 0.91 | **1.5001** | 0.85 | 0.96 | 1.21 | 1.92 |
| `base_gap_max_s` | 1.83 | 1.53 | 1.77 | 2.47 | 2.31 | 2.78 | 1.82 | 2.64 |
| `steady_convergence_s` | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| `first_picture_p50_s` | 1.09 | 1.11 | 1.17 | 1.12 | 1.09 | 1.12 | 1.09 | 1.12 |
| `first_picture_p95_s` | 1.56 | 1.60 | 1.68 | 1.60 | 1.55 | 1.61 | 1.56 | 1.63 |
| `layer_switches_per_minute` | 0.59 | 0.74 | 0.76 | **4.17** | 0.65 | 1.80 | 1.39 | 0.82 |
| `parent_changes_per_minute` | 4.4 | 9.0 | 10.2 | 15.7 | 13.1 | 19.2 | 7.6 | 6.5 |
| `steady_parent_changes_per_minute` | 0.05 | 0.08 | 0.27 | 0.07 | 0.03 | 0.38 | 0.05 | 0.05 |
| `origin_share` | 0.029 | 0.037 | 0.096 | 0.055 | 0.039 | 0.055 | 0.031 | 0.032 |
| `wire_overhead` | 0.121 | 0.127 | 0.145 | 0.167 | 0.142 | 0.149 | 0.130 | 0.121 |
| `control_share` | 0.0043 | 0.0052 | 0.0085 | 0.0077 | 0.0049 | 0.0065 | 0.0047 | 0.0041 |
| `probe_share` | 0.0011 | 0.0013 | 0.0023 | 0.0017 | 0.0018 | 0.0014 | 0.0012 | 0.0010 |

These runs keep every promise; [Promises and limits](../docs/promises.md) lists the known exceptions. `herd` misses two targets.
One is 2 layer switches a minute, where the fair layer itself changes about four times a minute. The other is a base gap
p99 of 1.5 s, which is the gap of the relays whose own uplink collapses.

### Audience size

The `matchday` audience, seed 101. The largest is `scenarios/headroom.toml`, an 80 s run on the same ten origins.
**Its control share is not level**: the same scenario at 1,000 viewers has 0.0044, and a probe share of 0.0018, though with
twice the origin uplink per viewer.

| Viewers | `quality_efficiency` | `control_share` | `probe_share` | Tree depth, p50 / max | Promises |
|---|---|---|---|---|---|
| 1,000 | 0.996 | 0.0040 | 0.0010 | 3 / 6 | all kept |
| 40,000 | 0.996 | 0.0043 | 0.0011 | 2 / 6 | all kept |
| 200,000 | 0.988 | 0.0062 | 0.0022 | 3 / 9 | all kept |

### Playout delay

1,000 viewers, seed 101, `--playout-delay-ms`. Each cell is `quality_efficiency` and `base_skip_ratio`. All promises
held in each run.

| Playout delay | `matchday` | `scarce` | `herd` | `relay-loss` |
|---|---|---|---|---|
| 2 s | 0.995, 0.000020 | 0.906, 0.000029 | 0.925, 0.000048 | 0.931, 0.000024 |
| 3 s | 0.996, 0.000002 | 0.912, 0.000005 | 0.926, 0.000018 | 0.942, 0.000005 |
| 6 s | 0.994, 0.000000 | 0.906, 0.000003 | 0.910, 0.000006 | 0.949, 0.000001 |

### Harder scenarios

1,000 viewers, seed 101.

| Scenario | `quality_efficiency` | `base_skip_ratio` | Switches per minute | Promises |
|---|---|---|---|---|
| `misbehave` | 0.994 | 0.000007 | 0.7 | all kept |
| `other-rates` | 0.969 | 0.000009 | 0.7 | all kept |
| `long-keyframes` | 0.979 | 0.000000 | 0.8 | all kept |
| `deep-queues` | 0.960 | 0.000002 | 1.1 | all kept |
| `mobile-swings` | 0.969 | 0.000259 | 2.4 | all kept |
| `marginal-downlinks` | 1.000 | 0.000000 | 3.8 | all kept |
| `origin-loss` | 0.912 | 0.000002 | 2.7 | all kept |
| `uplink-collapse` | 0.812 | 0.000524 | 9.0 | all kept |
| `downlink-collapse` | 0.765 | 0.006868 | 6.8 | all kept |
| `uplink-double-fault` | 0.870 | 0.009843 | 6.6 | **promise 3 broken for 2 viewers** |
| `downlink-double-fault` | 0.888 | 0.014054 | 6.4 | all kept |

`tollbridge search --count 3000` finds 9 schedules that break promise 3, and none that breaks promise 1, promise 2 or
an invariant.

### Simulator

`matchday` at 40,000 viewers takes 214 to 235 s and 4.4 GiB on A (three seeds), and 13 to 20 minutes on B.
`headroom` takes 46 minutes and about 25 GiB on B.

## Real processes

`tollbridge swarm`, with one process per peer and emulated links. [The journal](scale.md) has the baseline
version's figures.

| Scenario | Viewers | Hardware | Commit | `quality_efficiency` | In the simulator | Promises |
|---|---|---|---|---|---|---|
| `relay-loss` | 1,000 | A | `44a4f18` | 0.938 | 0.942 | all kept |
| `partition` | 1,000 | A | `44a4f18` | 0.976 | 0.975 | all kept |
| `home-networks` | 1,000 | A | `44a4f18` | 0.990 | 0.992 | all kept |
| `scarce` | 1,000 | B | `ab5b3e9` | 0.911 | 0.913 | all kept |
| `matchday` | 1,000 | B | `ab5b3e9` | 0.996 | 0.996 | all kept |
| `matchday` | 2,000 | A | `77c0eef` | 0.996 | | all kept |
| `full-scale` | 5,000 | B | `ab5b3e9` | 0.996 | 0.996 | all kept |
| `full-scale` | 40,000 | 250 hosts | `ab5b3e9` | 0.994 | 0.996 | **promise 4 broken for 105 viewers** |
| `two-hours` | 200 | B | `77c0eef` | 0.995 | 0.995 | all kept |

In the largest run, some hosts froze for up to 2 s, and the run reported that its hosts were the limit. Its records
compress to 25.5 MB. Over two hours, a viewer's median memory stayed at 12.1 MiB, and its lag within 50 ms of the start.

`python3 -m tools.promise_audit` checks the promises from outside, on 40 viewers behind kernel shapers. With `--seed 7351`
at `44a4f18`, all four were kept, and the longest base gap was 2.62 s.

### Cost per peer

`cargo bench -p tollbridge --bench cost_per_peer`, in % of one core. Each range is three runs; on B they alternate
between the two commits.

| Process | Target | A | B, `9b5e80e` | B, baseline `39d2494` |
|---|---|---|---|---|
| Viewer that receives and relays 4.5 Mbit/s | 1.5 | 1.30 to 1.36 | **1.67 to 1.71** | 2.18 to 2.28 |
| Relay that sends 50 Mbit/s | 6 | 2.4 to 2.6 | 3.2 to 3.6 | 6.3 to 6.6 |
| Origin that sends 1 Gbit/s | 50 | 29 to 31 | 32 to 37 | 54 to 64 |
| Origin that admits 1,000 joins a second and sends 630 Mbit/s | | 47 to 53 | 62 to 68 | |

A viewer peaks at 12 MiB, or 15.9 MiB in a build with the encoder's libraries. [The journal](cost-per-peer.md)
has the roofline.

## Side by side

### Layered mesh-pull

[A tuned pull scheduler](../benches/mesh-pull/README.md) on the same simulated links: 1,000 viewers, the worst of three
seeds.

| Tollbridge / mesh-pull | `matchday` | `tight` | `scarce` | `herd` | `flash-crowd` |
|---|---|---|---|---|---|
| `quality_efficiency` | 0.995 / 0.998 | 0.986 / 0.997 | 0.913 / 0.915 | 0.928 / 0.965 | 0.994 / 0.998 |
| `steady_efficiency` | 0.999 / 0.999 | 0.999 / 1.000 | 0.939 / 0.925 | 0.999 / 0.999 | 0.999 / 1.000 |
| `steady_violator_count` | 0 / 0 | 0 / 0 | 0 / 2 | 0 / 0 | 0 / 0 |
| `first_picture_p50_s` | 1.10 / 0.74 | 1.12 / 0.74 | 1.16 / 0.74 | 1.12 / 0.74 | 1.09 / 0.72 |
| `layer_switches_per_minute` | 0.97 / 0.79 | 1.16 / 0.94 | 1.10 / 3.44 | 4.97 / 5.16 | 1.20 / 0.76 |
| `origin_share` | 0.035 / 0.062 | 0.042 / 0.063 | 0.098 / 0.098 | 0.057 / 0.071 | 0.049 / 0.102 |
| `control_share` | 0.0042 / 0.0204 | 0.0051 / 0.0226 | 0.0080 / 0.0344 | 0.0078 / 0.0249 | 0.0048 / 0.0205 |

**The target of half the mesh's quality loss is missed in every scenario**: the mesh loses less. Tollbridge needs a
fifth to a third of its control traffic, and less origin traffic except in `scarce`, where it keeps promise 4 and the
mesh does not.

### p2p-media-loader

`make side-by-side` on A, commit `fef0ef7`: 42 real viewers of each system behind the same kernel caps, three seeds.
The links have no propagation delay or random loss. VMAF is computed from the time at each rate.

| Tollbridge / loader | Usual delay | Lowest delay |
|---|---|---|
| Delay p50, s | 3.2 / 27.5 | 1.2 / 2.0 to 4.3 |
| Origin share | 0.15 to 0.18 / 0.40 to 0.47 | 0.16 / 0.91 to 0.93 |
| Stall time, % | 0 to 0.04 / 0 to 0.04 | 0 to 0.35 / 0.60 to 1.29 |
| Played Mbit/s | 3.8 to 4.3 / 2.7 to 2.9 | 3.7 to 4.3 / 2.2 to 2.3 |
| VMAF | 91 to 94 / 89 to 91 | 90 to 93 / 85 to 88 |

Half the loader's delay, origin share and stall time are all reached in four of the six pairs. **One seed misses** the
stall target at both delays, and the delay target at the lowest.

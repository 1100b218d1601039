# Side by side with layered mesh-pull

## Problem
The target is at most half the quality loss (1 - `quality_efficiency`) of a well-tuned layered mesh-pull
scheduler on the same links. A weak rival would prove nothing, so `benches/mesh-pull` shares the
product's sessions, segments, link estimator and pacer, and was tuned for `quality_efficiency` alone.
Every figure below is measured in the simulator and scored by `tollbridge check`.

## First comparison: the mesh wins on quality
Commit `fef0ef7` for both protocols, 1,000 viewers, whole scenarios, one run each with the scenario's
own seed. Cells are mesh / Tollbridge. **At this commit the target is missed in every scenario.**

| 3 s of delay | `matchday` | `tight` | `scarce` | `herd` | `flash-crowd` |
|---|---|---|---|---|---|
| `quality_efficiency` | .9989 / .9967 | .9979 / .9827 | .9115 / .8915 | .9683 / .9143 | .9988 / .9954 |
| `steady_efficiency` | .9997 / .9998 | .9996 / 1.000 | .9250 / .9190 | .9997 / .9999 | .9994 / 1.000 |
| Layer switches per minute | 1.0 / 1.3 | 1.3 / 1.5 | 3.2 / 1.3 | 4.6 / 5.4 | 1.0 / 1.4 |
| `wire_overhead` | .130 / .120 | .133 / .127 | .161 / .141 | .150 / .161 | .146 / .142 |
| `origin_share` | .062 / .028 | .062 / .038 | .094 / .095 | .069 / .053 | .101 / .044 |
| Control share, % | 2.0 / 0.4 | 2.2 / 0.5 | 3.3 / 0.7 | 2.4 / 0.7 | 2.0 / 0.5 |
| First picture p50, s | 0.72 / 1.09 | 0.72 / 1.12 | 0.74 / 1.16 | 0.72 / 1.14 | 0.72 / 1.09 |
| `steady_violator_count` | 0 / 1 | 0 / 0 | 0 / 0 | 1 / 0 | 0 / 0 |

| 6 s of delay | `matchday` | `tight` | `scarce` | `herd` | `flash-crowd` |
|---|---|---|---|---|---|
| `quality_efficiency` | .9984 / .9959 | .9948 / .9797 | .9085 / .8912 | .9620 / .9036 | .9980 / .9923 |
| `steady_efficiency` | .9996 / 1.000 | .9998 / 1.000 | .9175 / .9179 | .9997 / .9998 | .9991 / 1.000 |
| Layer switches per minute | 1.0 / 1.4 | 1.2 / 1.6 | 1.8 / 1.2 | 2.8 / 4.4 | 0.9 / 1.7 |
| `steady_violator_count` | 0 / 0 | 0 / 0 | 4 / 0 | 0 / 0 | 0 / 0 |

Neither protocol gains quality from the longer delay. The mesh was tuned at 3 s only. Its skip ratio at
6 s was 0.0004 to 0.0006, because chunk 0 was published before the origins had a session. Origins now
request it, which brought a short `matchday` at 6 s to 0.

### Why
These causes are read from the checker's loss tables; they are not ablations of Tollbridge.

- **It fills new capacity at once.** In `scarce`, efficiency from 10, 20 and 30 s was .93, .90 and .90
  against .78, .83 and .88. From 40 s on the difference was about .015.
- **It reserves nothing.** In `scarce`, media took 92.1 % of the true uplink against 87.1 %. A pull
  queue has no admission margin and no remainder smaller than one stripe.
- **Any holder replaces a slow relay, on every layer.** In `herd`, Tollbridge lost 4.4 points to layers
  that were requested and not delivered; the mesh lost 3.1 points to all causes but rounding.
- **It spends the origins.** In `herd` their media took 98 % of their uplink against 72 %.

The mesh is less fair. In `scarce` it played 93.6 % of the fair rate but 91.2 % when capped at the fair
layer, because strong relays take the top layer; Tollbridge played 89.2 % and 97.2 %.

## Adopting what makes it win
Second by second in `herd`, both protocols reach the same rate under scarcity. After the first drop, the
mesh glides down to it from above, while Tollbridge fell to half of it and took 12 s to climb back. In that
time it sent 90 % of the uplink, on incomplete layers and on catching up.

Each row is one change to commit `cee13fa`'s parent, with `herd` at 500 viewers and the mean of 8 seeds.
Differences below .002 are noise.

| Change | Efficiency | Switches per minute | Kept |
|---|---|---|---|
| None | .9214 | 5.19 | |
| Preempt at once, without waiting 180 ms for an offer of idle uplink | .9258 | 5.14 | Yes |
| Upgrade backoff up to 1.5 s, not 4; a query every 400 ms, not 1,000 | .9254 | 5.09 | Yes |
| Two bids for a lost stripe of a lower layer, and twice the queries | .9246 | 4.79 | Yes |
| Requests of non-children displace 30 % of the higher layers; more attempts | .9235 | 4.93 | Yes |
| The same, and pull from any holder as soon as the parent is lost | .9239 | 4.99 | Yes |
| Origins serve enhancement requests from spare uplink | .9226 | 5.08 | Yes |
| Neighbour requests from 1.35 s of age, not 2 | .9228 | 5.25 | No |
| More fetches at once; other backlog limits; other retained subtrees; a shorter stall hold | .920 to .923 | 5.1 to 5.4 | No |
| All kept rows, and a starved layer is held for 2.4 s | .9319 | 4.63 | |

Together they also took `relay-loss` from .935 to .943 and left `scarce` at .910. They cost a tenth more origin
traffic in `matchday` at this size, and a quarter more at 40,000 viewers, where they also took `relay-loss` from
19.3 to 20.6 parent changes a minute, past its target. A share of 60 % for non-children was worse (`relay-loss` .938, 2.5 switches).

That closes about a fifth of the gap in `herd`. The rest is structural: a tree stripe is all or nothing and takes a
bid to move, whereas the mesh reassigns every segment. [Benchmarks](../docs/benchmarks.md) has the current comparison.

## Tuning
400 viewers, 50 s, joins over 10 s, churn throughout, and two 7 s uplink drops in `herd`. One run per
cell, so differences below about .005 should be treated as noise. About 170 runs in all.

### Steps that mattered
Each row is measured against the configuration of its time. Rows marked * ran with the fiber and origin
queues at 200 ms, to avoid the estimator fault described below.

| Change | `scarce` | `herd` |
|---|---|---|
| Serve played layers before trial layers: weight 1 to 3 * | .863 to .876 | |
| Serve segments with few copies first: weight 0 to 1 * | .850 to .877 | |
| Serve near deadlines first: weight 0, 2, 4 * | .854, .877, .884 | |
| Largest window 2 to 6 * | .795 to .877 | |
| Out-degree as uplink to the power 1, 0.75, 0.5 * | .879, .890, .897 | |
| Defer requests to busy suppliers: age 0, 0.4, 0.7 * | .879, .884, .899 | |
| Retry a layer at once while under 20 % of requests fail | .910 to .903 | .895 to .932 |
| Abandon a half-missing layer at 80 % of the delay | .910 to .926 | .895 to .891 |
| The last two together | .910 to .920 | .895 to .941 |

### One parameter at a time, around the defaults of `fef0ef7`
| Option (default) | Value | `scarce` | `herd` |
|---|---|---|---|
| Defaults | | .928 | .945 |
| `--supplier-count` (16) | 10 | .911 | .948 |
| | 24 | .916 | .937 |
| `--map-ms` (200) | 100 | .920 | .943 |
| | 400 | .928 | .947 |
| `--max-window` (12) | 3 | .913 | .947 |
| `--rotation-ms` (3,000) | never | .923 | .936 |
| `--degree-exponent` (0.5) | 1 | .917 | .935 |
| `--deferral-age` (0.7) | 0 | .907 | .939 |
| `--service-uplink-weight` (0.5) | 0 | .920 | .952 |
| `--service-copy-weight` (1) | 0.5 | .917 | .956 |
| `--seed-kbps` (1,000) | 400 | .925 | .943 |
| | 2,500 | .916 | .947 |
| `--rescue-layer-count` (1) | 0 | .924 | .949 |
| | 5 | .923 | .946 |

### The final defaults
At 1,000 viewers the capped ratio, not idle uplink, limited the mesh, which the small runs did not show.
Two weights were therefore tuned again on whole scenarios with the `fef0ef7` link estimator. The last
two rows are the defaults. Empty cells were not run.

| Copy weight, uplink weight | `matchday` | `tight` | `scarce` | `herd` | `flash-crowd` |
|---|---|---|---|---|---|
| 1, 0.5 | .9989 | .9979 | .9115 | .9683 | .9988 |
| 0.5, 0.5 | | | .9239 | .9727 | |
| **0.6, 0.2** | .9991 | .9980 | .9345 | .9723 | .9989 |
| **0.6, 0.2** at 6 s | | | .9391 | .9634 | |

### Wrong guesses, and what was not tried
- Three seconds was expected to be too short for pull, with a map, a request and a transfer per hop. The
  first untuned run scored .996 on `matchday`. The mesh was not run beyond 1,000 viewers.
- Rarest-first at the receiver was expected to matter. Weight 0 scored .883 against .877 for weight 1 *;
  counting copies at the sender does that job.
- Faster maps cost more in control bytes than they gain, and so does rotation every 500 ms (.861
  against .877 *).
- Holding a layer for 1.2 s after a drop changed nothing (.900 against .904) and was removed.
- The first `scarce` run scored .72. An always-backlogged sender drove the uplink estimate of links with
  40 to 50 ms queues to several times their capacity. Tollbridge also scored .72 there. A 45 ms pause
  every 1.5 s only delayed the collapse; the fix belonged in the estimator (`bede87e`).
- The request unit stayed one segment, the smallest unit that a peer can verify and relay. Larger units
  were not tried; several requests to one supplier already share a packet.
- Push-pull hybrids were not tried. Subscribing to a substream is what Tollbridge does.

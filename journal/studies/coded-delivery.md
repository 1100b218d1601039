# Coded and cut-through delivery

The code and the files named here are in `journal/studies/code` of commit `1ea4c2f`. Patches apply to `767cf0d`.

**Keep the data path.** No candidate keeps the quality of 3 s at 1.5 or 1 s. Two small changes are worth building once their regressions of promise 3 are fixed:
two base stripes for scarce audiences, and one XOR block behind long uplink queues.

All figures are from the simulator, with `coded-delivery.patch` on `767cf0d`. Quality is `quality_efficiency`; P3 and P4 count violators of those promises.

## Playout delay

1,000 viewers, three untouched seeds.

| Delay and design | Quality | P3 | P4 | Skips, % | Quality with a fifth of the origin uplink |
|---|---|---|---|---|---|
| 3 s | 0.963 | 0 | 0 | 0.000 | 0.840 |
| 1.5 s | 0.939 | 0 | 4 | 0.014 | 0.801 |
| 1 s | 0.861 | 5 | 121 | 0.095 | |
| 1 s, paced cut-through, retuned | 0.894 | 2 | 96 | 0.221 | 0.751, P3 31 |

Tree depth follows the origin uplink per viewer, so these runs stand for 40,000 viewers, and the last column (60 s runs) for 200,000.
On 200 viewers, 2 s costs 0.011. There, 1.5 s costs 0.084 with `--distant`, and 0.048 with `--real-links`, where P3 rises from 6 to 28.

## Where the time goes

At 3 s, in ms.

| Part | Mean | p99 |
|---|---|---|
| Publisher's stagger, once (computed) | 94 | 188 |
| Upload queue per hop, enhancements: to a relay | 69–107 | 485–605 |
| The same to a leaf | 114–157 | 635–735 |
| Store-and-forward per hop | 16 | 125 |
| Repair, in 3.6 % of pushed segments | 218 | 555 |
| Age at depth 1, 3, 5 | 238, 515, 652 | 775, 1,275, 1,495 |

At 1 s, keyframes cause over half of the queue. A saturated uplink needs 460 ms for a chunk of 2.3 times the mean, under any forwarding rule.
At 1 s, stripes close to bids at a lag of 550 ms, and slow uplinks stay idle.

## Candidates at short delays

Change in quality: 200 viewers, 60 s, five seeds. Standard errors are about 0.01, and up to 0.03 for large changes.

| Settings | 1 s | 1.5 s |
|---|---|---|
| Baseline (0.913 at 3 s) | 0.759 | 0.882 |
| Ceiling, no random loss: `loss_factor=0` | +0.014 | |
| Ceiling, no keyframe burst: `keyframe_factor=1` | +0.113 | +0.034, also without loss |
| `cut_through` | +0.014 | |
| Retuned timers and queue order: `TIMERS` | +0.015 | |
| Paced cut-through: `PACED,TIMERS`; at 1.5 s `PACED,REPAIRS` | **+0.075** | −0.007 |
| `chunk_ms=100`; `chunk_ms=40` | +0.022; 0.000 | −0.007 |
| `stagger=0`; `reverse_stagger` | +0.009; −0.015 | |
| A parity stripe per enhancement layer: `parity_layers=30` | −0.109 | |
| The same, only at risk: add `risk_age_share=0.75` | | −0.097 |

The real encoder's keyframes are about 1.4 times the mean. With `recorded_sizes`, the baseline has 0.914, 0.895 and 0.853 at 3, 1.5 and 1 s.
At 1 s, `TIMERS` reaches 0.871, and adding `PACED,pace_gain=1.3` lowers that to 0.855.

## Candidates at 3 s

Change in quality, with P4 in parentheses. Generated audiences are as above; files of `scenarios/known-issues` run ten seeds.
A child asks for parity blocks if 5 % of its segments lose a block, or its uplink queue is long.

| Workload | Baseline | No random loss | `PACED` | `parity_blocks=1` | Parity stripes at risk |
|---|---|---|---|---|---|
| Generated | 0.913 | | −0.014 | | |
| `--real-links` | 0.857 | +0.004 | −0.013 | −0.017 | −0.051 |
| `--distant` | 0.915 | +0.002 | −0.014 | −0.008 | −0.027 |
| `--near-base` | 0.734 | −0.006 | −0.013 | | |
| `lossy-link-during-upload` | 0.843 (60) | +0.100 (0) | 0.000 (58) | **+0.092 (1)** | +0.092 (6) |
| `lossy-narrow-downlinks` | 0.872 (2) | +0.030 (4) | −0.007 (6) | −0.010 (6) | |
| `distant-narrow-downlinks` | 0.796 (10) | +0.031 (0) | −0.036 (44) | −0.011 (5) | −0.022 (8) |
| `long-delay-episodes` | 0.882 (3) | 0.000 (3) | | −0.009 (2) | −0.067 (8) |
| `cellular-links` | 0.875 | +0.005 | | −0.001 | |
| `browsers-on-lossy-links` | 0.281 (80) | +0.719 (0) | | −0.013 (80) | −0.030 (80) |

With `--real-links`, 75 % of the interrupted layers were paused, dropped, or queued in the viewer's own downlink, and no candidate clearly lowers P3. Parity cannot reopen a browser's SCTP congestion window.

## Two base stripes, without coding

`BASE2`, at 3 s.

| Workload | Quality | P3 | P4 |
|---|---|---|---|
| `--near-base`, 1,000 viewers, five untouched seeds | **0.793 → 0.871** (±0.024) | 0 → 1 | 0 → 0 |
| Generated, 1,000 viewers, three untouched seeds | 0.963 → 0.960 | 0 → 0 | 0 → 0 |
| `--real-links`, 200 viewers, ten untouched seeds | 0.776 → 0.783 | **8 → 24**; 16 with `full_backup` | |
| `--distant`, 200 viewers | 0.915 → 0.918 | 0 → 1 | |
| `uplinks-below-one-stripe` | 0.866 → 0.851 | **12 → 29** | **1 → 21** |

On the screening seeds of `--near-base`, the split alone gains 0.037, the rule for moves alone 0.013, and both 0.095. Three stripes gain 0.085.

## Costs

| Item | Cost |
|---|---|
| A 16-byte hash per block, listed in block 0 | 1.5 % of the bytes |
| A signature and Merkle path per block (computed) | 19 % |
| One parity block per segment | About 13 % |
| One parity stripe per layer | 17 to 50 % of that layer |
| `reed-solomon-simd` 3.1, 8 + 2 blocks: encode, decode | 0.5 µs, 362 µs; in WebAssembly 12 µs, 805 µs and 10 MB of memory |
| XOR of 8 blocks | 0.2 µs; in WebAssembly 3.2 µs |

One run, busy AMD EPYC, Node.js 20.

## Recommended design

1. **Split the base layer into two stripes when uplink is scarce.** The publisher knows the sum of the uplinks, and could choose that layout (untested).
   Every viewer holds that layer, so an uplink of 200 kbit/s can then feed a child.
   Let a leaf move a base stripe to a relay of any budget while its parent's price is at least 4,000.
   Before release, fix `uplinks-below-one-stripe`; probably a grant of 167 kbit/s leaves such an uplink no room for repairs.
   The second base subscription must cover both stripes (`full_backup`); the rest of the rise in P3 is untraced. The split changes the stream format, and is untested with browsers and real processes.
2. **Send one XOR block per segment to a child whose uplink queue is long** (`parity_blocks=1,parity_threshold=2`).
   The child asks for it beside its bids, and verifies after decoding; the relay pays from its budget.
   That keeps the whole gain above, and needs no crate. On 15 seeds of `--real-links`, quality is unchanged, but P3 rises from 14 to 22: trace that first.
3. **Allow 1.5 s as an option** with its measured cost, and keep 3 s as the default. Do not offer 1 s.
   Smaller keyframes shorten the delay most; their cost in picture quality is unmeasured.

Do not build cut-through, shorter chunks, parity by loss rate, or parity stripes.

## Wrong guesses

- Pacing at the publisher cut the delay per hop to about 40 ms, but the keyframe's 400 ms then precede the first hop.
- At 1 s, these gained nothing: serving an outbid child for 400 ms more (−0.030), headroom at origins (−0.031) or at all relays (+0.008), and parity blocks beside pacing (−0.025).
- Smaller enhancement stripes did nothing for `--near-base` (+0.002).
- A parity stripe without bytes seemed to gain 0.080 there. It replaced a paid stripe, so it is no ceiling.

## Limits

Links carry every proof and parity byte, but a table of published segments replaces decoding and block hashes. `PACED` was tuned briefly, and
keeps estimators built for bursts. Viewers at risk take all source stripes and the parity, never a free choice of k; the base layer has no parity stripe.
Without settings, one checked run matched `767cf0d`. The test suite was not run.

## Commands

A variant is `DELAY_MS[:SETTINGS]`. `experiment.rs` lists the settings, and `compare.py` the presets in capitals.

```sh
git apply coded-delivery.patch
cargo build --profile experiment -p coded-delivery
compare=benches/coded-delivery/compare.py
large="--first-seed 830001 --viewers 1000"

$compare $large --count 3 3000 1500 1000 1000:PACED,TIMERS 3000:BASE2 --histograms age,queue,assembly
$compare $large --count 3 --workloads plain-short {3000,1500}:origin_uplink_factor=0.2 1000:origin_uplink_factor=0.2,PACED,TIMERS
$compare $large --workloads near-base 3000 3000:BASE2
$compare --first-seed 830001 --count 10 --workloads real-links-short 3000 3000:BASE2 3000:BASE2,full_backup
$compare --workloads plain-short 1000 1000:cut_through 1000:PACED,TIMERS
$compare --workloads real-links-short,distant-short,near-base-short 3000 3000:PACED 3000:BASE2 --histograms break
$compare --count 10 --viewers 0 --workloads lossy-link-during-upload 3000 3000:parity_blocks=1

cd benches/coded-delivery/codec && cargo run --release
cargo build --release --lib --target wasm32-unknown-unknown
node time_wasm.mjs target/wasm32-unknown-unknown/release/codec_cost.wasm
```

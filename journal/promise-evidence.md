# Evidence for promises 1 and 2

## Problem

`tollbridge check` must compare every played chunk with the published bytes, from the records alone.
All records of 40,000 viewers must compress to under 50 MiB, and a failure should name the viewer, the
chunk and the kind of fault. `matchday` plays about 27 million chunks of 4.6 layers each.

## Options

Sizes are computed, for 40,000 viewers. Digests do not compress unless the compressor sees them repeat.

| Option | Size | Why not |
|---|---|---|
| SHA-256 of each played layer | 4 GB | Size. Cut to 64 bits, it is still 1 GB. |
| The runner compares, and records only mismatches | almost 0 | The checker would trust the runner's verdict, and a runner that compares nothing would pass. |
| One rolling hash per viewer | 0.3 MB | It shows that something is wrong, but not where or what: a flipped byte and a missing lower layer look the same. |
| A rolling hash per layer and 10 s | 22 MB | It still does not tell those two apart. |
| Two sums per layer | 3.2 MB | Chosen. |

## Choice

Each viewer's row has its lines as runs of chunk numbers, exactly as delivered, which shows repeats,
misordering and silent gaps. For the bytes it has, per layer, the sum of the played digests and the sum of
each digest times its chunk number, modulo 2^64. The checker recomputes both from the published digests.

If one chunk is wrong, the first sum is off by some `d`, and the second by `d` times the chunk number. That
identifies the chunk, and the published digest plus `d` is the digest of what was played. Looking it up among
the published digests names the fault: a higher layer of the same chunk is a missing lower layer, the same
layer of another chunk is a silently filled gap, and anything else is wrong bytes. With several wrong chunks
in one layer, the checker names only the viewer and the layer. The second sum also catches two chunks that
swap contents, which the first alone would miss.

The sums are linear and 64 bits wide, so they would not stop someone who chooses the wrong bytes in order to
fool the checker. They test the protocol; the viewer's own verification is what resists an attacker.

## Measured

`matchday` in the simulator at 500 viewers, `gzip` at its default level: the files that grow with the
audience take 415 bytes per viewer, of which the timeline has 268 and the evidence 62. The others take 485 kB
in all. That extrapolates to 18 MB at 40,000 viewers.

For speed, that run's peers were replicated. One core, on a machine that was busy with other work, one run each:

| Viewer processes | `tollbridge check` | `tools/score_run.py` |
|---|---|---|
| 43,040 | 1.5 s of user time, 211 MiB | 11.2 s, the same values |
| 215,200 | 11.1 s, 999 MiB | not run |

## A wrong guess

The viewers with a full trace were first chosen by Fibonacci hashing of the peer number. The scenario
assigns link classes by the same golden-ratio sequence, so two of four classes had no traced viewer. The
report showed it, and a general-purpose hash replaced it.

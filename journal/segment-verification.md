# Verify whole segments, without block hashes

## Problem
A peer must never relay an unverified byte. The base layer must fit a 400 kbit/s downlink with all
overhead, and a viewer has 1.5 % of a core for everything. The first design listed one hash per block
in each manifest, so that a relay could forward each block on arrival.

## Options
Bytes are computed for one chunk of the default layout: 112,500 payload bytes in 16 segments and 105
blocks; the base segment has 7,500 bytes in 7 blocks.

| Option | Bytes per chunk | Of payload | On the base layer | Hashing per chunk (measured) |
|---|---|---|---|---|
| **One leaf per segment, 16-byte nodes** | 2,304 | 2.05 % | 5.8 kbit/s | 87, 82, 72 µs |
| The same with 32-byte nodes | 3,328 | 2.96 % | 8.3 kbit/s | not measured |
| A 16-byte hash per block in the manifest | 3,984 | 3.54 % | 10.2 kbit/s | 100, 92, 82 µs |
| A header and a signature per block | 8,400 | 7.47 % | 22.4 kbit/s | not measured |

One signature verification took 58, 56 and 48 µs, so the last option would need about 5.9 ms per
chunk, 2.9 % of a core. The chosen path, from the first block to 16 stored segments, took 160, 154 and
135 µs per chunk: 0.08 % of a core, of which all but about 15 µs is hashing the payload and checking
the one signature. Signing a chunk took 138, 139 and 122 µs.

The times are medians of 2,000 repetitions in each of three runs of
`cargo run --release -p tollbridge-proto --example verification_cost`, with warm caches, on a virtual
AMD EPYC with SHA extensions and other load.

## Choice
One leaf per segment. It saves 1.5 points of an overhead budget of 18 %, and a relay sends a segment as
one burst of equal-sized datagrams. CPU time is no argument: block hashes cost only 12 to 15 % more hashing.

The price is delay, computed here and not measured against an implementation of block hashes:
- A hop waits for a segment instead of a block: 65 ms instead of 10 ms for the base layer on a
  1 Mbit/s uplink, and a tenth of that at 10 Mbit/s.
- One lost block holds back its whole segment for a repair round trip. At 1 % loss, that is 6.8 % of
  the base segments on each hop.

## Attributing a bad block
Without block hashes, a failed segment does not say which block was wrong.

| Option | Weakness |
|---|---|
| One buffer per segment | A bad neighbour can spoil every attempt, and cannot be told from the parent. |
| One buffer per sender, never combined | A repair by a neighbour must resend the whole segment. |
| Two or three buffers per segment | Three bad neighbours occupy them all. |
| **One buffer per sender, combined once** | A bad neighbour can cost one more round trip per segment. |

Two details follow. The cached root does not vouch for the signature bytes of a later segment, so they
are compared too; otherwise a peer would relay a damaged signature and be blamed for it. And a false
block count can make a peer request only blocks that do not exist, so such a request gets the whole
segment. A property test checks that a good sender completes a segment within two requests and is
never blamed.

## Memory in the simulator
Even with 32 times fewer payload bytes, every simulated peer stored its own copy of 400 segments. Now
each peer still verifies its own blocks, and then takes an equal segment from a per-thread cache.
A one-off program fed 40 chunks to 10,000 stores with windows of 25 chunks, on one thread, alternating
the two versions:

| Segments | Resident memory | Time per block, three runs |
|---|---|---|
| One copy per peer | 2,027 MiB | 278, 280, 213 ns |
| **Shared** | 83 MiB | 150, 142, 164 ns |
